#include "runtime/sql/store_options.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/sql/postgres_url.h"

namespace tickwire {

std::optional<std::string> find_sqlite_path(const std::string& url) {
  constexpr std::string_view kScheme = "sqlite:";
  return url.starts_with(kScheme) ? std::optional(url.substr(kScheme.size())) : std::nullopt;
}

Status validate_store_url(const std::string& url) {
  if (url.starts_with("postgresql://") || url.starts_with("postgres://")) {
    return parse_postgres_url(url).get_status();
  }
  // SQLite gives the excluded names databases that end with the connection.
  const std::string path = find_sqlite_path(url).value_or("");
  if (path.empty() || path == ":memory:" || path.starts_with("file:")) {
    return {StatusCode::kInvalidArgument,
            R"(the store's URL must be "postgresql://USER@HOST/DATABASE", or "sqlite:PATH" with )"
            "the path of a file"};
  }
  return {};
}

std::string describe_store_url(const std::string& url) {
  if (!validate_store_url(url).is_ok()) {
    return "an invalid URL";
  }
  if (find_sqlite_path(url)) {
    return url;
  }
  const std::vector<PostgresSettings> servers = *parse_postgres_url(url);
  std::vector<std::string> names(servers.size());
  std::ranges::transform(servers, names.begin(), describe_postgres_server);
  return fmt::format("postgresql://{}/{}", fmt::join(names, ","), servers.front().at("dbname"));
}

}  // namespace tickwire
