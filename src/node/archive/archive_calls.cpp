#include "node/archive/archive_calls.h"

namespace tickwire {
namespace {

constexpr Duration kVerificationTimeout = 5s;

}  // namespace

void request_copy_state(Rpc& rpc, const WorkerEndpoint& holder, const std::string& match_id,
                        Incarnation incarnation, const Callback<Result<CopyState>>& callback) {
  call_holder(rpc, holder, incarnation, DescribeCopyRequest{match_id}, {kCopyProbeTimeout},
              callback);
}

void request_verified_copy_state(Rpc& rpc, const WorkerEndpoint& holder,
                                 const std::string& match_id, Incarnation incarnation,
                                 const Callback<Result<CopyState>>& callback) {
  request_copy_state(rpc, holder, match_id, incarnation, [=, &rpc](const Result<CopyState>& state) {
    if (!state.is_ok() || !state->position) {
      callback(state);
      return;
    }
    rpc.call(holder, VerifyCopyRequest{match_id}, {kVerificationTimeout},
             [=](const Result<bool>& is_intact) {
               callback(is_intact.is_ok() && *is_intact ? *state : CopyState());
             });
  });
}

void send_record(Rpc& rpc, const WorkerEndpoint& holder, const std::string& match_id,
                 const StoredConfig& record) {
  rpc.call(holder, CheckCopyRequest{match_id, format_match_config(record.config), record.revision},
           {kCopyProbeTimeout}, [](const Result<std::monostate>&) {});
}

}  // namespace tickwire
