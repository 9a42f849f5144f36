// Decodes HTTP API requests. The input mutates a valid request of any route.
#include <fuzzer/FuzzedDataProvider.h>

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

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::fuzz_request(input);
  return 0;
}
