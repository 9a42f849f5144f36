// A server's certificate and key.
#pragma once

#include <string>

#include "tickwire/status.h"

namespace tickwire {

// The contents of PEM files. If empty, the server has no TLS.
struct TlsIdentity {
  std::string certificate;
  std::string key;
  bool operator==(const TlsIdentity&) const = default;
};

// Returns an empty identity if `certificate_file` is empty. `section` is that of the two settings.
Result<TlsIdentity> load_tls_identity(const std::string& certificate_file,
                                      const std::string& key_file, std::string_view section);

}  // namespace tickwire
