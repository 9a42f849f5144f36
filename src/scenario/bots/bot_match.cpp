#include "tickwire/bot_match.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "common/error.h"
#include "local_cluster/local_cluster.h"
#include "replication/match_config.h"
#include "runtime/http/api_client.h"
#include "tickwire/udp_client.h"
#include "transport/aead.h"

namespace tickwire {
namespace {

constexpr Duration kBotFrameInterval = 8ms;

struct ConnectedBot {
  std::unique_ptr<Bot> bot;
  UdpClient connection;

  void run_frame() {
    Client& client = connection.get_client();
    const TimePoint now = connection.receive();
    std::ignore = client.interpolate(now);  // Sets the view time of the next input.
    while (client.is_input_due(now) &&
           client.submit_input(bot->choose_input(client), now).is_ok()) {
      if (const std::optional<Bytes> command = bot->choose_command(client)) {
        bot->handle_command_result(client.submit_command(*command, now));
      }
    }
    connection.send();
    while (const std::optional<Event> event = client.poll_event()) {
      bot->handle_event(*event);
    }
  }
};

}  // namespace

class BotMatch::Implementation {
 public:
  ~Implementation() {
    bot_thread_ = {};
    disconnect_bots();
    bots_.clear();
    if (!cluster_ && !match_id_.empty()) {
      std::ignore = call_api(EndMatchRequest{match_id_});
    }
  }

  Status start(const Application& application, const BotMatchOptions& options) {
    const auto parameters =
        MatchParameters::create(application.game.parameters, options.parameters);
    TICKWIRE_RETURN_IF_ERROR(parameters);
    TICKWIRE_RETURN_IF_ERROR(connect_to_cluster(options));
    Random random(SystemEntropy().draw_id());
    const MatchSpec spec{.match_id = fmt::format("bots-{:016x}", random.draw_bits()),
                         .player_capacity = options.bot_count + 1,
                         .parameters = options.parameters};
    TICKWIRE_RETURN_IF_ERROR(call_api(CreateMatchRequest{spec}).status);
    match_id_ = spec.match_id;
    for (std::size_t index = 0; index < options.bot_count; ++index) {
      TICKWIRE_RETURN_IF_ERROR(connect_bot(application.create_bot(*parameters, random.draw_bits()),
                                           application.game.schema));
    }
    bot_thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const auto next_frame_time = std::chrono::steady_clock::now() + kBotFrameInterval;
        std::ranges::for_each(bots_, &ConnectedBot::run_frame);
        std::this_thread::sleep_until(next_frame_time);
      }
    });
    return {};
  }

  Result<std::string> issue_token(const std::string& player_id, bool is_spectator) {
    const ControlResponse response = call_api(IssueTokenRequest{
        .match_id = match_id_, .player_id = player_id, .is_spectator = is_spectator});
    TICKWIRE_RETURN_IF_ERROR(response.status);
    return std::get<IssuedToken>(response.body).token;
  }

  Status kill_primary() {
    if (!cluster_) {
      return {StatusCode::kFailedPrecondition, "the nodes belong to another command"};
    }
    const ControlResponse response = call_api(GetMatchRequest{match_id_});
    TICKWIRE_RETURN_IF_ERROR(response.status);
    const MatchSummary& summary = std::get<MatchStatus>(response.body).summary;
    if (std::ssize(summary.standbys) < kMaxStandbyCount) {
      return {StatusCode::kUnavailable, "the match is still replacing a standby"};
    }
    const std::vector<LocalNode>& nodes = cluster_->get_nodes();
    const auto node = std::ranges::find(nodes, summary.primary.worker.node, &LocalNode::name);
    return cluster_->restart_node(static_cast<std::size_t>(node - nodes.begin()));
  }

 private:
  // Each bot's destructor would block in turn.
  void disconnect_bots() {
    for (bool is_closing = true; is_closing; std::this_thread::sleep_for(kBotFrameInterval)) {
      is_closing = false;
      for (ConnectedBot& bot : bots_) {
        Client& client = bot.connection.get_client();
        if (client.get_state() != ConnectionState::kDisconnected) {
          client.disconnect();
        }
        bot.connection.send();
        is_closing = is_closing || client.get_next_deadline() != kNever;
      }
    }
  }

  Status connect_to_cluster(const BotMatchOptions& options) {
    std::filesystem::path key_directory = options.key_directory;
    if (options.api_url.empty()) {
      Result<std::unique_ptr<LocalCluster>> cluster =
          LocalCluster::start({.executable = options.node_executable});
      TICKWIRE_RETURN_IF_ERROR(cluster);
      cluster_ = std::move(*cluster);
      key_directory = cluster_->get_key_directory();
      for (const LocalNode& node : cluster_->get_nodes()) {
        api_urls_.push_back(node.api_url);
      }
    } else {
      api_urls_.push_back(options.api_url);
    }
    Result<ApiCredentials> credentials = load_api_credentials(key_directory);
    TICKWIRE_RETURN_IF_ERROR(credentials);
    api_.emplace(ApiClientOptions{.credentials = std::move(*credentials)});
    return {};
  }

  Status connect_bot(std::unique_ptr<Bot> bot, std::shared_ptr<const Schema> schema) {
    const Result<std::string> token = issue_token(fmt::format("bot-{}", bots_.size() + 1), false);
    TICKWIRE_RETURN_IF_ERROR(token);
    Result<UdpClient> connection =
        UdpClient::connect({.schema = std::move(schema),
                            .predict_input = std::bind_front(&Bot::predict_input, bot.get())},
                           *token);
    TICKWIRE_RETURN_IF_ERROR(connection);
    bots_.push_back({std::move(bot), std::move(*connection)});
    return {};
  }

  ControlResponse call_api(const ControlRequest& request) {
    ControlResponse response;
    for (const std::string& url : api_urls_) {
      response = api_->call(url, request);
      if (response.status.get_code() != StatusCode::kUnavailable) {
        break;
      }
    }
    return response;
  }

  std::unique_ptr<LocalCluster> cluster_;
  std::vector<std::string> api_urls_;
  std::optional<ApiClient> api_;
  std::string match_id_;
  std::vector<ConnectedBot> bots_;
  std::jthread bot_thread_;
};

Result<std::unique_ptr<BotMatch>> BotMatch::start(const Application& application,
                                                  const BotMatchOptions& options) {
  auto implementation = std::make_unique<Implementation>();
  TICKWIRE_RETURN_IF_ERROR(implementation->start(application, options));
  return std::unique_ptr<BotMatch>(new BotMatch(std::move(implementation)));
}

BotMatch::BotMatch(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

BotMatch::~BotMatch() = default;

Result<std::string> BotMatch::issue_token(const std::string& player_id, bool is_spectator) {
  return implementation_->issue_token(player_id, is_spectator);
}

Status BotMatch::kill_primary() { return implementation_->kill_primary(); }

}  // namespace tickwire
