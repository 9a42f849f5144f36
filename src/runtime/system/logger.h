#pragma once

#include <spdlog/async.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "tickwire/log_level.h"

namespace tickwire {

// Writes one JSON object per line to standard error, on a thread of its own. If standard error
// blocks, the oldest lines are dropped, and no caller waits. Thread-safe.
class Logger {
 public:
  explicit Logger(std::string node_name);

  // `event` is a fixed name in snake case, and `fields` an object.
  void log(LogLevel level, std::string_view event,
           const nlohmann::ordered_json& fields = nlohmann::ordered_json::object()) const;

 private:
  std::string node_name_;
  std::shared_ptr<spdlog::logger> logger_;
  std::shared_ptr<spdlog::details::thread_pool> thread_pool_;  // Last, so that it ends first.
};

}  // namespace tickwire
