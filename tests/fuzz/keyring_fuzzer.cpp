// Parses the input as a key file, alone and after a valid header. Byte 1 stands for a valid key.
#include "transport/base64.h"
#include "transport/keyring.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using tickwire::Keyring;
  std::string text;
  for (const std::uint8_t byte : std::span(data, size)) {
    text += byte == 1 ? tickwire::encode_base64(tickwire::Secret{})
                      : std::string(1, static_cast<char>(byte));
  }
  for (const std::string& file : {text, "tickwire-keys 1\n" + text}) {
    if (const tickwire::Result<Keyring> keyring = Keyring::parse(file); keyring.is_ok()) {
      tickwire::check(keyring->find_key(keyring->get_current_id()) != nullptr &&
                          Keyring::parse(keyring->format())->format() == keyring->format(),
                      "a parsed keyring must have a current key and survive formatting");
    }
  }
  return 0;
}
