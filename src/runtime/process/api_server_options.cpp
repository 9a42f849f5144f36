#include "runtime/process/api_server_options.h"

#include "common/error.h"
#include "runtime/http/api_codec.h"
#include "runtime/system/system.h"

namespace tickwire {

Result<HttpServerOptions> load_api_server_options(const NodeConfig& config) {
  HttpServerOptions options{.bind_address = config.api_address,
                            .shutdown_response = make_error_response(
                                {StatusCode::kUnavailable, "the node's API is shutting down"})};
  if (!config.api_certificate_file.empty()) {
    const Result<std::string> certificate = read_file(config.api_certificate_file);
    TICKWIRE_RETURN_IF_ERROR(certificate);
    const Result<std::string> key = read_file(config.api_key_file);
    TICKWIRE_RETURN_IF_ERROR(key);
    if (certificate->empty() || key->empty()) {
      return Status(StatusCode::kInvalidArgument, "api.certificate_file or api.key_file is empty");
    }
    options.tls = {*certificate, *key};
  }
  return options;
}

}  // namespace tickwire
