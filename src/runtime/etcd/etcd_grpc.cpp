// The gRPC messages of etcd's v3 API, as HTTP/2 calls.
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "common/error.h"
#include "runtime/etcd/etcd_protocol.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

using Kind = StoreRequest::Kind;
using protozero::pbf_reader;
using protozero::pbf_writer;
using Field = protozero::pbf_tag_type;

// The field numbers of etcd's api/etcdserverpb/rpc.proto and api/mvccpb/kv.proto.
constexpr Field kRequestKey = 1;  // Of RangeRequest, PutRequest and DeleteRangeRequest.
constexpr Field kRangeEnd = 2;
constexpr Field kRangeLimit = 3;
constexpr Field kRangeKeysOnly = 8;
constexpr Field kPutValue = 2;
constexpr Field kCompareTarget = 2;
constexpr Field kCompareKey = 3;
constexpr Field kCompareModRevision = 6;
constexpr Field kCompareValue = 7;
constexpr Field kTxnCompare = 1;
constexpr Field kTxnSuccess = 2;
constexpr Field kTxnFailure = 3;
constexpr Field kOperationRange = 1;  // Of RequestOp and ResponseOp.
constexpr Field kOperationPut = 2;
constexpr Field kOperationDelete = 3;
constexpr Field kResponseHeader = 1;
constexpr Field kRangeEntries = 2;
constexpr Field kTxnResponses = 3;
constexpr Field kEntryKey = 1;
constexpr Field kEntryModRevision = 3;
constexpr Field kEntryValue = 5;
constexpr Field kHeaderClusterId = 1;
constexpr Field kHeaderMemberId = 2;
constexpr Field kHeaderRevision = 3;
constexpr Field kStatusVersion = 2;
constexpr Field kStatusLeader = 4;
constexpr Field kStatusErrors = 8;

constexpr int kTargetModRevision = 2;  // Compare.CompareTarget.MOD
constexpr int kTargetValue = 3;        // Compare.CompareTarget.VALUE
// A compression flag, and the length of the message in four big-endian bytes.
constexpr std::size_t kFrameHeaderBytes = 5;

std::string frame_message(std::string_view message) {
  std::string frame(1, '\0');
  for (const int shift : {24, 16, 8, 0}) {
    frame.push_back(static_cast<char>(message.size() >> shift));
  }
  return frame.append(message);
}

// Returns a message with one field of bytes.
std::string encode_field(Field field, const std::string& bytes) {
  std::string message;
  pbf_writer(message).add_bytes(field, bytes);
  return message;
}

std::string encode_range(const StoreRequest& request, const std::string& key_prefix) {
  std::string message = encode_field(kRequestKey, key_prefix + request.key);
  if (request.kind == Kind::kList) {
    pbf_writer writer(message);
    writer.add_bytes(kRangeEnd, key_prefix + request.range_end);
    writer.add_uint64(kRangeLimit, request.limit);
  }
  return message;
}

std::string encode_transaction(const StoreTransaction& transaction) {
  std::string message;
  for (const auto& [key, revision] : transaction.comparisons) {
    std::string comparison;  // Its default result is EQUAL.
    pbf_writer writer(comparison);
    writer.add_enum(kCompareTarget, kTargetModRevision);
    writer.add_bytes(kCompareKey, key);
    writer.add_uint64(kCompareModRevision, revision);
    message += encode_field(kTxnCompare, comparison);
  }
  if (const auto& expected = transaction.value_comparison) {
    std::string comparison;
    pbf_writer writer(comparison);
    writer.add_enum(kCompareTarget, kTargetValue);
    writer.add_bytes(kCompareKey, expected->key);
    writer.add_bytes(kCompareValue, expected->value);
    message += encode_field(kTxnCompare, comparison);
  }
  for (const auto& [key, value] : transaction.writes) {
    const std::string key_field = encode_field(kRequestKey, key);
    message += encode_field(
        kTxnSuccess, value
                         ? encode_field(kOperationPut, key_field + encode_field(kPutValue, *value))
                         : encode_field(kOperationDelete, key_field));
  }
  for (const auto& [key, has_value] : transaction.reads) {
    std::string range = encode_field(kRequestKey, key);
    pbf_writer(range).add_bool(kRangeKeysOnly, !has_value);
    const std::string read = encode_field(kOperationRange, range);
    message += encode_field(kTxnSuccess, read);
    if (!transaction.comparisons.empty()) {
      message += encode_field(kTxnFailure, read);
    }
  }
  return message;
}

std::vector<std::string_view> read_repeated_bytes(std::string_view message, Field field) {
  std::vector<std::string_view> values;
  for (pbf_reader reader(message.data(), message.size());
       reader.next(field, protozero::pbf_wire_type::length_delimited);) {
    const protozero::data_view view = reader.get_view();
    values.emplace_back(view.data(), view.size());
  }
  return values;
}

// Throws if `field` is missing.
std::string_view read_last_message(std::string_view message, Field field) {
  const std::vector<std::string_view> values = read_repeated_bytes(message, field);
  if (values.empty()) {
    throw std::invalid_argument(fmt::format("field {} is missing", field));
  }
  return values.back();
}

// Protocol Buffers omit bytes that are empty, and integers that are zero.
std::string_view read_bytes(std::string_view message, Field field) {
  const std::vector<std::string_view> values = read_repeated_bytes(message, field);
  return values.empty() ? std::string_view() : values.back();
}

std::uint64_t read_integer(std::string_view message, Field field) {
  pbf_reader reader(message.data(), message.size());
  return reader.next(field, protozero::pbf_wire_type::varint) ? reader.get_uint64() : 0;
}

std::string get_header(const HttpReply& reply, const std::string& name) {
  const auto header = reply.headers.find(name);
  return header == reply.headers.end() ? "" : header->second;
}

// Calls `read(message)` for a successful reply, and turns a malformed one into an error.
template <class Function>
auto decode_message(const HttpReply& reply, const Function& read)
    -> Result<decltype(read(std::string_view()))> {
  TICKWIRE_RETURN_IF_ERROR(reply.transport_status);
  const std::string grpc_status = get_header(reply, "grpc-status");
  const std::string_view message =
      std::string_view(reply.body).substr(std::min(kFrameHeaderBytes, reply.body.size()));
  const bool has_message = frame_message(message) == reply.body;
  // libcurl 7.88 loses a stream's trailers while another stream is paused. A unary call sends its
  // message only after it has succeeded, so the message suffices.
  if (reply.status_code != 200 || (grpc_status.empty() && !has_message)) {
    return make_error(StatusCode::kUnavailable,
                      "etcd answered with HTTP status {} and no gRPC status; an https endpoint "
                      "must be one of its --listen-client-urls, or a proxy that forwards gRPC",
                      reply.status_code);
  }
  if (!grpc_status.empty() && grpc_status != "0") {
    const std::string cause = get_header(reply, "grpc-message");
    return make_error(StatusCode::kUnavailable, "etcd answered with gRPC status {}: {}{}",
                      quote_text(grpc_status), quote_text(cause), find_etcd_user_hint(cause));
  }
  try {
    if (!has_message) {
      throw std::invalid_argument("the body is not one uncompressed message");
    }
    read_last_message(message, kResponseHeader);
    return read(message);
  } catch (const std::exception& error) {
    return make_error(StatusCode::kDataLoss, "etcd sent a malformed reply: {}", error.what());
  }
}

HttpCall make_call(std::string path, std::string_view message) {
  return {.method = "POST",
          .url = std::move(path),
          .body = frame_message(message),
          .headers = {"TE: trailers"},
          .is_grpc = true};
}

class GrpcProtocol final : public EtcdProtocol {
 public:
  [[nodiscard]] HttpCall encode_request(const StoreRequest& request,
                                        const std::string& key_prefix) const override {
    HttpCall call = needs_transaction(request)
                        ? make_call("/etcdserverpb.KV/Txn",
                                    encode_transaction(make_transaction(request, key_prefix)))
                        : make_call("/etcdserverpb.KV/Range", encode_range(request, key_prefix));
    // With this header, a member without a leader refuses at once instead of hanging.
    call.headers.emplace_back("hasleader: true");
    return call;
  }

  [[nodiscard]] Result<EtcdReply> decode_reply(const HttpReply& reply, const StoreRequest& request,
                                               const std::string& key_prefix) const override {
    return decode_message(reply, [&](std::string_view message) {
      const auto header = read_last_message(message, kResponseHeader);
      EtcdReply result{.cluster_id = read_integer(header, kHeaderClusterId),
                       .store_revision = read_integer(header, kHeaderRevision)};
      const auto read_range = [&](std::string_view range) {
        for (const std::string_view entry : read_repeated_bytes(range, kRangeEntries)) {
          result.entries.push_back(
              {std::string(read_bytes(entry, kEntryKey).substr(key_prefix.size())),
               std::string(read_bytes(entry, kEntryValue)),
               read_integer(entry, kEntryModRevision)});
        }
      };
      if (!needs_transaction(request)) {
        read_range(message);
        return result;
      }
      // The reads are the last operations of both branches.
      const std::vector<std::string_view> responses = read_repeated_bytes(message, kTxnResponses);
      for (std::size_t count = make_transaction(request).reads.size(); count > 0; --count) {
        read_range(read_last_message(responses.at(responses.size() - count), kOperationRange));
      }
      return result;
    });
  }

  [[nodiscard]] HttpCall encode_status_request() const override {
    return make_call("/etcdserverpb.Maintenance/Status", "");
  }

  [[nodiscard]] Result<EtcdMemberStatus> decode_status(const HttpReply& reply) const override {
    return decode_message(reply, [](std::string_view message) {
      const std::string_view header = read_last_message(message, kResponseHeader);
      const std::uint64_t leader_id = read_integer(message, kStatusLeader);
      const std::uint64_t member_id = read_integer(header, kHeaderMemberId);
      const std::vector<std::string_view> errors = read_repeated_bytes(message, kStatusErrors);
      return EtcdMemberStatus{.version = std::string(read_bytes(message, kStatusVersion)),
                              .cluster_id = read_integer(header, kHeaderClusterId),
                              .member_id = member_id,
                              .has_leader = leader_id != 0,
                              .is_leader = leader_id == member_id,
                              .revision = read_integer(header, kHeaderRevision),
                              .alarms = parse_etcd_alarms({errors.begin(), errors.end()})};
    });
  }
};

}  // namespace

const EtcdProtocol& get_grpc_protocol() {
  static const GrpcProtocol kProtocol;
  return kProtocol;
}

}  // namespace tickwire
