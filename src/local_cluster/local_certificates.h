// Certificates for servers and clients on the loopback interface, from the `openssl` command.
#pragma once

#include <filesystem>

#include "runtime/http/http_client.h"

namespace tickwire {

// Writes `name`.pem and `name`.key to `directory`. The certificate is for 127.0.0.1 and localhost,
// and is signed by `issuer`.key of that directory. An empty `issuer` makes a certificate authority.
Status create_local_certificate(const std::filesystem::path& directory, const std::string& name,
                                const std::string& issuer);

// Returns the paths with which `name` presents its certificate and trusts `authority`.
TlsClientOptions get_local_tls_files(const std::filesystem::path& directory,
                                     const std::string& authority, const std::string& name);

}  // namespace tickwire
