#include "runtime/http/broadcast_route.h"

#include "common/text.h"
#include "runtime/http/api_codec.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

using Outcome = SegmentResponse::Outcome;

HttpResponse encode_outcome(const SegmentResponse& response) {
  switch (response.outcome) {
    case Outcome::kFound:
      return {kSegmentFoundStatus,
              {{"Content-Type", "application/octet-stream"}},
              std::string(to_string_view(*response.bytes))};
    case Outcome::kPending:
      return make_error_response({StatusCode::kNotFound, "the segment is not available yet"},
                                 kSegmentPendingStatus);
    case Outcome::kExpired:
      return make_error_response({StatusCode::kNotFound, "the segment has expired"},
                                 kSegmentExpiredStatus);
    case Outcome::kEnded:
      return {kBroadcastEndedStatus};
    case Outcome::kUnavailable:
      break;
  }
  return make_error_response(
      {StatusCode::kUnavailable, "this node is busy, or cannot reach the match's replicas"});
}

}  // namespace

Result<SegmentRequest> decode_segment_request(const HttpRequest& request, const Keyring& keyring) {
  const std::string_view rest = std::string_view(request.path).substr(kBroadcastPathPrefix.size());
  const std::string_view credential = rest.substr(0, rest.find('/'));
  std::optional<BroadcastId> broadcast = verify_broadcast_credential(keyring, credential);
  if (!broadcast) {
    return Status(StatusCode::kUnauthenticated,
                  "the path has no broadcast credential under a key of this node");
  }
  const std::string name(rest.substr(std::min(credential.size() + 1, rest.size())));
  const auto index = parse_integer<BroadcastSegmentIndex>(name);
  if (name != (index ? std::to_string(*index) : kLatestSegmentName) || !request.query.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      R"(the segment ({}) must be "latest" or a decimal index, without a query)",
                      quote_text(name));
  }
  return SegmentRequest{*std::move(broadcast), index};
}

HttpResponse encode_segment_response(const Result<SegmentResponse>& response,
                                     bool is_latest_request) {
  const Status& error = response.get_status();
  HttpResponse output =
      response.is_ok() ? encode_outcome(*response)
                       : make_error_response(error, error.get_code() == StatusCode::kUnauthenticated
                                                        ? std::optional(kBroadcastForbiddenStatus)
                                                        : std::nullopt);
  if (response.is_ok() && response->outcome != Outcome::kUnavailable) {
    const bool is_immutable = response->outcome == Outcome::kFound && !is_latest_request;
    output.headers.emplace("Cache-Control",
                           is_immutable ? "public, max-age=86400, immutable" : "public, max-age=1");
  }
  output.headers.emplace("Access-Control-Allow-Origin", "*");
  return output;
}

}  // namespace tickwire
