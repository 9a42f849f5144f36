#include "node/control/spec_comparison.h"

#include <xxhash.h>

namespace tickwire {
namespace {

constexpr Duration kHashTimeout = 200ms;

// Asks for the hash that `spec` would have if it stated exactly the defaults in `stated_defaults`.
struct HashSpecRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kHashSpec;
  using Response = std::uint64_t;
  MatchSpec spec;
  std::string stated_defaults;
  TICKWIRE_FIELDS(spec, stated_defaults)
};

bool is_default_stated(const MatchSpec& spec, const ParameterSpec& parameter) {
  const auto entry = spec.parameters.find(parameter.name);
  return entry != spec.parameters.end() && entry->second == parameter.default_value;
}

std::uint64_t hash_with_defaults(HashSpecRequest request, const GameDefinition& game) {
  request.stated_defaults.resize(game.parameters.size(), '0');
  for (std::size_t index = 0; index < game.parameters.size(); ++index) {
    const ParameterSpec& parameter = game.parameters[index];
    if (request.stated_defaults[index] == '1') {
      request.spec.parameters.try_emplace(parameter.name, parameter.default_value);
    } else if (is_default_stated(request.spec, parameter)) {
      request.spec.parameters.erase(parameter.name);
    }
  }
  return hash_spec(std::move(request.spec));
}

}  // namespace

std::uint64_t hash_spec(MatchSpec spec) {
  spec.build.clear();
  const Bytes bytes = serialize(spec);
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::string encode_stated_defaults(const MatchSpec& spec, const GameDefinition& game) {
  std::string digits;
  for (const ParameterSpec& parameter : game.parameters) {
    digits += is_default_stated(spec, parameter) ? '1' : '0';
  }
  digits.erase(digits.rfind('1') + 1);
  return digits;
}

void serve_spec_hashes(WorkerContext& context) {
  context.rpc.serve<HashSpecRequest>(
      [&context](const HashSpecRequest& request, const Callback<std::uint64_t>& respond) {
        respond(hash_with_defaults(request, context.game));
      });
}

void compare_spec(WorkerContext& context, WorkerDirectory& directory, const MatchSpec& spec,
                  const MatchConfig& config, const Callback<Result<bool>>& callback) {
  const HashSpecRequest request{spec, config.stated_defaults};
  const std::uint64_t expected_hash = config.spec_hash;
  const auto handle_hash = [=](const Result<std::uint64_t>& hash) {
    if (hash.is_ok()) {
      callback(*hash == expected_hash);
    } else {
      callback(Status(StatusCode::kUnavailable, hash.get_status().get_message()));
    }
  };
  if (!spec.build.empty() && spec.build != config.build) {
    callback(false);
  } else if (expected_hash == 0 || expected_hash == hash_spec(spec)) {
    callback(true);  // The hash is 0 in a record that was restored from a file without one.
  } else if (config.build == context.game.build) {
    handle_hash(hash_with_defaults(request, context.game));
  } else {
    // Only the match's build knows its defaults. A release before 0.4.0 lacks the call.
    directory.get_sample(
        config.build, SampleAge::kUsable,
        [=, &context, has_call = config.incarnation != 0](const WorkerDirectory::Sample& workers) {
          if (workers.empty() || !has_call) {
            callback(false);
          } else {
            context.rpc.call(workers.front(), request, {kHashTimeout}, handle_hash);
          }
        });
  }
}

}  // namespace tickwire
