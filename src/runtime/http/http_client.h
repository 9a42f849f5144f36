// Concurrent HTTP requests on one thread, over libcurl.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "common/time.h"
#include "runtime/http/host_resolver.h"
#include "runtime/system/mailbox.h"
#include "tickwire/status.h"

namespace tickwire {

struct TlsClientOptions {
  // The only certificates that verify an https server. Empty means the system's.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

// Signs a request with AWS Signature Version 4.
struct AwsSigner {
  std::string scope;  // A value for CURLOPT_AWS_SIGV4.
  std::string access_key_id;
  std::string secret_access_key;
};

struct HttpCall {
  std::string method = "GET";
  std::string url;
  std::string body;
  std::vector<std::string> headers;
  Duration timeout = 5s;
  std::string content_type = "application/json";
  std::optional<AwsSigner> signer;
};

struct HttpReply {
  Status transport_status;  // kUnavailable if no complete reply arrived.
  bool was_sent = true;     // False only if the server cannot have received the request.
  int status_code = 0;
  std::map<std::string, std::string> headers;  // The names are in lower case.
  std::string body;
};

// Returns `text` with every reserved character percent-encoded.
std::string escape_url_component(std::string_view text);

// Keeps connections alive, uses no proxy and follows no redirect. Each request in flight has a
// connection; above 16 per server, requests wait for one. Thread-safe.
class HttpClient {
 public:
  using Callback = std::function<void(HttpReply)>;

  explicit HttpClient(TlsClientOptions tls = {});
  // Pending tasks run at once, and pending requests fail, before it returns.
  ~HttpClient();

  // `callback` runs exactly once, on the client's thread.
  void submit(HttpCall call, Callback callback);
  HttpReply call(HttpCall call);

 private:
  struct Transfer;

  // Runs `task` on the client's thread, not before `time`.
  void schedule_task(TimePoint time, std::function<void()> task);
  void run_loop();
  void run_due_tasks(TimePoint now);
  void resolve_host(HttpCall call, Callback callback, TimePoint deadline);
  // `resolved_host` is a value for CURLOPT_RESOLVE, or empty.
  void start_transfer(HttpCall call, Callback callback, const std::string& resolved_host);
  void set_tls_options(void* handle) const;
  void finish_transfer(void* handle, int curl_code);

  TlsClientOptions tls_;
  HostResolver resolver_;
  void* multi_handle_ = nullptr;
  Mailbox<std::pair<TimePoint, std::function<void()>>> new_tasks_;
  std::multimap<TimePoint, std::function<void()>> tasks_;
  std::map<void*, std::unique_ptr<Transfer>> transfers_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace tickwire
