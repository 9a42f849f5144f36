#include "node/requests/spec_comparison.h"

#include "common/error.h"
#include "node/services/node_list.h"
#include "node/services/spec_hash.h"

namespace tickwire {
namespace {

// Bounds the time for which a conflicting creation occupies the worker. It covers every set of up
// to this many parameters.
constexpr std::size_t kMaxSearchedParameterCount = 10;
constexpr std::size_t kMaxCandidateCount = (std::size_t{1} << kMaxSearchedParameterCount) + 2;

// Asks whether `spec` would have `spec_hash` if it stated other defaults.
struct CompareSpecRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kCompareSpec;
  using Response = bool;
  MatchSpec spec;
  std::uint64_t spec_hash = 0;
  std::string stated_defaults;
  TICKWIRE_FIELDS(spec, spec_hash, stated_defaults)
};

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
  std::vector<Candidate> candidates;
  candidates.reserve(kMaxCandidateCount);
  candidates.push_back({encode_stated_defaults(request.spec, game)});
  candidates.front().stated_defaults.resize(count, '0');
  candidates.push_back({std::string(count, '1'), count});
  if (may_remove) {
    candidates.push_back({std::string(count, '0'), count});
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
  return request.stated_defaults != kUnknownStatedDefaults
             ? hash_with_defaults(request.spec, request.stated_defaults, game) == request.spec_hash
             : search_stated_defaults(request, game, /*may_remove=*/true);
}

// For a comparison that can prove only equality.
Callback<Result<bool>> make_inconclusive_callback(const std::string& match_id,
                                                  Callback<Result<bool>> callback) {
  return [match_id, callback = std::move(callback)](const Result<bool>& is_equal) {
    if (!is_equal.is_ok() || *is_equal) {
      callback(is_equal);
      return;
    }
    callback(
        make_error(StatusCode::kAlreadyExists,
                   R"(match "{}" exists, and another request has created it; this node cannot )"
                   "tell whether the two differ only in the defaults that they state, so repeat "
                   "that request unchanged",
                   match_id));
  };
}

}  // namespace

void serve_spec_comparisons(ServiceContext& context) {
  context.rpc.serve<CompareSpecRequest>(
      [&context](const CompareSpecRequest& request, const Callback<bool>& respond) {
        respond(has_equal_settings(request, context.game));
      });
}

void compare_spec(ServiceContext& context, const MatchSpec& spec, const RecordIdentity& identity,
                  const Callback<Result<bool>>& callback) {
  const CompareSpecRequest request{spec, identity.spec_hash, identity.stated_defaults};
  const bool is_recorded = identity.stated_defaults != kUnknownStatedDefaults;
  const Callback<Result<bool>> inconclusive_callback =
      make_inconclusive_callback(spec.match_id, callback);
  if (!spec.build.empty() && !identity.build.empty() && spec.build != identity.build) {
    callback(false);
  } else if (identity.spec_hash == 0 || identity.spec_hash == hash_spec(spec)) {
    callback(true);  // The hash is 0 for a match that is known only from a file without one.
  } else if (identity.build == context.game.build) {
    const bool is_exact =
        is_recorded || context.game.parameters.size() <= kMaxSearchedParameterCount;
    (is_exact ? callback : inconclusive_callback)(has_equal_settings(request, context.game));
  } else {
    // Only the match's build knows its defaults.
    for (const NodeRecord* const node :
         context.nodes->shuffle_nodes(context.io.get_entropy().draw_id())) {
      if (node->build == identity.build) {
        context.rpc.call(node->control_plane, request, {kPeerCallTimeout},
                         is_recorded ? callback : inconclusive_callback);
        return;
      }
    }
    // A request without a build asks for this build's defaults, which the first request may have
    // stated.
    inconclusive_callback(spec.build.empty() &&
                          search_stated_defaults(request, context.game, /*may_remove=*/false));
  }
}

}  // namespace tickwire
