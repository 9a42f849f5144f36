#include "runtime/process/api_server_options.h"

#include "common/error.h"
#include "runtime/http/api_codec.h"
#include "runtime/network/websocket_gateway.h"

namespace tickwire {

Result<HttpServerOptions> load_api_server_options(const NodeConfig& config) {
  Result<TlsIdentity> tls =
      load_tls_identity(config.api_certificate_file, config.api_key_file, "api");
  TICKWIRE_RETURN_IF_ERROR(tls);
  return HttpServerOptions{
      config.api_address, *std::move(tls),
      make_error_response({StatusCode::kUnavailable, "the node's API is shutting down"})};
}

Result<TlsIdentity> load_client_tls_identity(const NodeConfig& config) {
  Result<TlsIdentity> tls =
      load_tls_identity(config.client_certificate_file, config.client_key_file, "client");
  TICKWIRE_RETURN_IF_ERROR(tls);
  TICKWIRE_RETURN_IF_ERROR(WebSocketGateway::validate_tls_identity(*tls));
  return tls;
}

}  // namespace tickwire
