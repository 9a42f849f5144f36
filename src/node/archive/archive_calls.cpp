#include "node/archive/archive_calls.h"

namespace tickwire {

void request_copy_state(Rpc& rpc, const WorkerEndpoint& holder, const std::string& match_id,
                        Incarnation incarnation, const Callback<Result<CopyState>>& callback) {
  call_holder(rpc, holder, incarnation, DescribeCopyRequest{match_id}, {kCopyProbeTimeout},
              callback);
}

void send_record(Rpc& rpc, const WorkerEndpoint& holder, const std::string& match_id,
                 const StoredConfig& record) {
  rpc.call(holder, CheckCopyRequest{match_id, format_match_config(record.config), record.revision},
           {kCopyProbeTimeout}, [](const Result<std::monostate>&) {});
}

}  // namespace tickwire
