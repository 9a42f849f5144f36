// Creates a match by placing its primary, or finds the match that an equal request has created.
#pragma once

#include "node/requests/operation.h"

namespace tickwire {

class CreationPublisher;
class MatchLocator;
class ReplicaPlacer;

// Completes `operation`. While `is_draining` returns true, it does not wait for a game to load.
void start_creation(ServiceContext& context, MatchLocator& locator, ReplicaPlacer& placer,
                    CreationPublisher& publisher, CreateMatchRequest request,
                    OperationPointer operation, std::function<bool()> is_draining);

}  // namespace tickwire
