#include "runtime/http/http_client.h"

#include <curl/curl.h>

#include <algorithm>
#include <future>

#include "common/error.h"
#include "runtime/system/password_redaction.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxReplyBytes = 64 << 20;
constexpr long kMaxPooledConnectionCount = 16;
constexpr Duration kLookupPollInterval = 2ms;

using StringList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

// Returns "" for a malformed `url`, which the transfer then reports.
std::string get_url_part(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* text = nullptr;
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK ||
      curl_url_get(parsed.get(), part, &text, CURLU_DEFAULT_PORT) != CURLUE_OK) {
    return {};
  }
  return std::unique_ptr<char, decltype(&curl_free)>(text, curl_free).get();
}

bool is_host_name(const std::string& host) {
  return !host.starts_with('[') && host.find_first_not_of("0123456789.") != std::string::npos;
}

Status make_call_error(const HttpCall& call, std::string_view cause) {
  return make_error(StatusCode::kUnavailable, "{} {} failed: {}", call.method,
                    redact_value(call.url), cause);
}

// Returns what libcurl's message for `curl_code` omits, or "".
std::string format_error_hint(int curl_code, const HttpCall& call, const TlsClientOptions& tls) {
  if (curl_code == CURLE_GOT_NOTHING && call.url.starts_with("http://")) {
    return "; if the server uses TLS, the URL must start with https://";
  }
  if (curl_code == CURLE_PEER_FAILED_VERIFICATION) {
    return tls.ca_file.empty() ? "; no CA file is set, so the system's authorities were used"
                               : "; the CA file is " + tls.ca_file;
  }
  return {};
}

std::size_t append_to_body(char* data, std::size_t /*item_size*/, std::size_t size, void* body) {
  auto& text = *static_cast<std::string*>(body);
  text.append(data, size);
  return text.size() <= kMaxReplyBytes ? size : 0;
}

std::map<std::string, std::string> read_headers(CURL* handle) {
  std::map<std::string, std::string> headers;
  for (curl_header* header = nullptr;
       (header = curl_easy_nextheader(handle, CURLH_HEADER, -1, header)) != nullptr;) {
    std::string name = header->name;
    std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
    headers[name] = header->value;
  }
  return headers;
}

void set_path_option(CURL* handle, CURLoption option, const std::string& path) {
  if (!path.empty()) {
    curl_easy_setopt(handle, option, path.c_str());
  }
}

long to_whole_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

}  // namespace

std::string escape_url_component(std::string_view text) {
  if (text.empty()) {
    return {};
  }
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

struct HttpClient::Transfer {
  HttpCall call;
  Callback callback;
  HttpReply reply;
  std::array<char, CURL_ERROR_SIZE> error_text{};
  StringList headers{nullptr, curl_slist_free_all};
  StringList resolved_hosts{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{curl_easy_init(), curl_easy_cleanup};
};

HttpClient::HttpClient(TlsClientOptions tls) : tls_(std::move(tls)) {
  static const CURLcode initialization_code = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_handle_ = curl_multi_init();
  check(initialization_code == CURLE_OK && multi_handle_ != nullptr, "cannot initialize libcurl");
  curl_multi_setopt(multi_handle_, CURLMOPT_MAX_HOST_CONNECTIONS, kMaxPooledConnectionCount);
  curl_multi_setopt(multi_handle_, CURLMOPT_MAXCONNECTS, 256L);
  thread_ = std::thread([this] { run_loop(); });
}

HttpClient::~HttpClient() {
  is_stopping_ = true;
  curl_multi_wakeup(multi_handle_);
  thread_.join();
  curl_multi_cleanup(multi_handle_);
}

void HttpClient::submit(HttpCall call, Callback callback) {
  schedule_task(TimePoint(),
                [this, call = std::move(call), callback = std::move(callback)]() mutable {
                  const TimePoint deadline = read_monotonic_clock() + call.timeout;
                  resolve_host(std::move(call), std::move(callback), deadline);
                });
}

HttpReply HttpClient::call(HttpCall call) {
  const auto promise = std::make_shared<std::promise<HttpReply>>();
  std::future<HttpReply> future = promise->get_future();
  submit(std::move(call), [promise](HttpReply reply) { promise->set_value(std::move(reply)); });
  return future.get();
}

void HttpClient::schedule_task(TimePoint time, std::function<void()> task) {
  new_tasks_.push({time, std::move(task)});
  curl_multi_wakeup(multi_handle_);
}

void HttpClient::run_loop() {
  set_thread_name("http-client");
  while (!is_stopping_) {
    run_due_tasks(read_monotonic_clock());
    int count = 0;
    curl_multi_perform(multi_handle_, &count);
    while (const CURLMsg* const message = curl_multi_info_read(multi_handle_, &count)) {
      finish_transfer(message->easy_handle, message->data.result);
    }
    const Duration timeout = tasks_.empty() ? 1h : tasks_.begin()->first - read_monotonic_clock();
    curl_multi_poll(multi_handle_, nullptr, 0,
                    static_cast<int>(std::max(0L, to_whole_milliseconds(timeout))), nullptr);
  }
  for (run_due_tasks(kNever); !transfers_.empty(); run_due_tasks(kNever)) {
    finish_transfer(transfers_.begin()->first, CURLE_ABORTED_BY_CALLBACK);
  }
}

// Also runs the due tasks that these tasks schedule.
void HttpClient::run_due_tasks(TimePoint now) {
  while (true) {
    for (auto& task : new_tasks_.take_all()) {
      tasks_.insert(std::move(task));
    }
    if (tasks_.empty() || tasks_.begin()->first > now) {
      return;
    }
    tasks_.extract(tasks_.begin()).mapped()();
  }
}

// libcurl would join its own resolver thread when a request times out, and so block all others.
void HttpClient::resolve_host(HttpCall call, Callback callback, TimePoint deadline) {
  const std::string host = get_url_part(call.url, CURLUPART_HOST);
  if (!is_host_name(host)) {
    start_transfer(std::move(call), std::move(callback), "");
    return;
  }
  const TimePoint now = read_monotonic_clock();
  const std::optional<HostResolver::Addresses> addresses = resolver_.poll_addresses(host, now);
  if (addresses && addresses->is_ok()) {
    const std::string port = get_url_part(call.url, CURLUPART_PORT);
    call.timeout = std::max<Duration>(deadline - now, 1ms);
    start_transfer(std::move(call), std::move(callback),
                   fmt::format("{}:{}:{}", host, port, **addresses));
  } else if (addresses || now >= deadline || is_stopping_) {
    const std::string cause = addresses ? addresses->get_status().get_message()
                                        : "DNS did not answer for the host name " + host;
    callback({.transport_status = make_call_error(call, cause), .was_sent = false});
  } else {
    schedule_task(now + kLookupPollInterval, [=, this] { resolve_host(call, callback, deadline); });
  }
}

void HttpClient::start_transfer(HttpCall call, Callback callback,
                                const std::string& resolved_host) {
  auto transfer = std::make_unique<Transfer>(Transfer{std::move(call), std::move(callback)});
  CURL* const handle = transfer->handle.get();
  HttpCall& request = transfer->call;
  if (request.signer) {
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, request.signer->scope.c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, request.signer->access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, request.signer->secret_access_key.c_str());
  }
  if (request.method == "HEAD") {
    curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  } else if (request.method != "GET") {
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
    request.headers.push_back("Content-Type: " + request.content_type);
    // libcurl 7.88 would sign this header, although it does not send it.
    if (!request.signer) {
      request.headers.emplace_back("Expect:");
    }
  }
  for (const std::string& header : request.headers) {
    transfer->headers.reset(curl_slist_append(transfer->headers.release(), header.c_str()));
  }
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, transfer->headers.get());
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, to_whole_milliseconds(request.timeout));
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer->error_text.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_to_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer->reply.body);
  if (!resolved_host.empty()) {
    transfer->resolved_hosts.reset(curl_slist_append(nullptr, resolved_host.c_str()));
    curl_easy_setopt(handle, CURLOPT_RESOLVE, transfer->resolved_hosts.get());
  }
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set_tls_options(handle);
  transfers_[handle] = std::move(transfer);
  curl_multi_add_handle(multi_handle_, handle);
}

void HttpClient::set_tls_options(void* handle) const {
  if (!tls_.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, tls_.ca_file.c_str());
    // libcurl otherwise trusts the system's directory too, and keeps the file's content for a day.
    curl_easy_setopt(handle, CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);
  }
  set_path_option(handle, CURLOPT_SSLCERT, tls_.certificate_file);
  set_path_option(handle, CURLOPT_SSLKEY, tls_.key_file);
}

void HttpClient::finish_transfer(void* handle, int curl_code) {
  const std::unique_ptr<Transfer> transfer = std::move(transfers_.extract(handle).mapped());
  HttpReply& reply = transfer->reply;
  if (curl_code == CURLE_OK) {
    long status_code = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status_code);
    reply.status_code = static_cast<int>(status_code);
    reply.headers = read_headers(handle);
  } else {
    long sent_bytes = 0;
    curl_easy_getinfo(handle, CURLINFO_REQUEST_SIZE, &sent_bytes);
    reply.was_sent = curl_code != CURLE_COULDNT_CONNECT || sent_bytes > 0;
    const char* const cause = transfer->error_text[0] != 0
                                  ? transfer->error_text.data()
                                  : curl_easy_strerror(static_cast<CURLcode>(curl_code));
    reply.transport_status =
        make_call_error(transfer->call, cause + format_error_hint(curl_code, transfer->call, tls_));
  }
  curl_multi_remove_handle(multi_handle_, handle);
  transfer->callback(std::move(reply));
}

}  // namespace tickwire
