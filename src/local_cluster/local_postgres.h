// PostgreSQL servers as child processes on the loopback interface.
#pragma once

#include "local_cluster/port_reservation.h"
#include "local_cluster/restartable_process.h"
#include "local_cluster/temporary_directory.h"
#include "runtime/http/http_client.h"

namespace tickwire {

struct LocalPostgresOptions {
  std::filesystem::path directory;  // For the logs.
  // One server, or a primary and standbys of which any one confirms a commit.
  std::size_t member_count = 1;
  std::vector<int> cores{};
  // If it names a certificate, the servers present it, and the URL verifies it with `tls.ca_file`.
  TlsClientOptions tls{};
  // Replaces a primary that has not answered for a second, and makes it a standby when it is back.
  bool promotes_automatically = true;
  std::vector<std::string> settings{};  // Further lines of postgresql.conf.
};

// PostgreSQL refuses to run as root, so root runs it as the user "postgres". That user may be
// unable to reach `directory`, so the data is in a temporary directory, and ends with this object.
// Thread-safe.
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
  // Runs one of PostgreSQL's programs, such as pg_dump, as the servers' user.
  Status run_program(std::vector<std::string> arguments) const;
  // The servers' user can write to it.
  [[nodiscard]] const std::filesystem::path& get_data_root() const {
    return data_root_->get_path();
  }

 private:
  explicit LocalPostgres(LocalPostgresOptions options) : options_(std::move(options)) {}

  [[nodiscard]] std::string format_url(std::size_t first_index, std::size_t count) const;
  [[nodiscard]] std::filesystem::path get_data_directory(std::size_t index) const;
  [[nodiscard]] std::string format_primary_setting(std::size_t primary_index) const;
  Status create_primary();
  Status copy_primary(std::size_t index);
  Result<std::uint64_t> detach_standby(std::size_t index) const;
  void supervise_members();

  const LocalPostgresOptions options_;
  std::unique_ptr<TemporaryDirectory> data_root_;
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
