#include "node/control/spec_comparison.h"

#include <xxhash.h>

namespace tickwire {
namespace {

constexpr Duration kHashTimeout = 200ms;
// Bounds the time for which a conflicting creation occupies the worker. It covers every set of up
// to 10 parameters.
constexpr std::size_t kMaxCandidateCount = 1024 + 2;

// Asks whether `spec` would have `spec_hash` if it stated other defaults.
struct CompareSpecRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kHashSpec;
  using Response = bool;
  MatchSpec spec;
  std::uint64_t spec_hash = 0;
  std::optional<std::string> stated_defaults;  // Absent if the record has lost them.
  TICKWIRE_FIELDS(spec, spec_hash, stated_defaults)
};

bool is_default_stated(const MatchSpec& spec, const ParameterSpec& parameter) {
  const auto entry = spec.parameters.find(parameter.name);
  return entry != spec.parameters.end() && entry->second == parameter.default_value;
}

std::uint64_t hash_with_defaults(MatchSpec spec, std::string stated_defaults,
                                 const GameDefinition& game) {
  stated_defaults.resize(game.parameters.size(), '0');
  for (std::size_t index = 0; index < game.parameters.size(); ++index) {
    const ParameterSpec& parameter = game.parameters[index];
    if (stated_defaults[index] == '1') {
      spec.parameters.try_emplace(parameter.name, parameter.default_value);
    } else if (is_default_stated(spec, parameter)) {
      spec.parameters.erase(parameter.name);
    }
  }
  return hash_spec(std::move(spec));
}

// Tries the sets of stated defaults that differ least from that of `request.spec`, and the full and
// the empty set. Without `may_remove`, it tries only supersets.
bool search_stated_defaults(const CompareSpecRequest& request, const GameDefinition& game,
                            bool may_remove) {
  struct Candidate {
    std::string stated_defaults;
    std::size_t next_index = 0;  // Of the first parameter that its successors may change.
  };
  const std::size_t count = game.parameters.size();
  std::vector<Candidate> candidates{{encode_stated_defaults(request.spec, game)}};
  candidates.front().stated_defaults.resize(count, '0');
  candidates.push_back({std::string(count, '1'), count});
  if (may_remove) {
    candidates.push_back({{}, count});
  }
  for (std::size_t position = 0; position < candidates.size(); ++position) {
    const Candidate candidate = candidates[position];
    if (hash_with_defaults(request.spec, candidate.stated_defaults, game) == request.spec_hash) {
      return true;
    }
    for (std::size_t index = candidate.next_index;
         index < count && candidates.size() < kMaxCandidateCount; ++index) {
      const bool is_stated = candidate.stated_defaults[index] == '1';
      if (is_stated ? may_remove : !request.spec.parameters.contains(game.parameters[index].name)) {
        candidates.push_back({candidate.stated_defaults, index + 1});
        candidates.back().stated_defaults[index] = is_stated ? '0' : '1';
      }
    }
  }
  return false;
}

// `game` must be of the match's build.
bool has_equal_settings(const CompareSpecRequest& request, const GameDefinition& game) {
  return request.stated_defaults
             ? hash_with_defaults(request.spec, *request.stated_defaults, game) == request.spec_hash
             : search_stated_defaults(request, game, /*may_remove=*/true);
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
  context.rpc.serve<CompareSpecRequest>(
      [&context](const CompareSpecRequest& request, const Callback<bool>& respond) {
        respond(has_equal_settings(request, context.game));
      });
}

void compare_spec(WorkerContext& context, WorkerDirectory& directory, const MatchSpec& spec,
                  const MatchConfig& config, const Callback<Result<bool>>& callback) {
  const bool has_stated_defaults =
      config.incarnation != 0 && config.end_reason != kRestoredEndReason;
  const CompareSpecRequest request{
      spec, config.spec_hash,
      has_stated_defaults ? std::optional(config.stated_defaults) : std::nullopt};
  const auto handle_answer = [=](const Result<bool>& is_equal) {
    if (is_equal.is_ok()) {
      callback(*is_equal);
    } else {
      callback(Status(StatusCode::kUnavailable, is_equal.get_status().get_message()));
    }
  };
  if (!spec.build.empty() && spec.build != config.build) {
    callback(false);
  } else if (config.spec_hash == 0 || config.spec_hash == hash_spec(spec)) {
    callback(true);  // The hash is 0 in a record that was restored from a file without one.
  } else if (config.build == context.game.build) {
    callback(has_equal_settings(request, context.game));
  } else {
    // Only the match's build knows its defaults. A release before 0.4.0 lacks the call.
    directory.get_sample(
        config.build, SampleAge::kUsable,
        [=, &context, has_call = config.incarnation != 0](const WorkerDirectory::Sample& workers) {
          if (workers.empty() || !has_call) {
            // A request without a build asks for this build's defaults, which the first request
            // may have stated.
            callback(request.spec.build.empty() &&
                     search_stated_defaults(request, context.game, /*may_remove=*/false));
          } else {
            context.rpc.call(workers.front(), request, {kHashTimeout}, handle_answer);
          }
        });
  }
}

}  // namespace tickwire
