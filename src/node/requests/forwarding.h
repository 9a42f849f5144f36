// Takes a request for one match to where it can be answered: the primary of a running match, or the
// record and the stored result of any other.
#pragma once

#include "node/requests/operation.h"

namespace tickwire {

class MatchLocator;

// Completes `operation`. `creator` is the worker that has just created the match, if any. A request
// that has an effect needs that match's `incarnation` with it.
void forward_request(ServiceContext& context, MatchLocator& locator, ControlRequest request,
                     OperationPointer operation, const std::optional<WorkerEndpoint>& creator = {},
                     std::optional<Incarnation> incarnation = {});

}  // namespace tickwire
