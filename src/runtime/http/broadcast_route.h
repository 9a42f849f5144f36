// The HTTP form of SegmentRequest and SegmentResponse.
#pragma once

#include "node/broadcast/broadcast_credential.h"
#include "runtime/http/http_server.h"

namespace tickwire {

inline constexpr const char* kBroadcastRoutePath = "/v1/broadcasts/{credential}/{segment}";

// Requires that the path starts with kBroadcastPathPrefix. Returns kUnauthenticated for an invalid
// credential. A segment has only one valid URL, so that no viewer can bypass a cache with another.
Result<SegmentRequest> decode_segment_request(const HttpRequest& request, const Keyring& keyring);

// `response` is the error of `decode_segment_request`, or the answer to a request.
HttpResponse encode_segment_response(const Result<SegmentResponse>& response,
                                     bool is_latest_request);

}  // namespace tickwire
