// Lets a process that is about to exit have its crash counted by other nodes. Its own counter would
// not live until the next scrape.
#pragma once

#include "node/control/worker_directory.h"

namespace tickwire {

// Reports each crash that another worker sends as a kGameCrashed event.
void serve_crash_reports(WorkerContext& context);

// Sends `detail` to workers of up to two other nodes, because one of them may be down.
void send_crash_report(WorkerContext& context, WorkerDirectory& directory, std::string match_id,
                       std::string detail);

}  // namespace tickwire
