#include "node/services/token_issuer.h"

#include <set>

#include "node/services/node_list.h"
#include "transport/connect_token.h"

namespace tickwire {
namespace {

struct TokenAddresses {
  void add_worker(const WorkerEndpoint& worker) {
    addresses.push_back(worker.client_address);
    alternate_addresses.push_back(worker.alternate_client_address);
  }

  std::vector<Address> addresses;
  std::vector<std::optional<Address>> alternate_addresses;
};

// Returns the members' addresses. Those from kFirstFallbackAddressIndex on are of the witnesses,
// which know where the match has moved, and then of other machines.
TokenAddresses list_token_addresses(const MatchConfig& config, const NodeList::Nodes& nodes) {
  constexpr std::size_t kMaxAddressCount = kFirstFallbackAddressIndex + 3;
  TokenAddresses list;
  std::set<std::string> machines;
  for (const ReplicaEndpoint& member : get_members(config)) {
    list.add_worker(member.worker);
    machines.insert(member.worker.machine);
  }
  const auto add_fallback = [&](const WorkerEndpoint& worker) {
    if (list.addresses.size() < kMaxAddressCount && machines.insert(worker.machine).second) {
      while (list.addresses.size() < kFirstFallbackAddressIndex) {
        list.add_worker(config.primary.worker);
      }
      list.add_worker(worker);
    }
  };
  for (const VoterEndpoint& witness : config.witnesses) {
    add_fallback(witness.worker);
  }
  for (std::size_t offset = 0; offset < nodes.size() && list.addresses.size() < kMaxAddressCount;
       ++offset) {
    const NodeRecord& node = *nodes[(config.incarnation % nodes.size() + offset) % nodes.size()];
    if (node.is_active() && node.can_host_build(config.build)) {
      add_fallback(node.workers[config.incarnation % node.workers.size()].endpoint);
    }
  }
  return list;
}

}  // namespace

Result<IssuedToken> issue_token(ServiceContext& context, const IssueTokenRequest& request,
                                const MatchConfig& config, std::uint64_t schema_hash, Tick tick) {
  const WallTime now = context.io.get_wall_time();
  const TokenClaims claims{.match_id = request.match_id,
                           .player_id = request.player_id,
                           .player_data = request.player_data,
                           .is_spectator = request.is_spectator,
                           .build = config.build,
                           .schema_hash = schema_hash,
                           .issue_time = now,
                           .expiry_time = now + request.lifetime,
                           .incarnation = config.incarnation,
                           .issue_term = config.term,
                           .issue_tick = std::max(tick, config.min_tick)};
  const TokenAddresses list = list_token_addresses(config, context.nodes->get_nodes());
  Result<std::string> token =
      issue_connect_token(*context.options.keyring, claims, list.addresses,
                          context.io.get_entropy(), list.alternate_addresses);
  TICKWIRE_RETURN_IF_ERROR(token);
  return IssuedToken{*std::move(token), claims.expiry_time};
}

}  // namespace tickwire
