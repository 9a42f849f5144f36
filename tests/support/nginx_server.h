// An nginx on the loopback interface, with a file of deploy/nginx.
#pragma once

#include <fmt/format.h>

#include <regex>

#include "local_cluster/child_process.h"
#include "runtime/http/http_client.h"
#include "runtime/system/system.h"
#include "runtime/system/temporary_directory.h"

namespace tickwire::test {

class NginxServer {
 public:
  // Each replacement is a regular expression, which must occur in the file, and its new text. In
  // that, DIRECTORY stands for a temporary directory.
  NginxServer(const std::string& file_name,
              const std::vector<std::pair<std::string, std::string>>& replacements) {
    const std::string path = directory_->get_path();
    std::string text = *read_file(TICKWIRE_SOURCE_DIRECTORY "/deploy/nginx/" + file_name);
    for (const auto& [pattern, replacement] : replacements) {
      check(std::regex_search(text, std::regex(pattern)),
            fmt::format("{} lacks {}", file_name, pattern));
      text = std::regex_replace(text, std::regex(pattern), replacement);
    }
    text =
        "daemon off; master_process off; user root; pid DIRECTORY/pid; error_log stderr;\n"
        "events { worker_connections 16000; }\n"
        "http { client_body_temp_path DIRECTORY/body; proxy_temp_path DIRECTORY/proxy;\n"
        "fastcgi_temp_path DIRECTORY/fastcgi; uwsgi_temp_path DIRECTORY/uwsgi;\n"
        "scgi_temp_path DIRECTORY/scgi; access_log off;\n" +
        text + "}\n";
    check(write_file(path + "/nginx.conf", std::regex_replace(text, std::regex("DIRECTORY"), path))
              .is_ok(),
          "cannot write nginx.conf");
    process_ = *ChildProcess::start(
        {{"/usr/sbin/nginx", "-e", "stderr", "-c", path + "/nginx.conf"}, path + "/log"});
    // It writes this file once it listens.
    while (!std::filesystem::exists(path + "/pid")) {
      check(!process_->wait_for_exit(5ms), "nginx has exited: " + read_log());
    }
  }

  [[nodiscard]] std::string read_log() const { return *read_file(directory_->get_path() / "log"); }
  [[nodiscard]] Duration get_cpu_time() const { return process_->get_usage().cpu_time; }

 private:
  std::unique_ptr<TemporaryDirectory> directory_ = *TemporaryDirectory::create();
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace tickwire::test
