// Lets a process that is about to exit have its crash counted by other nodes. Its own counter would
// not live until the next scrape.
#pragma once

#include "node/services/service_context.h"

namespace tickwire {

// Reports each crash that another node sends as a kGameCrashed event. `context` is the control
// plane's.
void serve_crash_reports(ServiceContext& context);

// Sends `detail` to up to two other nodes, because one of them may be down.
void send_crash_report(ServiceContext& context, std::string match_id, std::string detail);

}  // namespace tickwire
