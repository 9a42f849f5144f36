// The options of a node's HTTP server and WebSocket gateway.
#pragma once

#include "runtime/http/http_server.h"
#include "runtime/process/node_config.h"

namespace tickwire {

// Reads api.certificate_file and api.key_file, if they are set.
Result<HttpServerOptions> load_api_server_options(const NodeConfig& config);

// Reads and validates client.certificate_file and client.key_file, if they are set.
Result<TlsIdentity> load_client_tls_identity(const NodeConfig& config);

}  // namespace tickwire
