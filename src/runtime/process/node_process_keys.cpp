// Loads and reloads a node's keys, credentials and certificates.
#include "runtime/process/api_server_options.h"
#include "runtime/process/node_process.h"

namespace tickwire {
namespace {

Result<NodeKeys> load_keys(const std::filesystem::path& directory) {
  Result<Keyring> keyring = load_keyring(directory);
  TICKWIRE_RETURN_IF_ERROR(keyring);
  Result<ApiCredentials> credentials = load_api_credentials(directory);
  TICKWIRE_RETURN_IF_ERROR(credentials);
  return NodeKeys{*std::move(keyring), *std::move(credentials)};
}

}  // namespace

Status NodeProcess::load_initial_keys() {
  if (config_.key_directory.empty()) {
    config_.key_directory = std::filesystem::path(config_.data_directory) / "keys";
    TICKWIRE_RETURN_IF_ERROR(generate_key_directory_if_missing(config_.key_directory));
  }
  Result<NodeKeys> keys = load_keys(config_.key_directory);
  TICKWIRE_RETURN_IF_ERROR(keys);
  set_keys(*std::move(keys));
  return {};
}

void NodeProcess::set_keys(NodeKeys keys) {
  const std::scoped_lock lock(keyring_mutex_);
  keyring_ = std::make_shared<const Keyring>(std::move(keys.keyring));
  credentials_ = std::move(keys.credentials);
}

// Changes nothing after an error.
Status NodeProcess::reload_secrets() {
  Result<NodeKeys> keys = load_keys(config_.key_directory);
  TICKWIRE_RETURN_IF_ERROR(keys);
  const Result<HttpServerOptions> options = load_api_server_options(config_);
  TICKWIRE_RETURN_IF_ERROR(options);
  const Result<TlsIdentity> client_tls = load_client_tls_identity(config_);
  TICKWIRE_RETURN_IF_ERROR(client_tls);
  TICKWIRE_RETURN_IF_ERROR(server_->replace_certificate(options->tls));
  TICKWIRE_RETURN_IF_ERROR(threads_.set_client_tls_identity(*client_tls));
  set_keys(*std::move(keys));
  router_->set_credentials(credentials_);
  threads_.post_to_all(
      [keyring = keyring_](auto& service, TimePoint now) { service.set_keyring(keyring, now); });
  return {};
}

}  // namespace tickwire
