#include "local_cluster/local_certificates.h"

#include "common/error.h"
#include "local_cluster/child_process.h"
#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {

// RSA, because its handshakes are the slowest that a deployment is likely to have.
Status create_local_certificate(const std::filesystem::path& directory, const std::string& name,
                                const std::string& issuer) {
  std::vector<std::string> command =
      split_text("openssl req -x509 -newkey rsa:2048 -noenc -days 365", ' ');
  command.insert(command.end(), {"-subj", "/O=" + name, "-out", directory / (name + ".pem"),
                                 "-keyout", directory / (name + ".key")});
  if (!issuer.empty()) {
    command.insert(
        command.end(),
        {"-CA", directory / (issuer + ".pem"), "-CAkey", directory / (issuer + ".key"), "-addext",
         "subjectAltName=IP:127.0.0.1,DNS:localhost", "-addext", "basicConstraints=CA:false",
         "-addext", "extendedKeyUsage=serverAuth,clientAuth"});
  }
  TICKWIRE_RETURN_IF_ERROR(create_directory_tree(directory));
  const std::filesystem::path log_file = directory / "openssl.log";
  const auto process = ChildProcess::start({std::move(command), log_file});
  TICKWIRE_RETURN_IF_ERROR(process);
  if ((*process)->wait_for_exit(60s) != 0) {
    return make_error(StatusCode::kInternal, "the openssl command did not create {}.pem; see {}",
                      name, log_file.string());
  }
  return {};
}

TlsClientOptions get_local_tls_files(const std::filesystem::path& directory,
                                     const std::string& authority, const std::string& name) {
  return {directory / (authority + ".pem"), directory / (name + ".pem"),
          directory / (name + ".key")};
}

}  // namespace tickwire
