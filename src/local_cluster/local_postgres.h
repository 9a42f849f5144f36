// PostgreSQL servers as child processes on the loopback interface.
#pragma once

#include "local_cluster/port_reservation.h"
#include "local_cluster/restartable_process.h"
#include "runtime/http/http_client.h"

namespace tickwire {

struct LocalPostgresOptions {
  std::filesystem::path directory;  // Gets the logs, and the data in "postgres".
  // One server, or a primary and standbys of which any one confirms a commit.
  std::size_t member_count = 1;
  std::vector<int> cores{};
  // If it names a certificate, the servers present it, and the URL verifies it with `tls.ca_file`.
  TlsClientOptions tls{};
  // Replaces a primary that has not answered for a second, and makes it a standby when it is back.
  bool promotes_automatically = true;
  std::vector<std::string> settings{};  // Further lines of postgresql.conf.
};

// PostgreSQL refuses to run as root, so root runs it as the user "postgres", or with another uid
// in a nested user namespace if its own namespace does not map that user. Thread-safe.
class LocalPostgres {
 public:
  // Returns when every member accepts connections. The database is empty.
  static Result<std::unique_ptr<LocalPostgres>> start(const LocalPostgresOptions& options);
  ~LocalPostgres();

  // Both contain the password. The first lists all members.
  [[nodiscard]] std::string get_url() const;
  [[nodiscard]] std::string get_member_url(std::size_t index) const;
  // Returns the index of the primary, if it answers.
  Result<std::size_t> find_leader();
  // Signals all processes of the server.
  void signal_member(std::size_t index, int signal_number);
  // Kills the server if it runs, and starts it. A deposed primary becomes a standby.
  Status restart_member(std::size_t index);
  // Promotes the standby with the longest log. Every standby must answer, because a commit may be
  // on any one of them. The old primary keeps running, without standbys.
  Status promote_standby();
  [[nodiscard]] ProcessUsage get_usage() const;
  // See PostgresConnection::query_text.
  [[nodiscard]] Result<std::string> query_member(std::size_t index, const std::string& sql,
                                                 Duration timeout = 10s) const;

 private:
  explicit LocalPostgres(LocalPostgresOptions options) : options_(std::move(options)) {}

  [[nodiscard]] std::vector<std::string> make_command(std::vector<std::string> arguments) const;
  Status run_program(std::vector<std::string> arguments) const;
  Status create_data_root();
  Status write_server_file(const std::filesystem::path& path,
                           const Result<std::string>& content) const;
  [[nodiscard]] std::filesystem::path get_data_root() const {
    return options_.directory / "postgres";
  }
  // Returns the path by which the server's user reaches the file `path` of the data root.
  [[nodiscard]] std::filesystem::path get_server_path(const std::filesystem::path& path) const;
  [[nodiscard]] std::string format_url(std::size_t first_index, std::size_t count) const;
  [[nodiscard]] std::filesystem::path get_data_directory(std::size_t index) const;
  [[nodiscard]] std::string format_primary_setting(std::size_t primary_index) const;
  Status create_primary();
  Status copy_primary(std::size_t index);
  Result<std::uint64_t> detach_standby(std::size_t index) const;
  void supervise_members();

  const LocalPostgresOptions options_;
  std::optional<std::pair<uid_t, gid_t>> server_user_;  // Set if root changes to that user.
  PortReservation ports_;
  std::uint16_t first_port_ = 0;
  std::string password_;
  // Held for a whole promotion or restart, and taken before `process_mutex_`.
  std::mutex topology_mutex_;
  mutable std::mutex process_mutex_;
  std::vector<RestartableProcess> members_;
  std::atomic<std::size_t> primary_index_ = 0;
  std::atomic<std::size_t> deposed_index_ = 0;  // Equals `primary_index_` if there is none.
  WakeupEvent stop_event_;
  std::thread supervisor_;
};

}  // namespace tickwire
