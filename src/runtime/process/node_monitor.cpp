#include "runtime/process/node_monitor.h"

#include <fcntl.h>

#include "common/error.h"
#include "runtime/http/api_fields.h"
#include "runtime/process/report_file.h"

namespace tickwire {
namespace {

constexpr Duration kMinWorkerSilence = 4 * kWorkerReportInterval;
constexpr Duration kMaxWorkerSilence = 5s;
constexpr Duration kStallConfirmationTime = 2s;

LogLevel get_log_level(NodeEventKind kind) {
  switch (kind) {
    case NodeEventKind::kMatchAborted:
    case NodeEventKind::kStandbyDiverged:
    case NodeEventKind::kNoPromotableStandby:
    case NodeEventKind::kGameCrashed:
    case NodeEventKind::kArchiveError:
    case NodeEventKind::kDuplicateNodeName:
    case NodeEventKind::kClusterKeyMismatch:
    case NodeEventKind::kGameError:
    case NodeEventKind::kMatchUnresolved:
    case NodeEventKind::kMatchIdCollision:
    case NodeEventKind::kGameLoadFailed:
    case NodeEventKind::kBroadcastError:
      return LogLevel::kError;
    case NodeEventKind::kMatchRefused:
    case NodeEventKind::kJoinRefused:
    case NodeEventKind::kTakeoverStarted:
    case NodeEventKind::kScheduleReset:
    case NodeEventKind::kStoreError:
    case NodeEventKind::kVotersMissing:
    case NodeEventKind::kGameWarning:
      return LogLevel::kWarning;
    default:
      return LogLevel::kInfo;
  }
}

}  // namespace

NodeMonitor::NodeMonitor(const NodeConfig& config, const GameDefinition& game)
    : logger_(config.name),
      metrics_(game.name, game.build),
      latest_reports_(config.thread_count, {.time = read_monotonic_clock()}),
      slot_meter_(config.network, config.thread_count) {}

Status NodeMonitor::open_report_file(const std::string& path) {
  report_file_ =
      FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  return report_file_.is_open() ? Status() : make_system_error("cannot open " + path);
}

std::vector<NodeEvent> NodeMonitor::handle_worker_reports(std::size_t worker_index,
                                                          ByteSpan reports) {
  if (report_file_.is_open()) {
    if (const Status status = write_all(report_file_, reports, "the report file");
        !status.is_ok()) {
      logger_.log(LogLevel::kError, "report_file_failed", {{"detail", status.get_message()}});
      report_file_ = {};
    }
  }
  std::vector<NodeEvent> events;
  for (WorkerReport& report : read_worker_reports(reports)) {
    for (const NodeEvent& event : report.events) {
      log_event(report.is_control_plane ? std::nullopt : std::optional(worker_index), event);
      metrics_.record_event(event.kind);
      events.push_back(event);
    }
    if (report.is_control_plane) {
      continue;
    }
    for (const SessionEnd& end : report.session_ends) {
      logger_.log(LogLevel::kInfo, "session_ended",
                  {{"worker", worker_index},
                   {"match_id", end.match_id},
                   {"player_id", end.player_id},
                   {"seat", end.seat},
                   {"reason", to_string(end.reason)},
                   {"join_tick", end.join_tick},
                   {"tick", end.end_tick},
                   {"link", JsonMapper::write(end.link)}});
    }
    metrics_.record_worker_report(worker_index, report);
    const std::scoped_lock lock(mutex_);
    slot_meter_.record_report(worker_index, report);
    latest_reports_.at(worker_index) = std::move(report);
  }
  return events;
}

void NodeMonitor::log_event(std::optional<std::size_t> worker_index, const NodeEvent& event) const {
  nlohmann::ordered_json fields;
  if (worker_index) {
    fields["worker"] = *worker_index;
  }
  fields["monotonic_time_s"] = to_seconds(event.time.time_since_epoch());
  if (!event.match_id.empty()) {
    fields.update({{"match_id", event.match_id}, {"term", event.term}, {"tick", event.tick}});
  }
  if (!event.detail.empty()) {
    fields["detail"] = event.detail;
  }
  logger_.log(get_log_level(event.kind), to_string(event.kind), fields);
}

void NodeMonitor::handle_journal_commit(const JournalCommit& commit) {
  metrics_.record_journal_commit(commit);
  if (const std::uint64_t count = commit.restored_segment_count - restored_segment_count_;
      count > 0) {
    restored_segment_count_ += count;
    logger_.log(LogLevel::kError, "journal_restored",
                {{"detail", fmt::format("{} segments in use had been deleted, moved or replaced; "
                                        "archive files are not restored",
                                        count)}});
  }
  const bool is_healthy = commit.health.is_ok();
  const std::scoped_lock lock(mutex_);
  journal_commit_time_ = read_monotonic_clock();
  if (std::exchange(journal_health_, commit.health).is_ok() == is_healthy) {
    return;
  }
  if (is_healthy) {
    logger_.log(LogLevel::kInfo, "journal_recovered");
  } else {
    logger_.log(LogLevel::kError, "journal_unhealthy", {{"detail", commit.health.get_message()}});
  }
}

Status NodeMonitor::check_journal_health(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  if (now - journal_commit_time_ > kMaxCommitTime) {
    return make_error(StatusCode::kUnavailable, "the journal has waited over {} s for the disk",
                      kMaxCommitTime / 1s);
  }
  return journal_health_.is_ok()
             ? Status()
             : make_error(StatusCode::kUnavailable, "the journal is unhealthy: {}",
                          journal_health_.get_message());
}

void NodeMonitor::handle_replay_uploads(const ReplayUploadReport& report) {
  metrics_.record_replay_uploads(report);
  for (const std::string& loss : report.losses) {
    logger_.log(LogLevel::kError, "replay_data_lost", {{"detail", loss}});
  }
  const bool has_failed = !report.status.is_ok();
  if (std::exchange(has_replay_upload_failed_, has_failed) == has_failed) {
    return;
  }
  if (has_failed) {
    logger_.log(LogLevel::kWarning, "replay_upload_failed",
                {{"detail", report.status.get_message()}});
  } else {
    logger_.log(LogLevel::kInfo, "replay_upload_recovered");
  }
}

void NodeMonitor::handle_store_request(const Status& status, Duration latency) {
  metrics_.record_store_request(status, latency);
  const std::scoped_lock lock(mutex_);
  if (std::exchange(store_status_, status).is_ok() == status.is_ok()) {
    return;
  }
  if (status.is_ok()) {
    logger_.log(LogLevel::kInfo, "store_recovered");
  } else {
    logger_.log(LogLevel::kWarning, "store_request_failed", {{"detail", status.get_message()}});
  }
}

Status NodeMonitor::get_store_status() const {
  const std::scoped_lock lock(mutex_);
  return store_status_;
}

bool NodeMonitor::is_worker_silent(std::size_t worker_index, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return now - latest_reports_.at(worker_index).time > kMinWorkerSilence;
}

Status NodeMonitor::check_worker_liveness(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  for (std::size_t index = 0; index < latest_reports_.size(); ++index) {
    if (const Duration silence = now - latest_reports_[index].time; silence > kMaxWorkerSilence) {
      return make_error(StatusCode::kUnavailable, "worker {} has made no progress for {} s", index,
                        silence / 1s);
    }
  }
  return {};
}

bool NodeMonitor::detect_stall(TimePoint now) {
  const Status status = check_worker_liveness(now);
  stall_deadline_ =
      status.is_ok() ? kNever : std::min(stall_deadline_, now + kStallConfirmationTime);
  if (now >= stall_deadline_ && stall_error_.is_ok()) {
    stall_error_ = status;
    logger_.log(LogLevel::kError, "worker_stalled", {{"detail", status.get_message()}});
  }
  return !stall_error_.is_ok();
}

MatchSlots NodeMonitor::count_match_slots() const {
  const std::scoped_lock lock(mutex_);
  return slot_meter_.count_slots();
}

std::vector<WorkerReport> NodeMonitor::get_latest_reports() const {
  const std::scoped_lock lock(mutex_);
  return latest_reports_;
}

}  // namespace tickwire
