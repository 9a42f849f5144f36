#include "node/services/spec_hash.h"

#include <xxhash.h>

namespace tickwire {

std::uint64_t hash_spec(MatchSpec spec) {
  spec.build.clear();
  const Bytes bytes = serialize(spec);
  return XXH3_64bits(bytes.data(), bytes.size());
}

bool is_default_stated(const MatchSpec& spec, const ParameterSpec& parameter) {
  const auto entry = spec.parameters.find(parameter.name);
  return entry != spec.parameters.end() && entry->second == parameter.default_value;
}

std::string encode_stated_defaults(const MatchSpec& spec, const GameDefinition& game) {
  std::string digits;
  for (const ParameterSpec& parameter : game.parameters) {
    digits += is_default_stated(spec, parameter) ? '1' : '0';
  }
  digits.erase(digits.rfind('1') + 1);
  return digits;
}

}  // namespace tickwire
