#include "admin/metrics_writer.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <vector>

namespace listcast::admin {

struct MetricsWriter::Families {
  prometheus::ClientMetric& add_sample(const std::string& name, const std::string& help,
                                       prometheus::MetricType type, const Labels& labels) {
    auto family = std::ranges::find(list, name, &prometheus::MetricFamily::name);
    if (family == list.end()) family = list.insert(family, {name, help, type, {}});
    prometheus::ClientMetric& sample = family->metric.emplace_back();
    for (const auto& [label, value] : labels) sample.label.push_back({label, value});
    return sample;
  }

  std::vector<prometheus::MetricFamily> list;
};

MetricsWriter::MetricsWriter() : families_(std::make_unique<Families>()) {}
MetricsWriter::~MetricsWriter() = default;

void MetricsWriter::add_counter(const std::string& name, const std::string& help, double value,
                                const Labels& labels) {
  families_->add_sample(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
}

void MetricsWriter::add_gauge(const std::string& name, const std::string& help, double value,
                              const Labels& labels) {
  families_->add_sample(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
}

std::string MetricsWriter::serialize() const {
  return prometheus::TextSerializer().Serialize(families_->list);
}

}  // namespace listcast::admin
