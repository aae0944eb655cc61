#include "monitor/verdict_list.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace listcast::monitor {

VerdictList::Row::Row(const nlohmann::json& verdict)
    : kind(verdict.at("kind")), json_text(admin::serialize_json(verdict)) {
  const nlohmann::json& hop = verdict.at("hop");
  hop_type = hop.at("type");
  is_home_link = hop.contains("member");
  ends = {hop.value("relay", ""), hop.value("from", ""), hop.value("to", "")};
  gateway = hop.value("gateway", "");
}

admin::HttpResponse VerdictList::format_page(const Query& query) const {
  std::vector<std::string_view> texts;
  size_t matching_count = 0;
  for (const Row& row : rows) {
    if ((query.relay.empty() || std::ranges::count(row.ends, query.relay) > 0) &&
        (query.gateway.empty() || row.gateway == query.gateway) &&
        matching_count++ >= query.offset && texts.size() < query.limit) {
      texts.push_back(row.json_text);
    }
  }
  nlohmann::json fields = summary;
  fields["matching_count"] = matching_count;
  admin::HttpResponse response = admin::make_json_response(fields);
  response.body.insert(response.body.rfind('}'),
                       fmt::format(R"(,"verdicts":[{}])", fmt::join(texts, ",")));
  return response;
}

}  // namespace listcast::monitor
