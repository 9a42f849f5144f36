#include "runtime/replays/object_store.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <future>

#include "common/byte_stream.h"
#include "common/error.h"
#include "common/text.h"
#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"
#include "tickwire/address.h"

namespace tickwire {
namespace {

constexpr Duration kRequestTimeout = 30s;
constexpr Duration kCancellationPollInterval = 50ms;
constexpr std::size_t kMaxErrorCodeBytes = 64;

struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
};

bool has_quotes_or_comment(std::string_view value) {
  return (value.size() > 1 && (value.front() == '"' || value.front() == '\'') &&
          value.back() == value.front()) ||
         std::ranges::any_of(std::array{" #", " ;"}, [&](const char* marker) {
           return value.find(marker) != std::string_view::npos;
         });
}

// Reads one profile in the format of AWS's shared credentials file.
Result<Credentials> read_credentials(const std::string& path) {
  const auto make_file_error = [&](std::string_view cause) {
    return make_error(StatusCode::kInvalidArgument, "replay.credentials_file ({}) {}", path, cause);
  };
  const Result<std::string> content = read_file(path);
  if (!content.is_ok()) {
    return make_file_error("is unreadable: " + content.get_status().get_message());
  }
  Credentials credentials;
  const std::map<std::string_view, std::string*> fields{
      {"aws_access_key_id", &credentials.access_key_id},
      {"aws_secret_access_key", &credentials.secret_access_key},
      {"aws_session_token", &credentials.session_token}};
  for (const std::string_view line : split_text(*content, '\n')) {
    const std::size_t separator = line.find('=');
    const auto field = fields.find(trim_text(line.substr(0, separator)));
    if (separator == std::string_view::npos || field == fields.end()) {
      continue;
    }
    if (!field->second->empty()) {
      return make_file_error(fmt::format("must have one profile, but repeats {}", field->first));
    }
    *field->second = trim_text(line.substr(separator + 1));
    if (!std::ranges::all_of(*field->second, [](unsigned char c) { return std::isprint(c); })) {
      return make_file_error(fmt::format("has a non-printable character in {}", field->first));
    }
    if (has_quotes_or_comment(*field->second)) {
      return make_file_error(
          fmt::format("has quotes or a comment in the value of {}", field->first));
    }
  }
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_file_error(
        "must have the lines aws_access_key_id = ... and "
        "aws_secret_access_key = ...");
  }
  return credentials;
}

bool is_loopback_url(std::string_view url) {
  url.remove_prefix(url.find("//") + 2);
  const std::string authority(url.substr(0, url.find('/')));
  const bool has_port = authority.find(':') != std::string::npos && !authority.ends_with(']');
  const Result<Address> address = parse_address(has_port ? authority : authority + ":80");
  return address.is_ok() && address->is_loopback();
}

// The errors do not quote `bucket_url`, which may have a password or a presigned query.
Status validate_options(const ObjectStoreOptions& options) {
  const std::string& url = options.bucket_url;
  const bool is_plaintext = url.starts_with("http://");
  if ((!is_plaintext && !url.starts_with("https://")) ||
      url.find_first_of("@?# ") != std::string::npos || std::ranges::count(url, '/') > 3) {
    return {StatusCode::kInvalidArgument,
            "replay.bucket_url must be https://BUCKET.HOST or https://HOST/BUCKET, without "
            "credentials, a query or a further path"};
  }
  if (is_plaintext && !options.allows_plaintext && !is_loopback_url(url)) {
    return {StatusCode::kInvalidArgument,
            "replay.bucket_url is not a loopback address, so it requires https:// or "
            "replay.allow_plaintext"};
  }
  if (std::ranges::any_of(split_text(options.key_prefix, '/'), [](const std::string& component) {
        return component.find_first_not_of('.') == std::string::npos ||
               escape_url_component(component) != component;
      })) {
    return make_error(StatusCode::kInvalidArgument,
                      R"(replay.key_prefix ({}) must be names from A-Z, a-z, 0-9 and "-_.~", )"
                      R"(separated by "/")",
                      quote_text(options.key_prefix));
  }
  if (options.credentials_file.empty()) {
    return {StatusCode::kInvalidArgument, "replay.bucket_url requires replay.credentials_file"};
  }
  return read_credentials(options.credentials_file).get_status();
}

// Returns the text of each element `name`, with its entities undecoded.
std::vector<std::string_view> find_xml_elements(std::string_view xml, std::string_view name) {
  const std::string start_tag = fmt::format("<{}>", name);
  std::vector<std::string_view> texts;
  for (std::size_t offset = 0; (offset = xml.find(start_tag)) != std::string_view::npos;) {
    xml.remove_prefix(offset + start_tag.size());
    texts.push_back(xml.substr(0, xml.find('<')));
  }
  return texts;
}

// The other elements of an error can echo the access key id and the session token.
std::string_view find_error_code(std::string_view xml) {
  const std::vector<std::string_view> codes = find_xml_elements(xml, "Code");
  const bool is_valid = !codes.empty() && codes[0].size() <= kMaxErrorCodeBytes &&
                        std::ranges::all_of(codes[0], [](unsigned char c) { return isalnum(c); });
  return is_valid ? codes[0] : "without an S3 error code";
}

std::string format_sha256(ByteSpan bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(to_unsigned(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> ObjectStore::open(ObjectStoreOptions options) {
  options.bucket_url.erase(options.bucket_url.find_last_not_of('/') + 1);
  TICKWIRE_RETURN_IF_ERROR(validate_options(options));
  return std::unique_ptr<ObjectStore>(new ObjectStore(std::move(options)));
}

std::string ObjectStore::get_url(const std::string& key) const {
  std::string url = options_.bucket_url + "/" + options_.key_prefix;
  for (const std::string& component : split_text(key, '/')) {
    url.append("/").append(escape_url_component(component));
  }
  return url;
}

Result<HttpReply> ObjectStore::send_request(const char* method, const std::string& url,
                                            ByteSpan body) {
  const Result<Credentials> credentials = read_credentials(options_.credentials_file);
  TICKWIRE_RETURN_IF_ERROR(credentials);
  HttpCall call{.method = method,
                .url = url,
                .body = std::string(to_string_view(body)),
                .headers = {"x-amz-content-sha256: " + format_sha256(body)},
                .timeout = kRequestTimeout,
                .content_type = "application/octet-stream",
                .signer = AwsSigner{fmt::format("aws:amz:{}:s3", options_.region),
                                    credentials->access_key_id, credentials->secret_access_key}};
  if (!credentials->session_token.empty()) {
    call.headers.push_back("x-amz-security-token: " + credentials->session_token);
  }
  const auto promise = std::make_shared<std::promise<HttpReply>>();
  std::future<HttpReply> future = promise->get_future();
  if (!is_cancelled_) {
    http_.submit(std::move(call),
                 [promise](HttpReply reply) { promise->set_value(std::move(reply)); });
  }
  while (!is_cancelled_) {
    if (future.wait_for(kCancellationPollInterval) == std::future_status::ready) {
      HttpReply reply = future.get();
      TICKWIRE_RETURN_IF_ERROR(reply.transport_status);
      return reply;
    }
  }
  return make_error(StatusCode::kUnavailable, "{} {} was cancelled", method, url);
}

Result<std::string> ObjectStore::fetch_body(const char* method, const std::string& url,
                                            ByteSpan body) {
  Result<HttpReply> reply = send_request(method, url, body);
  TICKWIRE_RETURN_IF_ERROR(reply);
  if (reply->status_code != 200) {
    return make_error(StatusCode::kUnavailable, "{} {} failed: HTTP status {}, {}", method, url,
                      reply->status_code, find_error_code(reply->body));
  }
  return std::move(reply->body);
}

Result<bool> ObjectStore::has_object(const std::string& key) {
  const Result<HttpReply> reply = send_request("HEAD", get_url(key));
  TICKWIRE_RETURN_IF_ERROR(reply);
  return reply->status_code == 200;
}

Status ObjectStore::put_object(const std::string& key, ByteSpan content) {
  return fetch_body("PUT", get_url(key), content).get_status();
}

Result<std::string> ObjectStore::get_object(const std::string& key) {
  return fetch_body("GET", get_url(key));
}

Result<std::vector<std::string>> ObjectStore::list_keys(const std::string& directory) {
  const std::string prefix = fmt::format("{}/{}/", options_.key_prefix, directory);
  std::vector<std::string> keys;
  for (std::string start_after;;) {
    // libcurl 7.88 signs the query as it is, so its parameters must be sorted and escaped.
    const std::string url = fmt::format(
        "{}/?list-type=2&prefix={}{}{}", options_.bucket_url, escape_url_component(prefix),
        start_after.empty() ? "" : "&start-after=", escape_url_component(start_after));
    const Result<std::string> page = fetch_body("GET", url);
    TICKWIRE_RETURN_IF_ERROR(page);
    const std::vector<std::string_view> page_keys = find_xml_elements(*page, "Key");
    for (const std::string_view key : page_keys) {
      if (key.starts_with(prefix)) {
        keys.emplace_back(key.substr(prefix.size()));
      }
    }
    const std::vector<std::string_view> flags = find_xml_elements(*page, "IsTruncated");
    if (!flags.empty() && flags[0] == "false") {
      return keys;
    }
    if (flags.empty() || page_keys.empty() || page_keys.back() <= start_after) {
      return make_error(StatusCode::kUnavailable, "the reply to GET {} is not a sorted S3 listing",
                        url);
    }
    start_after = page_keys.back();
  }
}

}  // namespace tickwire
