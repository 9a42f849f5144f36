// Tells a repeated creation from a conflicting one. A record has the hash of the request as it was
// sent, and says which parameters that request set to their defaults.
#pragma once

#include "node/services/service_context.h"

namespace tickwire {

void serve_spec_comparisons(ServiceContext& context);

// Passes whether `spec` has the effective settings of the match with `identity`, possibly before it
// returns. It passes an error if a node of that match's build has not answered, and
// kAlreadyExists instead of false if the requests may differ only in their stated defaults.
void compare_spec(ServiceContext& context, const MatchSpec& spec, const RecordIdentity& identity,
                  const Callback<Result<bool>>& callback);

}  // namespace tickwire
