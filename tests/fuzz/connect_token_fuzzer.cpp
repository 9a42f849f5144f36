// Parses the input as a token's text, as its decoded bytes, and as a patch of a valid token.
#include "transport/base64.h"
#include "transport/connect_token.h"

namespace tickwire {
namespace {

void fuzz_token(ByteSpan input) {
  SeededEntropy entropy(1);
  const Keyring keyring = Keyring::generate(entropy);
  const TokenClaims claims{.match_id = "match", .player_id = "player", .build = "build"};
  const std::string valid_text =
      *issue_connect_token(keyring, claims, std::array{Address{}}, entropy);
  const std::string prefix = valid_text.substr(0, valid_text.find('.') + 1);
  const Bytes valid_sealed = parse_connect_token(valid_text)->sealed;

  Bytes patched = *decode_base64(valid_text.substr(prefix.size()));
  for (std::size_t index = 0; index + 1 < input.size(); index += 2) {
    patched[static_cast<std::size_t>(input[index]) % patched.size()] = input[index + 1];
  }
  for (const std::string& text : {std::string(to_string_view(input)), prefix + encode_base64(input),
                                  prefix + encode_base64(patched)}) {
    if (const Result<ConnectToken> token = parse_connect_token(text); token.is_ok()) {
      check(open_connect_token(keyring, token->sealed).is_ok() == (token->sealed == valid_sealed),
            "exactly the issued token must open");
    }
  }
  check(!open_connect_token(keyring, input).is_ok() || std::ranges::equal(input, valid_sealed),
        "a forged token was accepted");

  // What a holder of the cluster key could seal.
  if (TokenClaims parsed; deserialize(input, parsed)) {
    static_cast<void>(check_token_times(parsed, WallTime(1'800'000'000s)));
  }
}

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tickwire::fuzz_token(std::as_bytes(std::span(data, size)));
  return 0;
}
