// Pages of the store's matches, and of the workers in this node's list.
#pragma once

#include "node/requests/operation.h"

namespace tickwire {

// Both complete `operation`.
void list_workers(ServiceContext& context, const ListWorkersRequest& request,
                  const OperationPointer& operation);

}  // namespace tickwire
