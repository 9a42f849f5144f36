// Starts a local cluster and a match with bots, and serves the page that joins it, on loopback.
//
//   tickwire-web PAGE_DIRECTORY [--port PORT]
#include <arpa/inet.h>
#include <fmt/core.h>
#include <microhttpd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <map>

#include "arena/bot.h"
#include "arena/game.h"
#include "tickwire/bot_match.h"

namespace {

volatile std::sig_atomic_t is_stopping = 0;

struct Site {
  tickwire::BotMatch& match;
  std::map<std::string, std::string> files;  // By URL path.
};

MHD_Result send_response(MHD_Connection* connection, unsigned status_code, std::string body,
                         const char* content_type = "text/plain") {
  MHD_Response* const response =
      MHD_create_response_from_buffer(body.size(), body.data(), MHD_RESPMEM_MUST_COPY);
  MHD_add_response_header(response, MHD_HTTP_HEADER_CONTENT_TYPE, content_type);
  const MHD_Result result = MHD_queue_response(connection, status_code, response);
  MHD_destroy_response(response);
  return result;
}

MHD_Result handle_request(void* context, MHD_Connection* connection, const char* url,
                          const char* method, const char* /*version*/, const char* /*body*/,
                          std::size_t* /*body_size*/, void** /*request_state*/) {
  const Site& site = *static_cast<Site*>(context);
  const std::string path = url == std::string_view("/") ? "/index.html" : url;
  if (const auto file = site.files.find(path); file != site.files.end()) {
    return send_response(connection, MHD_HTTP_OK, file->second,
                         path.ends_with(".html")   ? "text/html"
                         : path.ends_with(".js")   ? "text/javascript"
                         : path.ends_with(".wasm") ? "application/wasm"
                                                   : "application/octet-stream");
  }
  if (method != std::string_view("POST") || (path != "/token" && path != "/kill-primary")) {
    return send_response(connection, MHD_HTTP_NOT_FOUND, "no such page");
  }
  const auto token = path == "/token" ? site.match.issue_token("you", /*is_spectator=*/false)
                                      : tickwire::Result<std::string>(std::string());
  const tickwire::Status status = path == "/token" ? token.get_status() : site.match.kill_primary();
  return status.is_ok()
             ? send_response(connection, MHD_HTTP_OK, *token)
             : send_response(connection, MHD_HTTP_SERVICE_UNAVAILABLE, status.get_message());
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Serve the arena as a web page", "tickwire-web");
  std::filesystem::path page_directory;
  std::uint16_t port = 8080;
  app.add_option("directory", page_directory, "The page's files")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--port", port, "On 127.0.0.1; 0 chooses a free one")->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_stopping = 1; });
  }

  const auto match = tickwire::BotMatch::start(
      {.game = arena::make_game_definition(), .create_bot = arena::create_bot},
      {.node_executable =
           std::filesystem::read_symlink("/proc/self/exe").replace_filename("tickwire"),
       .bot_count = 31});
  if (!match.is_ok()) {
    fmt::print(stderr, "error: {}\n", match.get_status().get_message());
    return 1;
  }
  Site site{**match};
  for (const auto& entry : std::filesystem::directory_iterator(page_directory)) {
    if (std::ifstream file(entry.path(), std::ios::binary); entry.is_regular_file()) {
      site.files["/" + entry.path().filename().string()] = {std::istreambuf_iterator(file), {}};
    }
  }
  sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  // Without a thread of its own, because BotMatch belongs to this one.
  MHD_Daemon* const daemon =
      MHD_start_daemon(MHD_USE_ERROR_LOG, port, nullptr, nullptr, handle_request, &site,
                       MHD_OPTION_SOCK_ADDR, &address, MHD_OPTION_END);
  if (daemon == nullptr) {
    return 1;
  }
  fmt::print("Open http://127.0.0.1:{}/\n",
             MHD_get_daemon_info(daemon, MHD_DAEMON_INFO_BIND_PORT)->port);
  std::fflush(stdout);
  while (is_stopping == 0) {
    MHD_run_wait(daemon, /*millisec=*/100);
  }
  MHD_stop_daemon(daemon);
}
