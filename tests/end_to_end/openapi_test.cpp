// Calls every operation of deploy/openapi.json, and validates the traffic against its schemas.
#include <set>

#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

class OpenApiTest : public ClusterTest {
 protected:
  // Takes the method, path and credential from the document. Repeats the call until its status is
  // `expected_status`, because a match's state changes asynchronously.
  Json call_operation(const std::string& operation_id, int expected_status,
                      const Json& body = nullptr, const std::string& query = "") {
    const auto [path, method] = operations.at(operation_id);
    const Json::json_pointer pointer = Json::json_pointer("/paths") / path / method;
    HttpCall call{.method = method == "get" ? "GET" : "POST",
                  .url = get_url(node_index) + path + query};
    if (const std::size_t offset = call.url.find("{match_id}"); offset != std::string::npos) {
      call.url.replace(offset, std::string_view("{match_id}").size(), match_id);
    }
    if (path.starts_with("/v1/broadcasts/")) {
      call.url = get_url(node_index) + segment_path;
    }
    for (const Json& scheme : document[pointer]["security"]) {
      const ApiCredentials credentials = cluster->get_api_client_options().credentials;
      call.headers = {"Authorization: Bearer " +
                      (scheme.contains("admin") ? credentials.admin : credentials.issuer).back()};
      if (scheme.contains("issuerHeader")) {
        call.headers.push_back("Tickwire-Issuer: " + credentials.issuer.back());
      }
    }
    if (!body.is_null()) {
      call.body = body.dump();
      add_sample(document[pointer]["requestBody"], body);
    }
    HttpReply reply;
    EXPECT_TRUE(wait_until([&] {
      return (reply = http.call(call)).status_code == expected_status;
    })) << operation_id
        << ": " << reply.body;
    if (expected_status == 200) {
      succeeded_operations.insert(operation_id);
    }
    return check_response(document[pointer]["responses"], reply);
  }

  Json check_response(const Json& responses, const HttpReply& reply) {
    Json response = responses.value(std::to_string(reply.status_code), responses["default"]);
    if (response.contains("$ref")) {
      response = document[Json::json_pointer(response["$ref"].get<std::string>().substr(1))];
    }
    const std::string content_type = split_text(reply.headers.at("content-type"), ';')[0];
    EXPECT_TRUE(response["content"].contains(content_type)) << content_type;
    EXPECT_EQ(response.contains("headers"), reply.headers.contains("retry-after"));
    if (content_type != "application/json") {
      return {};
    }
    response_indices.push_back(samples.size());
    add_sample(response, Json::parse(reply.body));
    return samples.back();
  }

  void add_sample(const Json& message, const Json& sample) {
    sample_schemas.push_back(message.at("content").at("application/json").at("schema"));
    samples.push_back(sample);
  }

  // Makes every object schema under `json` refuse the fields that it does not list.
  static void forbid_unlisted_fields(Json& json) {
    if (json.is_object() && json.value("type", Json()) == "object") {
      json.emplace("additionalProperties", false);
    }
    if (json.is_structured()) {
      std::ranges::for_each(json, forbid_unlisted_fields);
    }
  }

  // Adds a field to every object under `json`, as a later release may.
  static void add_unlisted_fields(Json& json) {
    if (json.is_structured()) {
      std::ranges::for_each(json, add_unlisted_fields);
    }
    if (json.is_object()) {
      json["unlisted"] = "1";  // Labels have only strings.
    }
  }

  CommandResult validate_samples(const Json& components) {
    const Json schema{{"$schema", "https://json-schema.org/draft/2020-12/schema"},
                      {"components", components},
                      {"prefixItems", sample_schemas}};
    return run_command({"jsonschema", "--instance", write_file("samples.json", samples.dump()),
                        write_file("schema.json", schema.dump())});
  }

  void SetUp() override {
    for (const auto& [path, methods] : document["paths"].items()) {
      for (const auto& [method, operation] : methods.items()) {
        operations[operation["operationId"]] = {path, method};
      }
    }
  }

  Json document = Json::parse(*read_file(TICKWIRE_SOURCE_DIRECTORY "/deploy/openapi.json"));
  std::map<std::string, std::pair<std::string, std::string>> operations;
  std::set<std::string> succeeded_operations;
  Json samples = Json::array();
  Json sample_schemas = Json::array();
  std::vector<std::size_t> response_indices;  // In `samples`.
  std::size_t node_index = 0;
  std::string match_id = "m";
  std::string segment_path;
};

TEST_F(OpenApiTest, ListsEveryControlRouteWithItsFieldsAndDefaults) {
  for (const ControlRoute& route : get_control_routes()) {
    SCOPED_TRACE(route.method + " " + route.path);
    const Json& operation =
        document["paths"].at(route.path).at(route.method == "GET" ? "get" : "post");
    EXPECT_TRUE(operation["security"][0].contains(to_string(route.role)));
    if (!operation.contains("requestBody")) {
      continue;
    }
    const std::string reference =
        operation["requestBody"]["content"]["application/json"]["schema"]["$ref"];
    const Json& properties = document[Json::json_pointer(reference.substr(1))]["properties"];
    const Json fields = Json::parse(encode_control_request(route.request).body);
    for (const auto& [name, value] : fields.items()) {
      EXPECT_EQ(properties.at(name).value("default", value), value) << name;
    }
  }
}

TEST_F(OpenApiTest, DescribesTheWholeLifeOfAMatchAndANode) {
  start_cluster({.node_count = 3});
  call_operation("getMatch", 404);
  const Json spec{{"match_id", "m"},
                  {"player_capacity", 4},
                  {"broadcast", {{"delay_s", 0}, {"view_rate", 10}}},
                  {"parameters", {{"ball_count", 3}}},
                  {"labels", {{"mode", "duel"}}}};
  EXPECT_EQ(call_operation("createMatch", 200, spec)["standbys"].size(), 2);
  node_index = 1;
  call_operation("createMatch", 200, spec);
  call_operation("createMatch", 409, {{"match_id", "m"}});
  call_operation("createMatch", 400, {{"match_id", "n"}, {"allows_fault_injection", true}});
  call_operation("createMatch", 400, {{"match_id", "n"}, {"build", "not-deployed"}});
  EXPECT_EQ(
      call_operation("listMatches", 200, nullptr, "?after_match_id=a&limit=1")["matches"].size(),
      1);
  EXPECT_EQ(
      call_operation("listMatches", 200, nullptr,
                     "?phase=running&is_result_acknowledged=false&labels=mode=duel")["matches"]
          .size(),
      1);
  call_operation("listMatches", 400, nullptr, "?labels=mode");
  call_operation("readCompletions", 400, nullptr, "?cursor=1");
  EXPECT_EQ(call_operation("listWorkers", 200, nullptr, "?cursor=&limit=2")["workers"].size(), 2);

  const TestPlayer player(call_operation(
      "issueToken", 200, {{"player_id", "p"}, {"player_data_base64", "/w=="}})["token"]);
  ASSERT_TRUE(player.wait_for_progress());
  call_operation("getMatch", 200);
  call_operation("reserveSeats", 200, {{"players", {{{"player_id", "q"}, {"player_data", "x"}}}}});
  EXPECT_EQ(call_operation("listPlayers", 200)["players"].size(), 2);
  call_operation("sendCommand", 200, {{"command", "emit"}, {"command_id", "c"}});
  call_operation("kickPlayer", 200, {{"player_id", "p"}});
  EXPECT_EQ(player.wait_for_disconnect(), DisconnectReason::kKicked);
  call_operation("getResult", 409);
  segment_path = call_operation("issueBroadcastPath", 200).value("path", "") + "latest";
  call_operation("endMatch", 200);
  node_index = 2;
  call_operation("getBroadcastSegment", 200);
  EXPECT_THAT(call_operation("getResult", 200).value("result", ""),
              testing::StartsWith("joins=1 "));
  EXPECT_EQ(
      call_operation("readEvents", 200, nullptr, "?first_sequence=1&limit=1")["events"].size(), 1);
  EXPECT_EQ(call_operation("readEvents", 200, nullptr, "?types=999,998&wait_s=0.5")["is_last_page"],
            true);
  EXPECT_EQ(call_operation("readEvents", 200, nullptr, "?types=echo&is_decoded=true")["events"].at(
                0)["fields"]["rest"],
            "mit");
  EXPECT_EQ(
      call_operation("readCompletions", 200, nullptr, "?cursor=&wait_s=10")["completions"].size(),
      1);
  call_operation("acknowledgeResult", 200);
  match_id = call_operation("createMatch", 200, Json::object())["match_id"];
  EXPECT_EQ(
      call_operation("createMatch", 200,
                     {{"players", {{{"player_id", "p"}}}}, {"has_seat_events", true}})["tokens"]
          .size(),
      1);
  call_operation("abortMatch", 200, {{"reason", "test"}});
  const Json result = call_operation("getResult", 200);
  call_operation(
      "acknowledgeResult", 200,
      {{"incarnation", result["incarnation"]}, {"result_revision", result["result_revision"]}});
  for (const char* operation_id :
       {"getNode", "getHealth", "getReadiness", "getMetrics", "cordonNode", "uncordonNode"}) {
    call_operation(operation_id, 200);
  }
  node_index = 1;
  call_operation("drainNode", 200);

  EXPECT_EQ(succeeded_operations.size(), operations.size());
  Json strict_components = document["components"];
  forbid_unlisted_fields(strict_components);
  EXPECT_THAT(validate_samples(strict_components), exits_with(0));
  for (const std::size_t index : response_indices) {
    add_unlisted_fields(samples[index]);
  }
  EXPECT_THAT(validate_samples(strict_components), exits_with(1, "unlisted"));
  EXPECT_THAT(validate_samples(document["components"]), exits_with(0));
  add_unlisted_fields(samples);
  EXPECT_THAT(validate_samples(document["components"]), exits_with(1, "unlisted"));
}

}  // namespace
}  // namespace tickwire::test
