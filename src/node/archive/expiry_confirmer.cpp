#include "node/archive/expiry_confirmer.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kCallTimeout = 1s;

struct ReadWallTimeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadWallTime;
  using Response = WallTime;
};

}  // namespace

ExpiryConfirmer::ExpiryConfirmer(WorkerContext& context, WorkerDirectory& directory)
    : context_(context), directory_(directory) {
  context_.rpc.serve<ReadWallTimeRequest>(
      [this](const ReadWallTimeRequest& /*request*/, const Callback<WallTime>& respond) {
        respond(context_.io.get_wall_time());
      });
}

void ExpiryConfirmer::confirm_and_delete(std::vector<ExpiredRecord> records) {
  if (records.empty()) {
    return;
  }
  directory_.get_sample(
      context_.game.build, SampleAge::kUsable,
      [this, records = std::move(records)](const WorkerDirectory::Sample& workers) {
        const auto witness = std::ranges::find_if(workers, [&](const WorkerEndpoint& worker) {
          return worker.machine != context_.options.endpoint.machine;
        });
        if (witness != workers.end()) {
          ask_witness(*witness, records);
        } else if (!workers.empty()) {
          delete_expired_records(context_, records);
        }
      },
      StorePriority::kBackground);
}

void ExpiryConfirmer::ask_witness(const WorkerEndpoint& witness,
                                  std::vector<ExpiredRecord> records) {
  context_.rpc.call(witness, ReadWallTimeRequest{}, {kCallTimeout},
                    [this, witness_id = witness.id,
                     records = std::move(records)](const Result<WallTime>& time) mutable {
                      directory_.record_call_outcome(context_.game.build, witness_id,
                                                     time.get_status().get_code());
                      std::erase_if(records, [&](const ExpiredRecord& record) {
                        return !time.is_ok() ||
                               *time <= get_expiry_time(context_, record.stored.config);
                      });
                      delete_expired_records(context_, records);
                    });
}

}  // namespace tickwire
