// The call that fetches one chunk of an archive file.
#pragma once

#include "node/archive/archive_calls.h"
#include "node/services/rpc.h"

namespace tickwire {

// Each retransmission makes `source` send the whole chunk again, which would fill the queue of a
// slow link. The probe is a DescribeCopyRequest, because every release answers that, and does so
// on the archive thread, after it has read the chunk.
inline void fetch_copy_chunk(Rpc& rpc, const WorkerEndpoint& source,
                             const ReadCopyChunkRequest& request,
                             Callback<Result<CopyChunk>> callback) {
  constexpr Duration kChunkTimeout = 2s;
  rpc.call(source, request, {kChunkTimeout}, std::move(callback),
           [&rpc, source, match_id = request.match_id](Duration timeout,
                                                       const std::function<void()>& finish) {
             rpc.call(source, DescribeCopyRequest{match_id}, {timeout},
                      [finish](const Result<CopyState>& /*state*/) { finish(); });
           });
}

}  // namespace tickwire
