#include "runtime/sql/postgres_connection.h"

#include <endian.h>
#include <libpq-fe.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <numeric>

#include "common/error.h"
#include "common/overloaded.h"

namespace tickwire {
namespace {

constexpr Oid kByteaOid = 17;
constexpr Oid kBigintOid = 20;
constexpr Oid kTextOid = 25;
constexpr int kBinaryFormat = 1;
// The kernel of a paused server still acknowledges a short statement.
constexpr int kMinProgressBytes = 1024;
// The server's idle timeout runs only after a synchronization point. So a pipeline is cut into
// segments that each end with one and leave in one write, or a node that is paused between two
// writes would keep its locks.
constexpr std::size_t kMaxSegmentBytes = 7000;
constexpr std::size_t kParameterOverheadBytes = 10;
constexpr std::size_t kStatementOverheadBytes = 128;

// The server's defaults must not weaken a commit or hide its warning. The timeouts release the
// locks of a node that is paused or cut off.
constexpr const char* kSettingsStatement = R"(
    SELECT current_setting('synchronous_standby_names'),
           set_config('synchronous_commit', 'on', true),
           set_config('client_min_messages', 'warning', true),
           set_config('lock_timeout', '1500ms', true),
           set_config('statement_timeout', '30s', true),
           set_config('idle_in_transaction_session_timeout', '3s', true))";

// No timeout above ends a session whose client vanishes in the middle of a message. Every
// query is written for an index scan, but a plan that is cached for all parameters, or was made for
// an empty table, could read a whole table. With the last setting, which PostgreSQL 14 added, the
// server cancels the statement of a connection that its client has closed.
constexpr const char* kSessionStatements = R"(
    SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 1; SET tcp_user_timeout = 10000;
    SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;
    SET enable_mergejoin = off; SET jit = off;
    SET plan_cache_mode = force_generic_plan; SET max_parallel_workers_per_gather = 0;
    SELECT set_config('client_connection_check_interval', '500ms', false)
    WHERE current_setting('client_connection_check_interval', true) IS NOT NULL)";

std::string get_error_field(const PGresult* result, int field) {
  const char* const value = PQresultErrorField(result, field);
  return value == nullptr ? "" : value;
}

int count_unacknowledged_bytes(int socket) {
  int byte_count = 0;
  ioctl(socket, TIOCOUTQ, &byte_count);
  return byte_count;
}

// Only kUnavailable concerns the whole store. The other codes concern the rows of one request.
StatusCode classify_error(std::string_view state) {
  if (state == "22021" || state == "22P05") {  // Text that the database's encoding lacks.
    return StatusCode::kInvalidArgument;
  }
  // Data exception, constraint violation, program limit, a trigger's exception, corruption.
  for (const std::string_view error_class : {"22", "23", "54", "P0", "XX"}) {
    if (state.starts_with(error_class)) {
      return StatusCode::kDataLoss;
    }
  }
  return StatusCode::kUnavailable;
}

bool is_writable(int socket) {
  pollfd descriptor{socket, POLLOUT, 0};
  return poll(&descriptor, 1, 0) > 0;
}

SqlResult read_rows(PGresult* result) {
  SqlResult rows{std::vector<SqlRow>(PQntuples(result))};
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column) {
      std::string value(PQgetvalue(result, row, column), PQgetlength(result, row, column));
      std::uint64_t number = 0;
      if (PQftype(result, column) == kBigintOid && PQfformat(result, column) == kBinaryFormat &&
          value.size() == sizeof(number)) {
        std::memcpy(&number, value.data(), sizeof(number));
        rows.rows[row].emplace_back(static_cast<std::int64_t>(be64toh(number)));
      } else {
        rows.rows[row].emplace_back(std::move(value));
      }
    }
  }
  return rows;
}

// libpq continues without its default client certificate if that file is absent, but not if it
// cannot tell, as when this user may not enter HOME. A service file may name another certificate.
bool is_default_certificate_unreachable(const PostgresSettings& settings) {
  // NOLINTBEGIN(concurrency-mt-unsafe): a node never changes its environment.
  const char* const home = std::getenv("HOME");
  const bool may_name_certificate = settings.contains("sslcert") || settings.contains("service") ||
                                    std::getenv("PGSSLCERT") != nullptr ||
                                    std::getenv("PGSERVICE") != nullptr;
  // NOLINTEND(concurrency-mt-unsafe)
  return !may_name_certificate && home != nullptr &&
         access(fmt::format("{}/.postgresql", home).c_str(), F_OK) != 0 && errno != ENOENT;
}

}  // namespace

Result<std::unique_ptr<PostgresConnection>> PostgresConnection::connect(
    const PostgresSettings& settings, const PostgresConnectionOptions& options) {
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : settings) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  if (is_default_certificate_unreachable(settings)) {
    keywords.push_back("sslcert");
    values.push_back("/dev/null/absent");
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  std::unique_ptr<PostgresConnection> self(
      new PostgresConnection(describe_postgres_server(settings), options));
  self->connection_ = PQconnectStartParams(keywords.data(), values.data(), 0);
  PQsetNoticeReceiver(
      self->connection_,
      [](void* warning, const PGresult* notice) {
        if (get_error_field(notice, PG_DIAG_SEVERITY_NONLOCALIZED) == "WARNING") {
          *static_cast<std::string*>(warning) = get_error_field(notice, PG_DIAG_MESSAGE_PRIMARY);
        }
      },
      &self->warning_);
  for (auto state = PGRES_POLLING_WRITING; state != PGRES_POLLING_OK;
       state = PQconnectPoll(self->connection_)) {
    if (state == PGRES_POLLING_FAILED || PQstatus(self->connection_) == CONNECTION_BAD) {
      return self->fail(PQerrorMessage(self->connection_));
    }
    TICKWIRE_RETURN_IF_ERROR(
        self->wait_for_socket(state == PGRES_POLLING_WRITING ? POLLOUT : POLLIN));
  }
  PQsetnonblocking(self->connection_, 1);
  TICKWIRE_RETURN_IF_ERROR(self->query_text(kSessionStatements));
  return self;
}

PostgresConnection::~PostgresConnection() { PQfinish(connection_); }

Status PostgresConnection::begin_transaction() {
  is_full_ = false;
  TICKWIRE_RETURN_IF_ERROR(
      send_statement(CommandKind::kBegin, "BEGIN ISOLATION LEVEL READ COMMITTED"));
  return send_statement(CommandKind::kStandbyQuery, kSettingsStatement);
}

Status PostgresConnection::enqueue(const std::string& sql,
                                   std::span<const SqlParameter> parameters) {
  return send_statement(CommandKind::kStatement, sql, parameters);
}

// Clearing synchronous_standby_names releases the commits that wait, without a warning.
Status PostgresConnection::enqueue_commit() {
  TICKWIRE_RETURN_IF_ERROR(reserve_segment_bytes(4 * kStatementOverheadBytes));
  TICKWIRE_RETURN_IF_ERROR(send_statement(CommandKind::kCommit, "COMMIT"));
  return options_.requires_synchronous_standby
             ? send_statement(CommandKind::kStandbyQuery,
                              "SELECT current_setting('synchronous_standby_names')")
             : Status();
}

Status PostgresConnection::send_statement(CommandKind kind, const std::string& sql,
                                          std::span<const SqlParameter> parameters) {
  TICKWIRE_RETURN_IF_ERROR(failure_);
  std::vector<Oid> types;
  std::vector<const char*> values;
  std::vector<int> sizes;
  std::vector<std::uint64_t> numbers;
  numbers.reserve(parameters.size());
  const auto append_value = [&](Oid type, const void* data, std::size_t size) {
    types.push_back(type);
    values.push_back(size == 0 ? "" : static_cast<const char*>(data));
    sizes.push_back(static_cast<int>(size));
  };
  for (const SqlParameter& parameter : parameters) {
    std::visit(
        Overloaded{[&](std::int64_t number) {
                     append_value(kBigintOid, &numbers.emplace_back(htobe64(number)),
                                  sizeof(number));
                   },
                   [&](std::string_view text) { append_value(kTextOid, text.data(), text.size()); },
                   [&](ByteSpan bytes) { append_value(kByteaOid, bytes.data(), bytes.size()); }},
        parameter);
  }
  const std::vector<int> formats(parameters.size(), kBinaryFormat);
  if (PQenterPipelineMode(connection_) != 1) {
    return fail(PQerrorMessage(connection_));
  }
  const auto [entry, is_new] = statement_names_.try_emplace(sql);
  std::string& name = entry->second;
  if (is_new) {
    // A pooler can mix up the statements of its clients, so one name never has two meanings.
    name = fmt::format("tickwire_{:016x}", std::hash<std::string>()(sql));
    const std::size_t byte_count =
        kStatementOverheadBytes + sql.size() + types.size() * sizeof(Oid);
    TICKWIRE_RETURN_IF_ERROR(reserve_segment_bytes(byte_count));
    if (PQsendPrepare(connection_, name.c_str(), sql.c_str(), static_cast<int>(types.size()),
                      types.data()) != 1) {
      return fail(PQerrorMessage(connection_));
    }
    commands_.push_back({CommandKind::kPreparation, sql});
    segment_bytes_ += byte_count;
  }
  const std::size_t byte_count = std::reduce(
      sizes.begin(), sizes.end(), kStatementOverheadBytes + sizes.size() * kParameterOverheadBytes);
  TICKWIRE_RETURN_IF_ERROR(reserve_segment_bytes(byte_count));
  if (PQsendQueryPrepared(connection_, name.c_str(), static_cast<int>(parameters.size()),
                          values.data(), sizes.data(), formats.data(), kBinaryFormat) != 1) {
    return fail(PQerrorMessage(connection_));
  }
  commands_.push_back({kind});
  segment_bytes_ += byte_count;
  return reserve_segment_bytes(0);
}

Status PostgresConnection::reserve_segment_bytes(std::size_t byte_count) {
  if (segment_bytes_ == 0 || segment_bytes_ + byte_count <= kMaxSegmentBytes) {
    return {};
  }
  TICKWIRE_RETURN_IF_ERROR(send_synchronization());
  // A writable socket has room for the next segment.
  int flush_state = 0;
  while ((flush_state = PQflush(connection_)) >= 0 &&
         (flush_state > 0 || !is_writable(PQsocket(connection_)))) {
    TICKWIRE_RETURN_IF_ERROR(receive_input(POLLIN | POLLOUT));
  }
  return flush_state < 0 ? fail(PQerrorMessage(connection_)) : Status();
}

Status PostgresConnection::send_synchronization() {
  TICKWIRE_RETURN_IF_ERROR(failure_);
  commands_.push_back({CommandKind::kSynchronization});
  segment_bytes_ = 0;
  return PQpipelineSync(connection_) == 1 ? Status() : fail(PQerrorMessage(connection_));
}

Result<std::vector<SqlResult>> PostgresConnection::flush() {
  TICKWIRE_RETURN_IF_ERROR(failure_);
  if (segment_bytes_ > 0) {
    TICKWIRE_RETURN_IF_ERROR(send_synchronization());
  }
  warning_.clear();
  std::vector<SqlResult> results;
  Status status;
  for (const Command& command : std::exchange(commands_, {})) {
    const Result<ResultPointer> result = receive_result();
    TICKWIRE_RETURN_IF_ERROR(result);
    if (command.kind == CommandKind::kPreparation &&
        PQresultStatus(result->get()) != PGRES_COMMAND_OK) {
      statement_names_.erase(command.prepared_sql);
    }
    // The errors after the first are its consequences.
    if (status.is_ok()) {
      Result<SqlResult> rows = convert_result(command.kind, result->get());
      TICKWIRE_RETURN_IF_ERROR(failure_);
      status = rows.get_status();
      if (rows.is_ok() &&
          (command.kind == CommandKind::kStatement || command.kind == CommandKind::kCommit)) {
        results.push_back(*std::move(rows));
      }
    }
  }
  if (PQexitPipelineMode(connection_) != 1) {
    return fail(PQerrorMessage(connection_));
  }
  TICKWIRE_RETURN_IF_ERROR(status);
  return results;
}

Result<std::string> PostgresConnection::query_text(const std::string& sql) {
  TICKWIRE_RETURN_IF_ERROR(flush());
  if (PQsendQuery(connection_, sql.c_str()) != 1) {
    return fail(PQerrorMessage(connection_));
  }
  const Result<ResultPointer> result = receive_result();
  TICKWIRE_RETURN_IF_ERROR(result);
  const Result<SqlResult> table = convert_result(CommandKind::kStatement, result->get());
  TICKWIRE_RETURN_IF_ERROR(table);
  return table->rows.empty() ? "" : std::get<std::string>(table->rows.front().at(0));
}

Status PostgresConnection::wait_for_socket(short events) {
  const int socket = PQsocket(connection_);
  std::array<pollfd, 2> descriptors{
      {{socket, events, 0}, {options_.interrupt_descriptor, POLLIN, 0}}};
  while (true) {
    const int byte_count = count_unacknowledged_bytes(socket);
    const int ready_count =
        poll(descriptors.data(), descriptors.size(), static_cast<int>(options_.timeout / 1ms));
    if (ready_count > 0) {
      return descriptors[1].revents == 0 ? Status() : fail("the request was interrupted");
    }
    // On a slow link, an upload can take longer than the timeout to leave the socket's buffer.
    if (ready_count == 0 ? count_unacknowledged_bytes(socket) + kMinProgressBytes > byte_count
                         : errno != EINTR) {
      return fail(
          fmt::format("no answer within {} ms; the server may be down, or may be waiting "
                      "for a synchronous standby",
                      options_.timeout / 1ms));
    }
  }
}

Status PostgresConnection::receive_input(short events) {
  // libpq reads only a part of a large TLS record, and the rest does not make the socket readable.
  const auto* const tls = static_cast<const SSL*>(PQsslStruct(connection_, "OpenSSL"));
  if (tls == nullptr || SSL_pending(tls) == 0) {
    TICKWIRE_RETURN_IF_ERROR(wait_for_socket(events));
  }
  return PQconsumeInput(connection_) == 1 ? Status() : fail(PQerrorMessage(connection_));
}

Result<PostgresConnection::ResultPointer> PostgresConnection::receive_result() {
  ResultPointer result(nullptr, PQclear);
  while (true) {
    const int flush_state = PQflush(connection_);
    if (flush_state < 0 || PQstatus(connection_) == CONNECTION_BAD) {
      return fail(PQerrorMessage(connection_));
    }
    if (PQisBusy(connection_) == 1) {
      TICKWIRE_RETURN_IF_ERROR(receive_input(flush_state == 0 ? POLLIN : POLLIN | POLLOUT));
      continue;
    }
    PGresult* const next = PQgetResult(connection_);
    if (next != nullptr) {
      result.reset(next);
    }
    // No null result follows a synchronization point.
    if (next == nullptr || PQresultStatus(next) == PGRES_PIPELINE_SYNC) {
      return result;
    }
  }
}

Result<SqlResult> PostgresConnection::convert_result(CommandKind kind, PGresult* result) {
  const ExecStatusType status = PQresultStatus(result);
  if (status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK || status == PGRES_PIPELINE_SYNC) {
    // If its wait for a standby is cancelled, a COMMIT succeeds with a warning.
    if (kind == CommandKind::kCommit && !warning_.empty()) {
      return fail("a commit may be unreplicated: " + warning_);
    }
    if (kind == CommandKind::kStandbyQuery && options_.requires_synchronous_standby &&
        PQgetlength(result, 0, 0) == 0) {
      return fail(
          "synchronous_standby_names is empty; configure a synchronous standby, or set "
          "store.require_synchronous_standby to false if the database is replicated by other "
          "means");
    }
    return read_rows(result);
  }
  const std::string state = get_error_field(result, PG_DIAG_SQLSTATE);
  const std::string message = get_error_field(result, PG_DIAG_MESSAGE_PRIMARY);
  // On a deposed primary, commits that never finish keep their locks.
  const bool may_be_deposed = state == "25006" ||  // read_only_sql_transaction
                              state == "55P03";    // lock_not_available
  if (state.empty() || may_be_deposed) {
    // In a pipeline, libpq has already cleared the connection's message of a statement's error.
    return fail(message.empty() ? PQerrorMessage(connection_) : message);
  }
  if (state == "26000" || state == "42P05") {  // An unknown or a duplicate prepared statement.
    return fail(message + "; a connection pooler must support protocol-level prepared statements");
  }
  is_full_ |= state == "53100";               // disk_full
  const bool lacks_table = state == "42P01";  // undefined_table
  return make_error(classify_error(state), "the store at {}: {}{}", server_, message,
                    lacks_table ? "; run `tickwire store init` if this is the right database" : "");
}

Status PostgresConnection::fail(std::string_view cause) {
  failure_ = make_error(StatusCode::kUnavailable, "the store at {}: {}", server_,
                        cause.substr(0, cause.find('\n')));
  return failure_;
}

}  // namespace tickwire
