// The secret in a broadcast's URL. It names its match, and any node verifies it without a lookup.
#pragma once

#include "node/broadcast/broadcast_segment.h"
#include "transport/keyring.h"

namespace tickwire {

// The path of a segment is this, the credential, a slash and the segment's name.
inline constexpr std::string_view kBroadcastPathPrefix = "/v1/broadcasts/";

// Returns the same text until another key becomes current.
[[nodiscard]] std::string issue_broadcast_credential(const Keyring& keyring,
                                                     const BroadcastId& broadcast);

// Returns nullopt unless `credential` was issued under a key of `keyring`.
[[nodiscard]] std::optional<BroadcastId> verify_broadcast_credential(const Keyring& keyring,
                                                                     std::string_view credential);

}  // namespace tickwire
