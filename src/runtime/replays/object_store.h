// A bucket of S3-compatible storage.
#pragma once

#include "journal/file_system.h"
#include "runtime/http/http_client.h"
#include "runtime/replays/object_store_options.h"

namespace tickwire {

// Keys are relative to `key_prefix`. Calls block, and are thread-safe. Each call reads
// `credentials_file`, the only source of credentials. No error quotes that file or a reply's body.
class ObjectStore {
 public:
  // Validates `options` and the credentials file, and sends nothing.
  static Result<std::unique_ptr<ObjectStore>> open(ObjectStoreOptions options);

  // Also returns false if the credentials may not read the object.
  Result<bool> has_object(const std::string& key);
  Status put_object(const std::string& key, ByteSpan content);
  Result<std::string> get_object(const std::string& key);
  // Returns the keys that start with `directory` and "/", without that part.
  Result<std::vector<std::string>> list_keys(const std::string& directory);

  // Makes the current calls and all later ones fail.
  void cancel_calls() { is_cancelled_ = true; }
  [[nodiscard]] std::string get_url(const std::string& key) const;

 private:
  explicit ObjectStore(ObjectStoreOptions options)
      : options_(std::move(options)), http_({.ca_file = options_.ca_file}) {}

  // Fails unless a reply arrives.
  Result<HttpReply> send_request(const char* method, const std::string& url, ByteSpan body = {});
  // Fails unless the reply's status is 200.
  Result<std::string> fetch_body(const char* method, const std::string& url, ByteSpan body = {});

  ObjectStoreOptions options_;
  HttpClient http_;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace tickwire
