// A MinIO server on the loopback interface, with one empty bucket.
#pragma once

#include "local_cluster/child_process.h"
#include "local_cluster/port_reservation.h"
#include "runtime/network/udp_socket.h"
#include "runtime/replays/object_store.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {

class MinioServer {
 public:
  static constexpr const char* kAccessKeyId = "test-access-key-id";
  static constexpr const char* kSecretAccessKey = "test/secret+access:key";

  // Serves plain HTTP unless `tls` names a certificate.
  explicit MinioServer(const TlsClientOptions& tls = {}) : http_({.ca_file = tls.ca_file}) {
    const std::string program = TICKWIRE_SOURCE_DIRECTORY "/build/tools/bin/minio";
    check(std::filesystem::exists(program), program + " is missing; scripts/test.sh installs it");
    const std::filesystem::path& path = directory_->get_path();
    const std::string address = to_string(make_loopback_address(*ports_.reserve_ports(1)));
    const bool uses_tls = !tls.certificate_file.empty();
    if (uses_tls) {
      std::filesystem::create_directory(path / "certs");
      std::filesystem::copy(tls.certificate_file, path / "certs/public.crt");
      std::filesystem::copy(tls.key_file, path / "certs/private.key");
    }
    // MINIO_UPDATE=off prevents its only request to another host.
    process_ = *ChildProcess::start(
        {{"env", std::string("MINIO_ROOT_USER=") + kAccessKeyId,
          std::string("MINIO_ROOT_PASSWORD=") + kSecretAccessKey, "MINIO_UPDATE=off",
          "MINIO_BROWSER=off", "GOMAXPROCS=2", program, "server", "--quiet", "--address", address,
          "--certs-dir", path / "certs", path / "data"},
         path / "log"});
    options_ = {(uses_tls ? "https://" : "http://") + address + "/bucket", "replays", "us-east-1",
                path / "credentials"};
    write_credentials(kSecretAccessKey);
    const bool has_bucket = wait_until([&] { return send_request("PUT", "") == 200; });
    check(has_bucket, "MinIO has not created the bucket: " + *read_file(path / "log"));
  }

  [[nodiscard]] const ObjectStoreOptions& get_options() const { return options_; }
  [[nodiscard]] std::vector<std::string> get_flags() const {
    return {"--replay-bucket-url=" + options_.bucket_url,
            "--replay-credentials-file=" + options_.credentials_file};
  }

  void write_credentials(const std::string& secret, const std::string& further_lines = "") const {
    const std::string content = std::string("[default]\naws_access_key_id = ") + kAccessKeyId +
                                "\r\naws_secret_access_key=" + secret + "\n" + further_lines;
    check(write_private_file(options_.credentials_file, content).is_ok(), "cannot write the file");
  }

  // Returns the HTTP status. `path` is relative to the bucket.
  int send_request(const std::string& method, const std::string& path) {
    return http_
        .call({.method = method,
               .url = options_.bucket_url + path,
               .headers = {"x-amz-content-sha256: UNSIGNED-PAYLOAD"},
               .signer = AwsSigner{"aws:amz:us-east-1:s3", kAccessKeyId, kSecretAccessKey}})
        .status_code;
  }

  void send_signal(int signal_number) { process_->send_signal(signal_number); }

 private:
  std::unique_ptr<TemporaryDirectory> directory_ = *TemporaryDirectory::create();
  PortReservation ports_;
  std::unique_ptr<ChildProcess> process_;
  ObjectStoreOptions options_;
  HttpClient http_;
};

}  // namespace tickwire::test
