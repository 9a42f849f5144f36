#include "runtime/network/tls_identity.h"

#include "common/error.h"
#include "runtime/system/system.h"

namespace tickwire {

Result<TlsIdentity> load_tls_identity(const std::string& certificate_file,
                                      const std::string& key_file, std::string_view section) {
  if (certificate_file.empty()) {
    return TlsIdentity();
  }
  const Result<std::string> certificate = read_file(certificate_file);
  TICKWIRE_RETURN_IF_ERROR(certificate);
  const Result<std::string> key = read_file(key_file);
  TICKWIRE_RETURN_IF_ERROR(key);
  if (certificate->empty() || key->empty()) {
    return make_error(StatusCode::kInvalidArgument, "{0}.certificate_file or {0}.key_file is empty",
                      section);
  }
  return TlsIdentity{*certificate, *key};
}

}  // namespace tickwire
