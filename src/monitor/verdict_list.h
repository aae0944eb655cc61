#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "admin/http.h"

namespace listcast::monitor {

// The fleet's active verdicts at one time: what every table, count and metric shows.
struct VerdictList {
  struct Row {
    explicit Row(const nlohmann::json& verdict);

    std::string kind;
    std::string hop_type;
    bool is_home_link = false;
    // The hop's `relay`, `from` and `to`, and its `gateway`. Empty if it has none.
    std::array<std::string, 3> ends;
    std::string gateway;
    // The whole verdict.
    std::string json_text;
  };

  // An empty name matches every row.
  struct Query {
    std::string relay;
    std::string gateway;
    size_t offset = 0;
    size_t limit = 0;
  };

  // Returns the response to GET /v1/verdicts.
  admin::HttpResponse format_page(const Query& query) const;

  std::vector<Row> rows;
  // The fields of every page, apart from `matching_count` and `verdicts`.
  nlohmann::json summary;
};

}  // namespace listcast::monitor
