// Decodes HTTP API requests and etcd replies. The input mutates a valid request of any route.
#include <fuzzer/FuzzedDataProvider.h>

#include "runtime/etcd/etcd_protocol.h"
#include "runtime/http/api_codec.h"

namespace tickwire {
namespace {

void mutate_text(FuzzedDataProvider& input, std::string& text) {
  while (input.ConsumeBool()) {
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, text.size());
    text.replace(offset, input.ConsumeIntegral<std::uint8_t>() % 16,
                 input.ConsumeRandomLengthString());
  }
}

void fuzz_request(FuzzedDataProvider& input) {
  const auto routes = get_control_routes();
  const ControlRoute& route =
      routes[input.ConsumeIntegralInRange<std::size_t>(0, routes.size() - 1)];
  HttpRequest http_request{.path = route.path, .body = encode_control_request(route.request).body};
  if (const std::size_t offset = route.path.find('{'); offset != std::string::npos) {
    http_request.path.replace(offset, route.path.find('}') + 1 - offset, "match-1");
  }
  mutate_text(input, http_request.body);
  while (input.ConsumeBool()) {
    http_request.query.emplace(input.PickValueInArray({"limit", "cursor", "first_sequence", "x"}),
                               input.ConsumeRandomLengthString());
  }
  const Result<ControlRequest> request = decode_control_request(route, http_request);
  if (!request.is_ok()) {
    const HttpResponse response = make_error_response(request.get_status());
    check(response.status_code == 400 && Json::accept(response.body), "a refusal is not JSON");
  } else if (route.method != "GET") {
    http_request.body = encode_control_request(*request).body;
    check(decode_control_request(route, http_request).is_ok(),
          "an accepted request cannot be resent");
  }
}

void fuzz_etcd_reply(FuzzedDataProvider& input) {
  HttpReply reply{.status_code = input.PickValueInArray({200, 503}),
                  .body = R"({"header":{},"message":"m","responses":[{"response_range":{"kvs":)"
                          R"([{"key":"L2E=","value":"Yg==","mod_revision":"7"}]}}]})"};
  mutate_text(input, reply.body);
  check(!get_gateway_protocol()
                .decode_reply(reply, {StoreRequest::Kind::kCompareAndSwap}, "/")
                .is_ok() ||
            reply.status_code == 200,
        "an error counts as an answer");

  const std::string message = input.ConsumeRandomLengthString(127);
  reply.body = std::string(4, '\0') + static_cast<char>(message.size()) + message;
  reply.headers["grpc-status"] = input.ConsumeBool() ? "0" : "14";
  const auto kind =
      input.PickValueInArray({StoreRequest::Kind::kGet, StoreRequest::Kind::kCompareAndSwap});
  const bool is_answer = get_grpc_protocol().decode_reply(reply, {kind}, "/").is_ok() ||
                         get_grpc_protocol().decode_status(reply).is_ok();
  check(!is_answer || (reply.status_code == 200 && reply.headers["grpc-status"] == "0"),
        "a gRPC error counts as an answer");
}

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? tickwire::fuzz_etcd_reply(input) : tickwire::fuzz_request(input);
  return 0;
}
