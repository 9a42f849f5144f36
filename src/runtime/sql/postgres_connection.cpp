#include "runtime/sql/postgres_connection.h"

#include <endian.h>
#include <libpq-fe.h>
#include <poll.h>
#include <sys/ioctl.h>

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
// The server's idle timeout does not run between the statements of a pipeline. So those must leave
// in one write, or a node that is paused between two writes would keep its locks.
constexpr std::size_t kMaxPipelinedBytes = 7000;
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
// an empty table, could read a whole table.
constexpr const char* kSessionStatements = R"(
    SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 1; SET tcp_user_timeout = 10000;
    SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;
    SET enable_mergejoin = off; SET jit = off;
    SET plan_cache_mode = force_generic_plan; SET max_parallel_workers_per_gather = 0)";

std::string get_error_field(const PGresult* result, int field) {
  const char* const value = PQresultErrorField(result, field);
  return value == nullptr ? "" : value;
}

int count_unacknowledged_bytes(int socket) {
  int byte_count = 0;
  ioctl(socket, TIOCOUTQ, &byte_count);
  return byte_count;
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

}  // namespace

Result<std::unique_ptr<PostgresConnection>> PostgresConnection::connect(
    const PostgresSettings& settings, const PostgresConnectionOptions& options) {
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : settings) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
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
  TICKWIRE_RETURN_IF_ERROR(enqueue("BEGIN ISOLATION LEVEL READ COMMITTED", {}));
  TICKWIRE_RETURN_IF_ERROR(enqueue(kSettingsStatement, {}));
  settings_index_ = pipelined_count_ - 1;
  return {};
}

Result<SqlResult> PostgresConnection::execute(const std::string& sql,
                                              std::span<const SqlParameter> parameters) {
  warning_.clear();
  TICKWIRE_RETURN_IF_ERROR(send_statement(sql, parameters));
  Result<SqlResult> result = flush_pipeline();
  // If its wait for a standby is cancelled, a COMMIT succeeds with a warning.
  if (sql == "COMMIT" && !warning_.empty()) {
    return fail("a commit may be unreplicated: " + warning_);
  }
  return result;
}

Status PostgresConnection::enqueue(const std::string& sql,
                                   std::span<const SqlParameter> parameters) {
  TICKWIRE_RETURN_IF_ERROR(send_statement(sql, parameters));
  return pipelined_bytes_ > kMaxPipelinedBytes ? flush_pipeline().get_status() : Status();
}

Status PostgresConnection::send_statement(const std::string& sql,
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
  const std::size_t byte_count = std::reduce(sizes.begin(), sizes.end(), kStatementOverheadBytes);
  if (!statement_names_.contains(sql) || pipelined_bytes_ + byte_count > kMaxPipelinedBytes) {
    TICKWIRE_RETURN_IF_ERROR(flush_pipeline());
  }
  const Result<std::string> name = prepare_statement(sql, types);
  TICKWIRE_RETURN_IF_ERROR(name);
  if (PQenterPipelineMode(connection_) != 1 ||
      PQsendQueryPrepared(connection_, name->c_str(), static_cast<int>(parameters.size()),
                          values.data(), sizes.data(), formats.data(), kBinaryFormat) != 1) {
    return fail(PQerrorMessage(connection_));
  }
  ++pipelined_count_;
  pipelined_bytes_ += byte_count;
  return {};
}

Result<SqlResult> PostgresConnection::flush_pipeline() {
  Result<SqlResult> result = SqlResult();
  if (pipelined_count_ == 0) {
    return result;
  }
  const bool is_sent = PQpipelineSync(connection_) == 1;
  // The last result is that of the synchronization point.
  for (std::size_t index = 0; index <= pipelined_count_; ++index) {
    Result<SqlResult> next = receive_result(is_sent);
    TICKWIRE_RETURN_IF_ERROR(failure_);
    if (index == settings_index_ && next.is_ok() && options_.requires_synchronous_standby &&
        next->rows.at(0).at(0) == SqlValue("")) {
      next = make_error(StatusCode::kUnavailable,
                        "the store at {} has an empty synchronous_standby_names; configure a "
                        "synchronous standby, or set store.require_synchronous_standby to false if "
                        "the database is replicated by other means",
                        server_);
    }
    if (result.is_ok() && index < pipelined_count_) {
      result = std::move(next);
    }
  }
  pipelined_count_ = pipelined_bytes_ = 0;
  settings_index_.reset();
  return PQexitPipelineMode(connection_) == 1 ? std::move(result)
                                              : fail(PQerrorMessage(connection_));
}

Result<std::string> PostgresConnection::query_text(const std::string& sql) {
  TICKWIRE_RETURN_IF_ERROR(failure_);
  TICKWIRE_RETURN_IF_ERROR(flush_pipeline());
  const Result<SqlResult> result = receive_result(PQsendQuery(connection_, sql.c_str()) == 1);
  TICKWIRE_RETURN_IF_ERROR(result);
  return result->rows.empty() ? "" : std::get<std::string>(result->rows.front().at(0));
}

Result<std::string> PostgresConnection::prepare_statement(const std::string& sql,
                                                          std::span<const Oid> types) {
  if (const auto name = statement_names_.find(sql); name != statement_names_.end()) {
    return name->second;
  }
  const std::string name = fmt::format("tickwire_{}", statement_names_.size());
  TICKWIRE_RETURN_IF_ERROR(
      receive_result(PQsendPrepare(connection_, name.c_str(), sql.c_str(),
                                   static_cast<int>(types.size()), types.data()) == 1));
  return statement_names_[sql] = name;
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

Result<SqlResult> PostgresConnection::receive_result(bool is_sent) {
  std::unique_ptr<PGresult, decltype(&PQclear)> result(nullptr, PQclear);
  while (true) {
    const int flush_state = is_sent ? PQflush(connection_) : -1;
    if (flush_state < 0 || PQstatus(connection_) == CONNECTION_BAD) {
      return fail(PQerrorMessage(connection_));
    }
    if (PQisBusy(connection_) == 1) {
      TICKWIRE_RETURN_IF_ERROR(wait_for_socket(flush_state == 0 ? POLLIN : POLLIN | POLLOUT));
      is_sent = PQconsumeInput(connection_) == 1;
    } else if (PGresult* const next = PQgetResult(connection_)) {
      result.reset(next);
      if (PQresultStatus(next) == PGRES_PIPELINE_SYNC) {  // No null result follows it.
        return SqlResult();
      }
    } else {
      break;
    }
  }
  const ExecStatusType status = PQresultStatus(result.get());
  if (status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK) {
    return read_rows(result.get());
  }
  if (status == PGRES_PIPELINE_ABORTED) {
    return Status(StatusCode::kUnavailable, "an earlier statement has failed");
  }
  const std::string state = get_error_field(result.get(), PG_DIAG_SQLSTATE);
  const std::string message = get_error_field(result.get(), PG_DIAG_MESSAGE_PRIMARY);
  // On a deposed primary, commits that never finish keep their locks.
  const bool may_be_deposed = state == "25006" ||  // read_only_sql_transaction
                              state == "55P03";    // lock_not_available
  if (state.empty() || may_be_deposed) {
    return fail(PQerrorMessage(connection_));
  }
  const bool is_invalid_text = state == "22021";  // character_not_in_repertoire
  const bool lacks_table = state == "42P01";      // undefined_table
  return make_error(is_invalid_text ? StatusCode::kInvalidArgument : StatusCode::kUnavailable,
                    "the store at {}: {}{}", server_, message,
                    lacks_table ? "; run `tickwire store init` if this is the right database" : "");
}

Status PostgresConnection::fail(std::string_view cause) {
  failure_ = make_error(StatusCode::kUnavailable, "the store at {}: {}", server_,
                        cause.substr(0, cause.find('\n')));
  return failure_;
}

}  // namespace tickwire
