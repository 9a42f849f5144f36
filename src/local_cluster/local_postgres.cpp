#include "local_cluster/local_postgres.h"

#include <fmt/format.h>
#include <pwd.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <random>
#include <sstream>

#include "common/error.h"
#include "runtime/sql/postgres_connection.h"

namespace tickwire {
namespace {

constexpr const char* kServerUser = "postgres";
constexpr Duration kProbeInterval = 200ms;
constexpr Duration kFailureTimeout = 1s;
constexpr Duration kProgramTimeout = 120s;

// Debian keeps the programs of each major version outside PATH.
std::string find_program(const std::string& name) {
  std::pair<long, std::string> newest(0, name);
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/usr/lib/postgresql", error)) {
    if (std::filesystem::exists(entry.path() / "bin/postgres", error)) {
      newest = std::max(newest, {std::strtol(entry.path().filename().c_str(), nullptr, 10),
                                 (entry.path() / "bin" / name).string()});
    }
  }
  return newest.second;
}

// Returns field `number` of /proc/PID/stat, counted as in proc(5), or 0.
long read_process_field(const std::string& pid, int number) {
  const Result<std::string> text = read_file("/proc/" + pid + "/stat");
  std::istringstream fields(text.is_ok() ? text->substr(text->rfind(')') + 1) : "");
  std::string field;
  for (int skipped_count = 2; skipped_count < number; ++skipped_count) {
    fields >> field;
  }
  return std::strtol(field.c_str(), nullptr, 10);
}

// Each child of a server is in a process group of its own.
std::vector<pid_t> list_children(pid_t parent) {
  constexpr int kParentField = 4;
  std::vector<pid_t> children;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (std::isdigit(name.front()) != 0 && read_process_field(name, kParentField) == parent) {
      children.push_back(std::stoi(name));
    }
  }
  return children;
}

// A killed server leaves a System V segment, whose id is in the seventh line of its lock file.
void remove_shared_memory(const std::filesystem::path& data_directory, pid_t server_pid) {
  std::ifstream lock_file(data_directory / "postmaster.pid");
  std::string text;
  for (int line_count = 0; line_count < 6; ++line_count) {
    std::getline(lock_file, text);
  }
  shmid_ds segment{};
  if (int id = 0; lock_file >> text >> id && shmctl(id, IPC_STAT, &segment) == 0 &&
                  segment.shm_cpid == server_pid) {
    // The segment disappears once the killed children have exited.
    const TimePoint deadline = read_monotonic_clock() + 10s;
    while (shmctl(id, IPC_RMID, nullptr) == 0 && read_monotonic_clock() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
  }
}

std::string encode_url_value(std::string_view value) {
  std::string text;
  for (const unsigned char letter : value) {
    const bool is_plain =
        std::isalnum(letter) != 0 || letter == '/' || letter == '.' || letter == '-';
    text += is_plain ? std::string(1, static_cast<char>(letter)) : fmt::format("%{:02X}", letter);
  }
  return text;
}

}  // namespace

Result<std::unique_ptr<LocalPostgres>> LocalPostgres::start(const LocalPostgresOptions& options) {
  std::unique_ptr<LocalPostgres> self(new LocalPostgres(options));
  TICKWIRE_RETURN_IF_ERROR(self->create_primary());
  for (std::size_t index = 0; index < options.member_count; ++index) {
    self->members_.emplace_back(ChildProcessOptions{
        self->make_command({"postgres", "-D",
                            self->get_server_path(self->get_data_directory(index)), "-p",
                            std::to_string(self->first_port_ + index)}),
        options.directory / fmt::format("postgres-{}.log", index), options.cores});
    if (index > 0) {
      TICKWIRE_RETURN_IF_ERROR(self->copy_primary(index));
    }
    TICKWIRE_RETURN_IF_ERROR(self->restart_member(index));
  }
  if (options.promotes_automatically && options.member_count > 2) {
    self->supervisor_ = std::thread(&LocalPostgres::supervise_members, self.get());
  }
  return self;
}

LocalPostgres::~LocalPostgres() {
  stop_event_.notify();
  if (supervisor_.joinable()) {
    supervisor_.join();
  }
  for (std::size_t index = 0; index < members_.size(); ++index) {
    signal_member(index, SIGKILL);
  }
}

std::string LocalPostgres::get_url() const { return format_url(0, options_.member_count); }

std::string LocalPostgres::get_member_url(std::size_t index) const { return format_url(index, 1); }

Result<std::size_t> LocalPostgres::find_leader() {
  const std::size_t index = primary_index_;
  TICKWIRE_RETURN_IF_ERROR(query_member(index, "SELECT 1", kFailureTimeout));
  return index;
}

void LocalPostgres::signal_member(std::size_t index, int signal_number) {
  const std::scoped_lock lock(process_mutex_);
  RestartableProcess& server = members_.at(index);
  if (!server.is_running()) {
    return;
  }
  // While it is stopped, the server neither starts a child nor releases the pid of one.
  server.send_signal(SIGSTOP);
  for (const pid_t child : list_children(server.get_pid())) {
    kill(child, signal_number);
  }
  server.send_signal(signal_number);
  if (signal_number == SIGKILL) {
    remove_shared_memory(get_data_directory(index), server.get_pid());
  } else if (signal_number != SIGSTOP) {
    server.send_signal(SIGCONT);
  }
}

Status LocalPostgres::restart_member(std::size_t index) {
  const std::scoped_lock topology_lock(topology_mutex_);
  signal_member(index, SIGKILL);
  if (index == deposed_index_ && index != primary_index_) {
    TICKWIRE_RETURN_IF_ERROR(copy_primary(index));
    deposed_index_ = primary_index_.load();
  }
  {
    const std::scoped_lock lock(process_mutex_);
    TICKWIRE_RETURN_IF_ERROR(members_[index].restart());
  }
  return members_[index].wait_until_ready(fmt::format("postgres-{}", index), [&] {
    return query_member(index, "SELECT 1", kFailureTimeout).is_ok();
  });
}

Status LocalPostgres::promote_standby() {
  const std::scoped_lock lock(topology_mutex_);
  std::vector<std::size_t> standbys;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (index != primary_index_) {
      TICKWIRE_RETURN_IF_ERROR(query_member(index, "SELECT 1", kFailureTimeout));
      standbys.push_back(index);
    }
  }
  if (standbys.empty() || deposed_index_ != primary_index_) {
    return {StatusCode::kFailedPrecondition,
            "a promotion requires that all other PostgreSQL members are standbys"};
  }
  const auto promote_longest_log = [&]() -> Status {
    std::pair<std::uint64_t, std::size_t> longest;
    for (const std::size_t index : standbys) {
      const Result<std::uint64_t> position = detach_standby(index);
      TICKWIRE_RETURN_IF_ERROR(position);
      longest = std::max(longest, {*position, index});
    }
    TICKWIRE_RETURN_IF_ERROR(query_member(longest.second, "SELECT pg_promote()"));
    primary_index_ = longest.second;
    return {};
  };
  Status status = promote_longest_log();
  for (const std::size_t index : standbys) {
    if (index != primary_index_) {
      std::ignore =
          query_member(index, "ALTER SYSTEM SET " + format_primary_setting(primary_index_));
      std::ignore = query_member(index, "SELECT pg_reload_conf()");
    }
  }
  return status;
}

ProcessUsage LocalPostgres::get_usage() const {
  const std::scoped_lock lock(process_mutex_);
  ProcessUsage usage;
  for (const RestartableProcess& server : members_) {
    usage += server.get_usage();
    if (server.is_running()) {
      for (const int field : {16, 17}) {  // The user and the system time of exited children.
        usage.cpu_time += Duration(1s) *
                          read_process_field(std::to_string(server.get_pid()), field) /
                          sysconf(_SC_CLK_TCK);
      }
    }
  }
  return usage;
}

Result<std::string> LocalPostgres::query_member(std::size_t index, const std::string& sql,
                                                Duration timeout) const {
  const auto connection = PostgresConnection::connect(
      parse_postgres_url(get_member_url(index))->front(), {.timeout = timeout});
  TICKWIRE_RETURN_IF_ERROR(connection);
  return (*connection)->query_text(sql);
}

std::vector<std::string> LocalPostgres::make_command(std::vector<std::string> arguments) const {
  arguments.front() = find_program(arguments.front());
  // A change of the user clears the parent-death signal.
  if (server_user_) {
    arguments.insert(arguments.begin(),
                     {"sh", "-c", R"(exec "$@" 9<"$0")", get_data_root(), "setpriv", "--reuid",
                      kServerUser, "--regid", kServerUser, "--clear-groups", "--pdeathsig", "KILL",
                      "--", "env", "--chdir=/"});
  } else if (geteuid() == 0) {
    arguments.insert(arguments.begin(), {"unshare", fmt::format("--map-user={}", kServerUser),
                                         "setpriv", "--pdeathsig", "KILL", "--"});
  }
  return arguments;
}

// The user may lack access to the parents of the data root, so `make_command` opens it beforehand.
std::filesystem::path LocalPostgres::get_server_path(const std::filesystem::path& path) const {
  return server_user_ ? "/proc/self/fd/9" / path.filename() : path;
}

Status LocalPostgres::create_data_root() {
  TICKWIRE_RETURN_IF_ERROR(create_directory_tree(options_.directory));
  if (mkdir(get_data_root().c_str(), S_IRWXU) != 0) {
    return make_system_error("cannot create " + get_data_root().string());
  }
  if (geteuid() != 0) {
    return {};
  }
  passwd entry{};
  passwd* user = nullptr;
  std::array<char, 4096> buffer{};
  getpwnam_r(kServerUser, &entry, buffer.data(), buffer.size(), &user);
  if (user == nullptr) {
    return make_error(StatusCode::kFailedPrecondition,
                      R"(the user "{}" does not exist; install the package postgresql)",
                      kServerUser);
  }
  if (chown(get_data_root().c_str(), user->pw_uid, user->pw_gid) == 0) {
    server_user_.emplace(user->pw_uid, user->pw_gid);
  } else if (errno != EINVAL) {  // That is the error for a user without a mapping.
    return make_system_error("cannot change the owner of " + get_data_root().string());
  }
  return {};
}

Status LocalPostgres::write_server_file(const std::filesystem::path& path,
                                        const Result<std::string>& content) const {
  TICKWIRE_RETURN_IF_ERROR(content);
  TICKWIRE_RETURN_IF_ERROR(write_private_file(path, *content));
  return !server_user_ || chown(path.c_str(), server_user_->first, server_user_->second) == 0
             ? Status()
             : make_system_error("cannot change the owner of " + path.string());
}

Status LocalPostgres::run_program(std::vector<std::string> arguments) const {
  const std::string name = arguments.front();
  const std::filesystem::path log_file = options_.directory / (name + ".log");
  const auto process =
      ChildProcess::start({make_command(std::move(arguments)), log_file, options_.cores});
  TICKWIRE_RETURN_IF_ERROR(process);
  if ((*process)->wait_for_exit(kProgramTimeout) == 0) {
    return {};
  }
  const Result<std::string> log = read_file(log_file);
  return make_error(StatusCode::kUnavailable, "{} of the package postgresql failed:\n{}", name,
                    log.is_ok() ? *log : "");
}

std::string LocalPostgres::format_url(std::size_t first_index, std::size_t count) const {
  std::vector<std::string> hosts;
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    hosts.push_back(fmt::format("127.0.0.1:{}", first_port_ + index));
  }
  return fmt::format("postgresql://tickwire:{}@{}/postgres?{}", password_, fmt::join(hosts, ","),
                     options_.tls.certificate_file.empty()
                         ? "sslmode=disable"
                         : "sslrootcert=" + encode_url_value(options_.tls.ca_file));
}

std::filesystem::path LocalPostgres::get_data_directory(std::size_t index) const {
  return get_data_root() / fmt::format("postgres-{}", index);
}

std::string LocalPostgres::format_primary_setting(std::size_t primary_index) const {
  return fmt::format("primary_conninfo = 'host=127.0.0.1 port={} user=tickwire password={}'\n",
                     first_port_ + primary_index, password_);
}

Status LocalPostgres::create_primary() {
  const Result<std::uint16_t> first_port = ports_.reserve_ports(options_.member_count);
  TICKWIRE_RETURN_IF_ERROR(first_port);
  first_port_ = *first_port;
  TICKWIRE_RETURN_IF_ERROR(create_data_root());
  std::random_device random;
  password_ = fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
  const std::filesystem::path directory = get_data_directory(0);
  TICKWIRE_RETURN_IF_ERROR(write_server_file(get_data_root() / "password", password_));
  TICKWIRE_RETURN_IF_ERROR(
      run_program({"initdb", "--pgdata", get_server_path(directory), "--username=tickwire",
                   "--pwfile", get_server_path(get_data_root() / "password"),
                   "--auth=scram-sha-256", "--encoding=UTF8", "--no-locale", "--no-sync"}));
  // A killed server would leave files in /dev/shm with the default dynamic_shared_memory_type.
  std::vector<std::string> settings{"listen_addresses = '127.0.0.1'",
                                    "unix_socket_directories = ''",
                                    "max_connections = 1000",
                                    "wal_keep_size = 256MB",
                                    "dynamic_shared_memory_type = mmap",
                                    "wal_retrieve_retry_interval = 100ms"};
  if (options_.member_count > 1) {
    settings.emplace_back("synchronous_standby_names = 'ANY 1 (*)'");
  }
  if (!options_.tls.certificate_file.empty()) {
    settings.emplace_back("ssl = on");
    TICKWIRE_RETURN_IF_ERROR(
        write_server_file(directory / "server.crt", read_file(options_.tls.certificate_file)));
    TICKWIRE_RETURN_IF_ERROR(
        write_server_file(directory / "server.key", read_file(options_.tls.key_file)));
  }
  settings.insert(settings.end(), options_.settings.begin(), options_.settings.end());
  return write_server_file(directory / "postgresql.conf",
                           fmt::format("{}\n", fmt::join(settings, "\n")));
}

Status LocalPostgres::copy_primary(std::size_t index) {
  const std::filesystem::path directory = get_data_directory(index);
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  TICKWIRE_RETURN_IF_ERROR(
      run_program({"pg_basebackup", "--pgdata", get_server_path(directory), "--dbname",
                   get_member_url(primary_index_), "--checkpoint=fast", "--no-sync"}));
  TICKWIRE_RETURN_IF_ERROR(write_server_file(directory / "standby.signal", std::string()));
  return write_server_file(directory / "postgresql.auto.conf",
                           format_primary_setting(primary_index_));
}

// Returns the end of the standby's log, once it can confirm no further commit of the old primary.
Result<std::uint64_t> LocalPostgres::detach_standby(std::size_t index) const {
  TICKWIRE_RETURN_IF_ERROR(query_member(index, "ALTER SYSTEM SET primary_conninfo = ''"));
  const Result<std::string> position = query_member(index, R"(
      SELECT pg_reload_conf();
      DO 'BEGIN
            WHILE EXISTS (SELECT FROM pg_stat_wal_receiver) LOOP PERFORM pg_sleep(0.01); END LOOP;
          END';
      SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')");
  TICKWIRE_RETURN_IF_ERROR(position);
  return std::uint64_t{std::stoull(*position)};
}

void LocalPostgres::supervise_members() {
  std::unique_ptr<PostgresConnection> connection;
  TimePoint answer_time = read_monotonic_clock();
  while (!stop_event_.wait_until(read_monotonic_clock() + kProbeInterval)) {
    if (!connection || connection->is_broken()) {
      auto attempt =
          PostgresConnection::connect(parse_postgres_url(get_member_url(primary_index_))->front(),
                                      {.timeout = kFailureTimeout});
      connection = attempt.is_ok() ? *std::move(attempt) : nullptr;
    }
    if (connection && connection->query_text("SELECT 1").is_ok()) {
      const std::size_t deposed_index = deposed_index_;
      if (deposed_index != primary_index_ &&
          query_member(deposed_index, "SELECT 1", kProbeInterval).is_ok()) {
        std::ignore = restart_member(deposed_index);
      }
      answer_time = read_monotonic_clock();
    } else if (read_monotonic_clock() > answer_time + kFailureTimeout &&
               promote_standby().is_ok()) {
      answer_time = read_monotonic_clock();
    }
  }
}

}  // namespace tickwire
