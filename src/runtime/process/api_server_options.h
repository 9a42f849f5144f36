// The options of a node's HTTP server.
#pragma once

#include "runtime/http/http_server.h"
#include "runtime/process/node_config.h"

namespace tickwire {

// Reads api.certificate_file and api.key_file, if they are set.
Result<HttpServerOptions> load_api_server_options(const NodeConfig& config);

}  // namespace tickwire
