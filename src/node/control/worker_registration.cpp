#include "node/control/worker_registration.h"

#include <fmt/format.h>

#include <algorithm>

#include "node/control/replica_probe.h"

namespace tickwire {
namespace {

using Kind = StoreRequest::Kind;

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kOwnerProbeTimeout = 300ms;

}  // namespace

void delete_machine_key(WorkerContext& context, const StoreEntry& entry, StorePriority priority,
                        std::function<void(const StoreResponse&, TimePoint)> callback) {
  context.store.submit(
      {.key = WorkerKeyRange::of_machine(parse_worker_record(entry.value)->endpoint.machine)
                  .make_key(parse_worker_position(entry.key)),
       .priority = priority},
      [&context, record = entry.value, callback = std::move(callback)](
          const StoreResponse& response, TimePoint now) {
        if (!response.entries.empty() && response.entries.front().value == record) {
          context.store.submit(make_delete_request(response.entries.front()), callback);
        } else {
          callback(response, now);
        }
      });
}

WorkerRegistration::WorkerRegistration(WorkerContext& context, const WorkerKeyRange& range,
                                       Duration verification_interval,
                                       std::function<void()> handle_verification)
    : context_(context),
      key_(range.make_key(
          compute_worker_position(context.options.endpoint.node, context.options.worker_index))),
      record_(format_worker_record({context.options.endpoint, context.game.build})),
      verification_interval_(verification_interval),
      handle_verification_(std::move(handle_verification)) {
  context_.scheduler.run_after(0s, [this] { submit_request(Kind::kCompareAndSwap); });
}

// The comparison keeps a late write of an earlier process from replacing this worker's record.
void WorkerRegistration::submit_request(Kind kind) {
  if (!is_deregistered_) {
    is_write_pending_ = kind == Kind::kCompareAndSwap;
    context_.store.submit(
        {.kind = kind,
         .key = key_,
         .value = record_,
         .expected_revision = revision_,
         .priority = is_registered_ ? StorePriority::kBackground : StorePriority::kMaintenance},
        [this, count = ++request_count_](const StoreResponse& response, TimePoint) {
          if (count == request_count_) {
            handle_response(response);
          }
        });
  }
}

void WorkerRegistration::read_after(Duration mean_delay) {
  context_.scheduler.run_after(context_.draw_delay(mean_delay), [this, count = request_count_] {
    if (count == request_count_) {
      submit_request(Kind::kGet);
    }
  });
}

void WorkerRegistration::verify() {
  if (!is_write_pending_) {
    submit_request(Kind::kGet);
  }
}

void WorkerRegistration::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) != is_suspended) {
    is_registered_ = false;
    submit_request(Kind::kGet);
  }
}

void WorkerRegistration::handle_response(const StoreResponse& response) {
  is_write_pending_ = false;
  if (!response.is_answered) {
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    read_after(retry_delay_);
    return;
  }
  revision_ = response.get_revision();
  const bool has_record = revision_ != 0 && response.entries.front().value == record_;
  is_key_taken_ = revision_ != 0 && !has_record;
  has_found_other_record_ |= is_key_taken_;
  if (is_suspended_) {
    if (has_record) {
      submit_request(Kind::kCompareAndDelete);
    } else {
      read_after(verification_interval_);
    }
    return;
  }
  if (!has_record) {
    if (is_registered_ && revision_ != 0) {
      report_duplicate_name(response.entries.front());
    }
    revision_ == 0 ? submit_request(Kind::kCompareAndSwap) : probe_owner(response.entries.front());
    return;
  }
  is_registered_ = true;
  first_revision_ = first_revision_ == 0 ? revision_ : first_revision_;
  retry_delay_ = {};
  read_after(verification_interval_);
  if (handle_verification_) {
    handle_verification_();
  }
}

// A starting worker replaces only the record of a process that does not answer. A process that had
// this worker's address has exited.
void WorkerRegistration::probe_owner(const StoreEntry& entry) {
  const Result<WorkerRecord> owner = parse_worker_record(entry.value);
  if (is_registered_ || !owner.is_ok() ||
      owner->endpoint.peer_address == context_.options.endpoint.peer_address) {
    replace_record(entry);
    return;
  }
  context_.rpc.call(owner->endpoint, FindReplicaRequest{},
                    {has_reported_owner_ ? kMaxRetryDelay : kOwnerProbeTimeout},
                    [this, entry, count = ++request_count_](const Result<bool>& answer) {
                      if (count != request_count_) {
                        return;
                      }
                      if (!answer.is_ok()) {
                        replace_record(entry);
                        return;
                      }
                      if (!std::exchange(has_reported_owner_, true)) {
                        report_duplicate_name(entry);
                      }
                      read_after(kMaxRetryDelay);
                    });
}

// If this node has moved to another machine, `entry` is the only reference to its key in the range
// of the previous one.
void WorkerRegistration::replace_record(const StoreEntry& entry) {
  const Result<WorkerRecord> previous = parse_worker_record(entry.value);
  if (is_registered_ || !previous.is_ok() ||
      previous->endpoint.machine == context_.options.endpoint.machine) {
    submit_request(Kind::kCompareAndSwap);
    return;
  }
  delete_machine_key(context_, entry, StorePriority::kMaintenance,
                     [this, count = ++request_count_](const StoreResponse& response, TimePoint) {
                       if (count == request_count_) {
                         response.is_answered ? submit_request(Kind::kCompareAndSwap)
                                              : handle_response(response);
                       }
                     });
}

// A record with this worker's address is that of an earlier run, which a backup has brought back.
void WorkerRegistration::report_duplicate_name(const StoreEntry& entry) {
  const Result<WorkerRecord> other = parse_worker_record(entry.value);
  if (other.is_ok() && other->endpoint.peer_address != context_.options.endpoint.peer_address) {
    context_.io.report_event(
        {.kind = NodeEventKind::kDuplicateNodeName,
         .time = context_.get_now(),
         .detail = fmt::format(R"(the node at {} on machine "{}" also has the name "{}", and only )"
                               "one of the two gets matches; give each node its own name",
                               to_string(other->endpoint.peer_address), other->endpoint.machine,
                               other->endpoint.node)});
  }
}

void WorkerRegistration::deregister(std::function<void()> callback) {
  is_deregistered_ = true;
  if (is_write_pending_) {
    context_.scheduler.run_after(kMinRetryDelay, [=, this] { deregister(callback); });
    return;
  }
  context_.store.submit(
      {.kind = is_key_taken_ ? Kind::kGet : Kind::kCompareAndDelete,
       .key = key_,
       .expected_revision = revision_},
      [callback = std::move(callback)](const StoreResponse&, TimePoint) { callback(); });
}

}  // namespace tickwire
