#include "runtime/sql/postgres_url.h"

#include <libpq-fe.h>

#include <memory>

#include "common/error.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

Status make_url_error(std::string_view cause) {
  return make_error(StatusCode::kInvalidArgument,
                    "the store's URL {}; special characters in a password must be percent-encoded",
                    cause);
}

bool is_port(const std::string& text) {
  return text.size() <= 5 && text.find_first_not_of("0123456789") == std::string::npos &&
         std::stoi(text) >= 1 && std::stoi(text) <= 65535;
}

}  // namespace

Result<std::vector<PostgresSettings>> parse_postgres_url(const std::string& url) {
  // The message of libpq would quote the password.
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(url.c_str(), nullptr), PQconninfoFree);
  if (!options) {
    return make_url_error("is malformed, or has a parameter that libpq does not know");
  }
  PostgresSettings settings{{"sslmode", "verify-full"},
                            {"gssencmode", "disable"},
                            {"application_name", "tickwire"},
                            {"client_encoding", "UTF8"}};
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val != nullptr && *option->val != '\0') {
      settings[option->keyword] = option->val;
    }
  }
  // An unescaped "@" or "/" moves the rest of a password into a value that error messages quote.
  if ((settings["host"] + settings["dbname"]).find('@') != std::string::npos) {
    return make_url_error(R"(has "@" in a host or in the database name)");
  }
  const std::vector<std::string> hosts = split_text(settings["host"], ',');
  std::vector<PostgresSettings> servers(hosts.size(), settings);
  for (const char* const keyword : {"host", "hostaddr", "port"}) {
    const std::vector<std::string> values = split_text(settings[keyword], ',');
    if (values.size() != 1 && values.size() != hosts.size()) {
      return make_url_error(
          fmt::format("has {} hosts, but {} values of {}", hosts.size(), values.size(), keyword));
    }
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      servers[index][keyword] = values[index % values.size()];
    }
  }
  for (PostgresSettings& server : servers) {
    if (server["port"].empty()) {
      server["port"] = "5432";
    }
    if (server["host"].empty() || !is_port(server["port"])) {
      return make_url_error("has an empty host, or a port that is not from 1 to 65535");
    }
  }
  return servers;
}

std::string describe_postgres_server(const PostgresSettings& settings) {
  const std::string& host = settings.at("host");
  return (host.find(':') == std::string::npos ? host : "[" + host + "]") + ":" +
         settings.at("port");
}

}  // namespace tickwire
