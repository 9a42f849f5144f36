#include "runtime/system/logger.h"

#include <spdlog/sinks/stdout_sinks.h>

#include <nlohmann/json.hpp>

namespace tickwire {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 2048;
constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};

}  // namespace

Logger::Logger(std::string node_name)
    : node_name_(std::move(node_name)),
      thread_pool_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1)) {
  logger_ = std::make_shared<spdlog::async_logger>(
      "", std::make_shared<spdlog::sinks::stderr_sink_st>(), thread_pool_,
      spdlog::async_overflow_policy::overrun_oldest);
  logger_->set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%v)",
                       spdlog::pattern_time_type::utc);
}

void Logger::log(LogLevel level, std::string_view event,
                 const nlohmann::ordered_json& fields) const {
  nlohmann::ordered_json line{{"node", node_name_}, {"event", event}};
  line.update(fields);
  // The pattern supplies the opening brace.
  logger_->log(kLevels.at(static_cast<std::size_t>(level)), "{}",
               line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace).substr(1));
}

}  // namespace tickwire
