#pragma once

#include <map>
#include <memory>
#include <string>

namespace listcast::admin {

// Label values must come from a bounded set: nodes, sites, reasons. Never calls or participants.
using Labels = std::map<std::string, std::string>;

// Collects the samples of one Prometheus scrape. Samples with the same name form one family.
class MetricsWriter {
 public:
  MetricsWriter();
  ~MetricsWriter();

  // By convention `name` starts with "listcast_", and a counter's ends with "_total".
  void add_counter(const std::string& name, const std::string& help, double value,
                   const Labels& labels = {});
  void add_gauge(const std::string& name, const std::string& help, double value,
                 const Labels& labels = {});

  // Returns the Prometheus text exposition format.
  std::string serialize() const;

 private:
  struct Families;
  std::unique_ptr<Families> families_;
};

}  // namespace listcast::admin
