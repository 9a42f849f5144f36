#pragma once

#include "node/services/control.h"
#include "node/services/service_context.h"

namespace tickwire {

// `schema_hash` is that of the match's build. A kick after `tick` of `config.term` revokes the
// token. A new standby may lack the ticks up to `config.min_tick`, so `tick` is raised to that.
Result<IssuedToken> issue_token(ServiceContext& context, const IssueTokenRequest& request,
                                const MatchConfig& config, std::uint64_t schema_hash, Tick tick);

}  // namespace tickwire
