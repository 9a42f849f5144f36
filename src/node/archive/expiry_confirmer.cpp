#include "node/archive/expiry_confirmer.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kCallTimeout = 1s;
// An acknowledgement waits this long for the holders' clocks.
constexpr Duration kAcknowledgementCallTimeout = 100ms;

}  // namespace

void set_acknowledgement_time(WorkerContext& context, MatchConfig config,
                              const Callback<MatchConfig>& callback) {
  config.acknowledgement_time = context.io.get_wall_time();
  config.unconfirmed_clock_machine = context.options.endpoint.machine;
  std::vector<ArchiveCopy> copies = config.archive_copies;
  std::erase_if(copies, [&](const ArchiveCopy& copy) {
    return copy.worker.machine == context.options.endpoint.machine;
  });
  if (copies.empty()) {
    callback(config);
  }
  const auto pending_count = std::make_shared<std::size_t>(copies.size());
  const auto handle_time = [=, &context](const Result<WallTime>& time) mutable {
    if (*pending_count == 0) {
      return;
    }
    // A time that is much later may come from the one wrong clock, and would delay the expiry.
    if (time.is_ok() && *time <= config.acknowledgement_time + get_clock_margin(context)) {
      config.acknowledgement_time = std::max(config.acknowledgement_time, *time);
      config.unconfirmed_clock_machine.clear();
      *pending_count = 1;
    }
    if (--*pending_count == 0) {
      callback(config);
    }
  };
  for (const ArchiveCopy& copy : copies) {
    context.rpc.call(copy.worker, ReadWallTimeRequest{}, {kAcknowledgementCallTimeout},
                     handle_time);
  }
}

ExpiryConfirmer::ExpiryConfirmer(WorkerContext& context, WorkerDirectory& directory)
    : context_(context), directory_(directory) {
  context_.rpc.serve<ReadWallTimeRequest>(
      [this](const ReadWallTimeRequest& /*request*/, const Callback<WallTime>& respond) {
        respond(context_.io.get_wall_time());
      });
}

void ExpiryConfirmer::delete_if_expired(std::vector<ExpiredRecord> records) {
  std::vector<ExpiredRecord> expired;
  for (ExpiredRecord& record : records) {
    const MatchConfig& config = record.stored.config;
    if (context_.options.is_standalone) {
      schedule_deletion(record);
    } else if (!config.unconfirmed_clock_machine.empty()) {
      confirm_acknowledgement_time(record);
    } else if (is_expired(context_, config)) {
      expired.push_back(std::move(record));
    }
  }
  if (expired.empty()) {
    return;
  }
  directory_.get_sample(
      context_.game.build, SampleAge::kUsable,
      [this, expired = std::move(expired)](const WorkerDirectory::Sample& workers) {
        if (!ask_witness(workers, expired)) {
          directory_.list_other_builds(
              [=, this](const WorkerDirectory::Sample& others) { ask_witness(others, expired); });
        }
      },
      StorePriority::kBackground);
}

// The records of a standalone node end with its process, so the monotonic clock covers their life.
void ExpiryConfirmer::schedule_deletion(const ExpiredRecord& record) {
  if (scheduled_match_ids_.insert(record.match_id).second) {
    context_.scheduler.run_after(context_.options.record_retention, [this, record] {
      scheduled_match_ids_.erase(record.match_id);
      delete_expired_records(context_, {record});
    });
  }
}

// One of the two clocks is right, so the later time is not before the acknowledgement.
void ExpiryConfirmer::confirm_acknowledgement_time(const ExpiredRecord& record) {
  MatchConfig config = record.stored.config;
  if (std::exchange(config.unconfirmed_clock_machine, {}) == context_.options.endpoint.machine) {
    return;
  }
  config.acknowledgement_time = std::max(config.acknowledgement_time, context_.io.get_wall_time());
  context_.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                         .key = get_match_key(record.match_id),
                         .value = format_match_config(config),
                         .expected_revision = record.stored.revision,
                         .priority = StorePriority::kBackground,
                         .expected_value = record.stored.get_expected_value()});
}

bool ExpiryConfirmer::ask_witness(const WorkerDirectory::Sample& workers,
                                  std::vector<ExpiredRecord> records) {
  const auto witness = std::ranges::find_if(workers, [&](const WorkerEndpoint& worker) {
    return worker.machine != context_.options.endpoint.machine;
  });
  if (witness == workers.end()) {
    return false;
  }
  context_.rpc.call(*witness, ReadWallTimeRequest{}, {kCallTimeout},
                    [this, witness_id = witness->id,
                     records = std::move(records)](const Result<WallTime>& time) mutable {
                      directory_.record_call_outcome(context_.game.build, witness_id,
                                                     time.get_status().get_code());
                      std::erase_if(records, [&](const ExpiredRecord& record) {
                        return !time.is_ok() ||
                               *time <= get_expiry_time(context_, record.stored.config);
                      });
                      delete_expired_records(context_, records);
                    });
  return true;
}

}  // namespace tickwire
