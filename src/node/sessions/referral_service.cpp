#include "node/sessions/referral_service.h"

namespace tickwire {
namespace {

constexpr Duration kLocationLifetime = 200ms;
constexpr std::size_t kMaxLookupCount = 256;
constexpr std::size_t kMaxWaitingRequestCount = 64;

}  // namespace

void ReferralService::handle_request(JoinRequest request, TimePoint now) {
  if (!locate_match_) {
    send_referral(request, MatchLocation{.refusal = DisconnectReason::kMatchNotFound});
    return;
  }
  std::erase_if(lookups_,
                [&](const auto& entry) { return entry.second.end_time < now - kLocationLifetime; });
  const TokenMatchKey key = request.get_match_key();
  // A request that is dropped here is repeated by its client.
  if (lookups_.size() >= kMaxLookupCount && !lookups_.contains(key)) {
    return;
  }
  const auto [entry, is_new] = lookups_.try_emplace(key);
  Lookup& lookup = entry->second;
  if (lookup.end_time != kNever) {
    send_referral(request, lookup.location);
  } else if (lookup.waiting_requests.size() < kMaxWaitingRequestCount) {
    lookup.waiting_requests.push_back(std::move(request));
  }
  if (is_new) {
    locate_match_(
        key.first, key.second,
        [this, &lookup](std::optional<MatchLocation> location, TimePoint end_time) {
          lookup.location = std::move(location);
          lookup.end_time = end_time;
          for (JoinRequest& waiting_request : std::exchange(lookup.waiting_requests, {})) {
            send_referral(waiting_request, lookup.location);
          }
        });
  }
}

void ReferralService::send_referral(JoinRequest& request,
                                    const std::optional<MatchLocation>& location) {
  if (location) {
    request.send_reply(
        {.replicas = to_replica_list(location->replicas), .refusal = location->refusal}, io_);
  }
}

}  // namespace tickwire
