#include "node/control/machine_traffic.h"

#include <cmath>

namespace tickwire {
namespace {

// On a larger machine, the mean is over this many workers.
constexpr std::size_t kMaxSiblingCount = 64;
// A worker that starts later announces itself, so the list is needed only for repairs.
constexpr Duration kListInterval = 10min;
constexpr Duration kListRetryDelay = 2s;
constexpr Duration kReportTimeout = 500ms;
// A smaller relative change, such as that of one player, is not reported.
constexpr double kMinReportedChange = 0.03;

bool has_changed(double reported, double current) {
  return std::abs(current - reported) > kMinReportedChange * reported;
}

}  // namespace

// The response is the receiver's report.
struct MachineTraffic::Report {
  static constexpr RpcMethod kMethod = RpcMethod::kReportTraffic;
  using Response = Report;
  std::string key;
  WorkerEndpoint endpoint;
  std::uint64_t sequence = 0;
  HostedTraffic traffic;
  TICKWIRE_FIELDS(key, endpoint, sequence, traffic)
};

MachineTraffic::MachineTraffic(WorkerContext& context)
    : context_(context),
      registration_(context, WorkerKeyRange::of_machine(context.options.endpoint.machine),
                    kListInterval, [this] { read_siblings(); }) {
  context_.rpc.serve<Report>([this](const Report& report, const Callback<Report>& respond) {
    handle_report(report);
    respond(make_report());
  });
}

// Each worker lists after it has registered, so of any two workers at least one finds the other.
void MachineTraffic::read_siblings() {
  const auto range = WorkerKeyRange::of_machine(context_.options.endpoint.machine);
  context_.store.submit(
      {.kind = StoreRequest::Kind::kList,
       .key = range.make_key(0),
       .range_end = range.make_end_key(),
       .limit = kMaxSiblingCount,
       .priority = StorePriority::kBackground},
      [this](const StoreResponse& response, TimePoint) {
        if (!response.is_answered) {
          context_.scheduler.run_after(context_.draw_delay(kListRetryDelay),
                                       [this] { read_siblings(); });
          return;
        }
        std::erase_if(siblings_, [](const auto& entry) { return !entry.second.traffic; });
        for (const StoreEntry& entry : response.entries) {
          if (Result<WorkerRecord> record = parse_worker_record(entry.value);
              record.is_ok() && entry.key != registration_.get_key()) {
            siblings_.try_emplace(entry.key, Sibling{std::move(record->endpoint)});
          }
        }
        send_reports();
      });
}

void MachineTraffic::set_own_traffic(const HostedTraffic& traffic) {
  own_traffic_ = traffic;
  if (has_changed(reported_traffic_.as_primary, traffic.as_primary) ||
      has_changed(reported_traffic_.as_standby, traffic.as_standby)) {
    send_reports();
  }
}

void MachineTraffic::send_reports() {
  reported_traffic_ = own_traffic_;
  const Report report = make_report();
  for (const auto& [key, sibling] : siblings_) {
    context_.rpc.call(
        sibling.endpoint, report, {kReportTimeout},
        [this, sibling_key = key, id = sibling.endpoint.id](const Result<Report>& response) {
          if (response.is_ok()) {
            handle_report(*response);
          } else if (const auto entry = siblings_.find(sibling_key);
                     entry != siblings_.end() && entry->second.endpoint.id == id) {
            entry->second.traffic.reset();
          }
        });
  }
}

void MachineTraffic::handle_report(const Report& report) {
  if (siblings_.size() >= kMaxSiblingCount && !siblings_.contains(report.key)) {
    return;
  }
  Sibling& sibling = siblings_[report.key];
  if (sibling.endpoint.id != report.endpoint.id || report.sequence > sibling.sequence) {
    sibling = {report.endpoint, report.sequence, report.traffic};
  }
}

MachineTraffic::Report MachineTraffic::make_report() {
  return {registration_.get_key(), context_.options.endpoint, ++last_sequence_, own_traffic_};
}

std::vector<WorkerEndpoint> MachineTraffic::list_siblings() const {
  std::vector<WorkerEndpoint> endpoints;
  for (const auto& [key, sibling] : siblings_) {
    if (sibling.traffic) {
      endpoints.push_back(sibling.endpoint);
    }
  }
  return endpoints;
}

HostedTraffic MachineTraffic::get_mean_traffic() const {
  HostedTraffic sum = own_traffic_;
  double worker_count = 1;
  for (const auto& [key, sibling] : siblings_) {
    if (sibling.traffic) {
      sum.as_primary += sibling.traffic->as_primary;
      sum.as_standby += sibling.traffic->as_standby;
      ++worker_count;
    }
  }
  return {sum.as_primary / worker_count, sum.as_standby / worker_count};
}

}  // namespace tickwire
