#pragma once

#include <fmt/format.h>

#include <bit>
#include <set>

#include "store/sql_connection.h"
#include "store/store.h"

namespace tickwire {

// Calls `query(condition, parameters)` for each part of `match_ids`. A connection keeps every
// statement, so the number of parameters is rounded up to a power of two.
void query_in_parts(const std::set<std::string>& match_ids, const auto& query) {
  for (auto id = match_ids.begin(); id != match_ids.end();) {
    std::vector<SqlParameter> parameters;
    while (id != match_ids.end() && parameters.size() < kMaxReportsPerRequest) {
      parameters.emplace_back(*id++);
    }
    parameters.resize(std::bit_ceil(parameters.size()), std::string_view());
    std::string condition = "match_id IN ($1";
    for (std::size_t number = 2; number <= parameters.size(); ++number) {
      condition += fmt::format(", ${}", number);
    }
    query(condition + ")", parameters);
  }
}

}  // namespace tickwire
