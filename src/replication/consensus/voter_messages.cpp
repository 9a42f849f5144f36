#include "replication/consensus/voter_messages.h"

#include "common/overloaded.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kVoterProtocolVersion = 1;
// Keeps the arithmetic on received revisions and rounds from overflowing.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 53;

bool is_valid_message(const VoterMessage& message) {
  const auto is_valid_config = [&](const MatchConfig& config) {
    return config.incarnation == message.incarnation && validate_match_config(config).is_ok();
  };
  const bool is_valid_body = std::visit(
      Overloaded{
          [&](const VoterStatus& status) {
            return !status.accepted_request || is_valid_config(status.accepted_request->value);
          },
          [](const PrepareRequest& prepare) { return prepare.ballot.round < kMaxCounter; },
          [&](const PromiseReply& promise) {
            return !promise.accepted_value || is_valid_config(*promise.accepted_value);
          },
          [&](const AcceptRequest& accept) {
            return accept.ballot.round < kMaxCounter && is_valid_config(accept.value);
          },
          [](const RejectReply& reject) { return reject.promised_ballot.round < kMaxCounter; },
          [](const auto& /*other*/) { return true; }},
      message.body);
  return is_valid_body && message.revision < kMaxCounter &&
         (!message.config || is_valid_config(*message.config));
}

}  // namespace

Bytes encode_voter_message(const VoterMessage& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, kVoterProtocolVersion, message);
  return bytes;
}

bool decode_voter_message(ByteSpan bytes, VoterMessage& message) {
  ByteReader reader(bytes);
  if (reader.read_fixed<std::uint8_t>() != kVoterProtocolVersion) {
    return false;
  }
  read_values(reader, message);
  return reader.is_complete() && is_valid_message(message);
}

bool is_request(const VoterMessageBody& body) {
  return std::holds_alternative<VoterQuery>(body) || std::holds_alternative<PrepareRequest>(body) ||
         std::holds_alternative<AcceptRequest>(body);
}

std::optional<VoterMessage> make_gone_reply(const VoterMessage& request) {
  const auto* const notice = std::get_if<RecordNotice>(&request.body);
  if (!is_request(request.body) && (notice == nullptr || !notice->is_dismissal)) {
    return std::nullopt;
  }
  return VoterMessage{.incarnation = request.incarnation,
                      .sender = request.receiver,
                      .receiver = request.sender,
                      .config = std::nullopt,
                      .body = VoterGone{}};
}

}  // namespace tickwire
