#include "runtime/sql/store_connector.h"

#include <fmt/format.h>
#include <poll.h>

#include "common/error.h"
#include "common/text.h"
#include "runtime/system/text_encoding.h"
#include "store/sqlite_connection.h"
#include "store/store_schema.h"
#include "transport/aead.h"

namespace tickwire {
namespace {

constexpr Duration kReconnectDelay = 200ms;

Result<std::string> read_password(const std::string& path) {
  Result<std::string> password = read_file(path);
  if (password.is_ok()) {
    // Removes the last line's end, and blank lines after it. A space may belong to the password.
    const std::size_t end =
        password->find_first_of("\r\n", password->find_last_not_of(kWhitespace) + 1);
    password->resize(std::min(end, password->size()));
  }
  if (!password.is_ok() || password->empty()) {
    return make_error(StatusCode::kUnavailable, "store.password_file: {}",
                      password.is_ok() ? path + " is empty" : password.get_status().get_message());
  }
  return password;
}

}  // namespace

Status initialize_schema(SqlConnection& connection, const StoreOptions& options) {
  return create_store_schema(connection, {options.cluster_name, options.store_id},
                             SystemEntropy().draw_id());
}

Result<SqlConnection*> StoreConnector::connect() {
  if (is_connected() && !has_host_moved()) {
    return connection_.get();
  }
  connection_.reset();
  TICKWIRE_RETURN_IF_ERROR(validate_store_url(options_.url));
  if (read_monotonic_clock() >= retry_time_) {
    const std::optional<std::string> path = find_sqlite_path(options_.url);
    Connection connection = path ? open_sqlite(*path) : find_primary();
    if (connection.is_ok()) {
      connection_ = *std::move(connection);
      return connection_.get();
    }
    last_error_ = {StatusCode::kUnavailable, connection.get_status().get_message()};
    retry_time_ = read_monotonic_clock() + kReconnectDelay;
  }
  return last_error_;
}

StoreConnector::Connection StoreConnector::open_sqlite(const std::string& path) const {
  if (const auto directory = std::filesystem::path(path).parent_path(); !directory.empty()) {
    TICKWIRE_RETURN_IF_ERROR(create_directory_tree(directory));
  }
  auto connection = SqliteConnection::open(path, read_wall_clock);
  TICKWIRE_RETURN_IF_ERROR(connection);
  TICKWIRE_RETURN_IF_ERROR(initialize_schema(**connection, options_));
  return {*std::move(connection)};
}

StoreConnector::Connection StoreConnector::find_primary() {
  std::vector<PostgresSettings> servers = *parse_postgres_url(options_.url);
  std::vector<std::string> errors;
  while (errors.size() < servers.size()) {
    PostgresSettings& settings = servers[attempt_count_ % servers.size()];
    settings["target_session_attrs"] = "read-write";
    if (!options_.password_file.empty()) {
      const Result<std::string> password = read_password(options_.password_file);
      TICKWIRE_RETURN_IF_ERROR(password);
      settings["password"] = *password;
    }
    Connection connection = connect_to_server(settings, attempt_count_++ / servers.size());
    if (connection.is_ok()) {
      return connection;
    }
    errors.push_back(connection.get_status().get_message());
    const std::string& password = settings["password"];
    if (!options_.password_file.empty() &&
        (trim_text(password) != password || password.find('\n') != std::string::npos) &&
        errors.back().find("password authentication failed") != std::string::npos) {
      errors.back() +=
          " (store.password_file has white space around the password, a byte order mark or a "
          "second line)";
    }
  }
  return make_error(StatusCode::kUnavailable, "{}", fmt::join(errors, "; "));
}

StoreConnector::Connection StoreConnector::connect_to_server(PostgresSettings settings,
                                                             std::size_t first_address_index) {
  const bool is_unix_socket = settings["host"].starts_with('/');
  host_ = is_unix_socket || !settings["hostaddr"].empty() ? "" : settings["host"];
  const Result<std::vector<std::string>> addresses =
      host_.empty() ? std::vector{settings["hostaddr"]} : resolve_host(host_);
  TICKWIRE_RETURN_IF_ERROR(addresses);
  std::vector<std::string> errors;
  while (errors.size() < addresses->size()) {
    settings["hostaddr"] = (*addresses)[(first_address_index + errors.size()) % addresses->size()];
    auto connection = PostgresConnection::connect(
        settings, {.requires_synchronous_standby = options_.requires_synchronous_standby,
                   .interrupt_descriptor = interrupt_descriptor_});
    const Status status =
        connection.is_ok() && check_server_ ? check_server_(**connection) : connection.get_status();
    if (status.is_ok()) {
      address_ = settings["hostaddr"];
      return {*std::move(connection)};
    }
    errors.push_back(status.get_message());
  }
  return make_error(StatusCode::kUnavailable, "{}", fmt::join(errors, "; "));
}

// A restored copy of the store has the same id, so only the name tells which server to use.
bool StoreConnector::has_host_moved() {
  if (host_.empty()) {
    return false;
  }
  const Result<std::vector<std::string>> addresses = resolve_host(host_);
  return addresses.is_ok() && std::ranges::count(*addresses, address_) == 0;
}

Result<std::vector<std::string>> StoreConnector::resolve_host(const std::string& host) {
  const TimePoint deadline = read_monotonic_clock() + kPostgresTimeout;
  pollfd interrupt{interrupt_descriptor_, POLLIN, 0};
  do {
    if (auto addresses = resolver_.poll_addresses(host, read_monotonic_clock())) {
      TICKWIRE_RETURN_IF_ERROR(*addresses);
      std::erase_if(**addresses, [](char letter) { return letter == '[' || letter == ']'; });
      return split_text(**addresses, ',');
    }
  } while (poll(&interrupt, 1, 1) <= 0 && read_monotonic_clock() < deadline);
  return make_error(StatusCode::kUnavailable, "cannot resolve the host name {} within {} ms", host,
                    kPostgresTimeout / 1ms);
}

}  // namespace tickwire
