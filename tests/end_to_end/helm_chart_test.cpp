// Renders the Helm chart, and runs the commands of its containers as plain processes.
#include <regex>

#include "local_cluster/local_certificates.h"
#include "local_cluster/local_postgres.h"
#include "support/cluster_fixture.h"
#include "support/minio_server.h"

namespace tickwire::test {
namespace {

constexpr const char* kHelm = TICKWIRE_SOURCE_DIRECTORY "/build/tools/bin/helm";
constexpr const char* kChart = TICKWIRE_SOURCE_DIRECTORY "/deploy/helm/tickwire";

class HelmChartTest : public DirectoryTest {
 protected:
  CommandResult run_helm(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"env", "KUBECONFIG=/dev/null", kHelm});
    arguments.insert(arguments.end(), {kChart, "--values", write_file("values", values.dump())});
    return run_command(std::move(arguments));
  }

  // Returns the objects by their kind.
  Json render_chart() {
    const CommandResult yaml = run_helm({"template", "game"});
    EXPECT_THAT(yaml, exits_with(0));
    const char* const script =
        "import json, sys, yaml\n"
        "print(json.dumps({o['kind']: o for o in yaml.safe_load_all(open(sys.argv[1])) if o}))";
    return run_command({"/usr/bin/python3", "-c", script, write_file("objects", yaml.output)})
        .parse_json();
  }

  // Does the work of the kubelet: the environment from the pod's fields, and the mounts.
  [[nodiscard]] std::vector<std::string> make_command(const Json& workload,
                                                      const std::string& pod_name) const {
    const Json& container = workload["spec"]["template"]["spec"]["containers"][0];
    const Json fields{{"metadata.name", pod_name},
                      {"spec.nodeName", "machine-of-" + pod_name},
                      {"status.hostIP", "127.0.0.1"},
                      {"metadata.labels['topology.kubernetes.io/zone']", ""}};
    std::vector<std::string> command{"env", "PATH=" + get_path("bin").string() + ":/usr/bin:/bin"};
    for (const Json& variable : container.value("env", Json::array())) {
      const std::string field = variable["valueFrom"]["fieldRef"]["fieldPath"];
      command.push_back(variable["name"].get<std::string>() + "=" +
                        fields.at(field).get<std::string>());
    }
    for (const char* list : {"command", "args"}) {
      for (std::string argument : container[list]) {
        for (const Json& mount : container["volumeMounts"]) {
          argument = std::regex_replace(argument, std::regex(mount["mountPath"].get<std::string>()),
                                        get_path(mount["name"]).string());
        }
        command.push_back(std::move(argument));
      }
    }
    return command;
  }

  Json values{{"image", "game"}, {"secretName", "secret"}, {"store", {{"url", "sqlite:store"}}}};
};

TEST_F(HelmChartTest, ChartIsValidAndNamesAMissingValue) {
  values["autoscaling"]["enabled"] = true;
  EXPECT_THAT(run_helm({"lint", "--strict"}), exits_with(0));
  const Json objects = render_chart();
  EXPECT_TRUE(objects.contains("HorizontalPodAutoscaler"));
  EXPECT_FALSE(objects["StatefulSet"]["spec"].contains("replicas"));
  EXPECT_GT(objects["StatefulSet"]["spec"]["template"]["spec"]["terminationGracePeriodSeconds"],
            3630);
  values.erase("secretName");
  EXPECT_THAT(run_helm({"template", "game"}), exits_with(1, "secretName is required"));
}

TEST_F(HelmChartTest, PodsBecomeReadyUploadOverTlsAndDrain) {
  std::filesystem::create_directory(get_path("bin"));
  std::filesystem::create_symlink(kTestServer, get_path("bin/tickwire"));
  const std::filesystem::path secrets = get_path("secrets");
  ASSERT_TRUE(generate_key_directory(secrets).is_ok());
  ASSERT_TRUE(create_local_certificate(secrets, "ca", "").is_ok());
  ASSERT_TRUE(create_local_certificate(secrets, "api", "ca").is_ok());
  const TlsClientOptions tls = get_local_tls_files(secrets, "ca", "api");
  std::filesystem::copy(tls.key_file, secrets / "api-key.pem");
  const MinioServer minio(tls);
  std::filesystem::copy(minio.get_options().credentials_file, secrets / "replay.credentials");
  const auto postgres = *LocalPostgres::start({.directory = get_path()});
  const std::string url = postgres->get_url();
  std::smatch password;
  ASSERT_TRUE(std::regex_search(url, password, std::regex(":([^:/@]+)@")));
  write_file("secrets/store.password", password.str(1));
  for (const auto& entry : std::filesystem::directory_iterator(secrets)) {
    std::filesystem::permissions(entry, std::filesystem::perms{0440});
  }
  PortReservation ports;
  values["threads"] = 1;
  values["store"] = {{"url", password.prefix().str() + "@" + password.suffix().str()},
                     {"requireSynchronousStandby", false}};
  values["replay"]["bucketUrl"] = minio.get_options().bucket_url;
  ASSERT_THAT(run_command(make_command(render_chart()["Job"], "init")), exits_with(0));

  HttpClient http({.ca_file = tls.ca_file});
  std::vector<std::unique_ptr<ChildProcess>> pods;
  std::string api_url;
  for (const std::string name : {"game-0", "game-1"}) {
    // The pods share one machine here, so each has its own ports and data directory.
    const int port = *ports.reserve_ports(4);
    values["ports"] = {{"api", port}, {"client", port + 1}, {"peer", port + 2}};
    values["extraArgs"] = {fmt::format("--client-bind=127.0.0.1:{}", port + 1),
                           "--data-directory=/var/lib/tickwire/" + name, "--api-drain-delay-s=0",
                           "--failure-timeout-ms=1000", "--replay-ca-file=/etc/tickwire/ca.pem"};
    const Json workload = render_chart()["StatefulSet"];
    pods.push_back(*ChildProcess::start({make_command(workload, name), get_path("log")}));
    api_url = fmt::format("https://127.0.0.1:{}", port);
    const std::string probe_path =
        workload["spec"]["template"]["spec"]["containers"][0]["readinessProbe"]["httpGet"]["path"];
    ASSERT_TRUE(wait_until([&] {
      return http.call({.url = api_url + probe_path}).status_code == 200;
    })) << *read_file(get_path("log"));
  }
  const auto run_api_command = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), kTestServer);
    arguments.insert(arguments.end(),
                     {"--api-url", api_url, "--key-directory", secrets, "--ca-file", tls.ca_file});
    return run_command(arguments);
  };
  EXPECT_THAT(run_api_command({"status"}), exits_with(0, "machine-of-game-0"));
  ASSERT_THAT(run_api_command({"match", "create", "m", "--standbys=1"}), exits_with(0));
  ASSERT_THAT(run_api_command({"match", "end", "m"}), exits_with(0));
  ASSERT_THAT(run_api_command({"match", "result", "m"}), exits_with(0));
  ASSERT_THAT(run_api_command({"match", "acknowledge", "m"}), exits_with(0));
  for (const auto& pod : pods) {
    pod->send_signal(SIGTERM);
  }
  for (const auto& pod : pods) {
    EXPECT_EQ(pod->wait_for_exit(kTestTimeout), 0) << *read_file(get_path("log"));
  }

  std::vector<std::string> replay = minio.get_flags();
  replay.insert(replay.begin(), {kTestServer, "replay", "m", "--json"});
  EXPECT_THAT(run_command(replay), exits_with(1, "certificate"));
  replay.push_back("--replay-ca-file=" + tls.ca_file);
  EXPECT_THAT(run_command(replay), exits_with(0, R"("is_over":true)"));
}

}  // namespace
}  // namespace tickwire::test
