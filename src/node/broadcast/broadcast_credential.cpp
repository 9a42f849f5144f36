#include "node/broadcast/broadcast_credential.h"

#include "transport/base64.h"

namespace tickwire {
namespace {

constexpr std::size_t kTagBytes = 16;
constexpr std::size_t kMaxCredentialSize = 256;

struct CredentialContent {
  KeyId key_id = 0;
  BroadcastId broadcast;
  ByteSpan tag;
  TICKWIRE_FIELDS(key_id, broadcast, tag)
};

std::string encode_credential(KeyId key_id, const Secret& key, const BroadcastId& broadcast) {
  const Secret tag = derive_secret(key, "tickwire broadcast", serialize(broadcast));
  return encode_base64(
      serialize(CredentialContent{key_id, broadcast, ByteSpan(tag).first(kTagBytes)}));
}

}  // namespace

std::string issue_broadcast_credential(const Keyring& keyring, const BroadcastId& broadcast) {
  return encode_credential(keyring.get_current_id(), keyring.get_current_key(), broadcast);
}

// Compares the whole text, so that no second spelling of a credential can bypass a cache.
std::optional<BroadcastId> verify_broadcast_credential(const Keyring& keyring,
                                                       std::string_view credential) {
  const std::optional<Bytes> bytes =
      credential.size() <= kMaxCredentialSize ? decode_base64(credential) : std::nullopt;
  CredentialContent content;
  if (!bytes || !deserialize(*bytes, content) ||
      !validate_identifier("match_id", content.broadcast.match_id).is_ok()) {
    return std::nullopt;
  }
  const Secret* const key = keyring.find_key(content.key_id);
  if (key == nullptr || !compare_in_constant_time(to_byte_span(encode_credential(
                                                      content.key_id, *key, content.broadcast)),
                                                  to_byte_span(credential))) {
    return std::nullopt;
  }
  return content.broadcast;
}

}  // namespace tickwire
