#include "scenario/bots/player_group.h"

#include <queue>

#include "common/prefetch.h"
#include "scenario/bots/bot_player.h"

namespace tickwire {
namespace {

// Holds each player's next time of one kind. An entry is stale if that time has changed since.
class PlayerQueue {
 public:
  using Entry = std::pair<TimePoint, ClientIndex>;

  void push(TimePoint time, ClientIndex client) {
    if (time != kNever) {
      entries_.emplace(time, client);
    }
  }
  Entry pop() {
    const Entry entry = entries_.top();
    entries_.pop();
    return entry;
  }
  [[nodiscard]] std::optional<ClientIndex> get_next_client() const {
    return entries_.empty() ? std::nullopt : std::optional(entries_.top().second);
  }
  [[nodiscard]] TimePoint get_next_time() const {
    return entries_.empty() ? kNever : entries_.top().first;
  }

 private:
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
};

}  // namespace

class PlayerGroup::Implementation {
 public:
  explicit Implementation(PlayerContext context) : context_(std::move(context)) {}

  void handle_command(const PlayerCommand& command, TimePoint now) {
    players_.resize(std::max(players_.size(), command.client + 1));
    std::unique_ptr<BotPlayer>& player = players_[command.client];
    if (const auto* start = std::get_if<StartClient>(&command.body)) {
      player = std::make_unique<BotPlayer>(context_, command.client, *start, now);
      frames_.push(player->get_next_frame_time(), command.client);
    } else if (player) {
      const TimePoint previous_send_time = player->get_next_send_time();
      player->handle_command(command, now);
      if (player->get_next_send_time() != previous_send_time) {
        sends_.push(player->get_next_send_time(), command.client);
      }
    }
    remove_if_done(command.client);
  }

  // Sends go first: a late frame is only a later sample, but a late datagram distorts the link.
  bool run_next_task(TimePoint now) {
    if (sends_.get_next_time() <= now) {
      send_due_datagrams(sends_.pop(), now);
    } else if (frames_.get_next_time() <= now) {
      run_frame(frames_.pop(), now);
    } else {
      return false;
    }
    return true;
  }

  [[nodiscard]] TimePoint get_next_deadline(Duration frame_slack) const {
    return std::min(sends_.get_next_time(),
                    std::min(frames_.get_next_time(), kNever - frame_slack) + frame_slack);
  }

  [[nodiscard]] const std::vector<TimelineBin>& get_timeline() const {
    return context_.record.timeline;
  }

  void finish(TimePoint now, PlayerRecord& record) {
    for (const std::unique_ptr<BotPlayer>& player : players_) {
      if (player) {
        player->stop(now);
      }
    }
    players_.clear();
    frames_ = {};
    sends_ = {};
    record.merge(std::exchange(context_.record, {}));
  }

 private:
  void send_due_datagrams(const PlayerQueue::Entry& entry, TimePoint now) {
    const auto [time, client] = entry;
    prefetch_next_player(sends_);
    if (BotPlayer* const player = players_[client].get();
        player != nullptr && player->get_next_send_time() == time) {
      player->send_due_datagrams(now);
      sends_.push(player->get_next_send_time(), client);
      remove_if_done(client);
    }
  }

  void run_frame(const PlayerQueue::Entry& entry, TimePoint now) {
    const auto [time, client] = entry;
    prefetch_next_player(frames_);
    BotPlayer* const player = players_[client].get();
    if (player == nullptr || player->get_next_frame_time() != time) {
      return;
    }
    const TimePoint previous_send_time = player->get_next_send_time();
    player->run_frame(now);
    frames_.push(player->get_next_frame_time(), client);
    if (player->get_next_send_time() != previous_send_time) {
      sends_.push(player->get_next_send_time(), client);
    }
    remove_if_done(client);
  }

  void prefetch_next_player(const PlayerQueue& queue) const {
    if (const std::optional<ClientIndex> client = queue.get_next_client();
        client && players_[*client]) {
      prefetch_object(*players_[*client]);
    }
  }

  void remove_if_done(ClientIndex client) {
    std::unique_ptr<BotPlayer>& player = players_[client];
    if (player && player->get_next_frame_time() == kNever &&
        player->get_next_send_time() == kNever) {
      player.reset();
    }
  }

  PlayerContext context_;
  std::vector<std::unique_ptr<BotPlayer>> players_;  // By ClientIndex; null if not in this group.
  PlayerQueue frames_;
  PlayerQueue sends_;
};

PlayerGroup::PlayerGroup(const Scenario& scenario, const Application& application, PlayerHost& host,
                         TimePoint start_time, PlayerOptions options)
    : implementation_(std::make_unique<Implementation>(PlayerContext{
          .scenario = scenario,
          .application = application,
          .host = host,
          .options = options,
          .parameters = *MatchParameters::create(application.game.parameters, scenario.parameters),
          .start_time = start_time})) {}

PlayerGroup::~PlayerGroup() = default;

void PlayerGroup::handle_command(const PlayerCommand& command, TimePoint now) {
  implementation_->handle_command(command, now);
}

bool PlayerGroup::run_next_task(TimePoint now) { return implementation_->run_next_task(now); }

TimePoint PlayerGroup::get_next_deadline(Duration frame_slack) const {
  return implementation_->get_next_deadline(frame_slack);
}

const std::vector<TimelineBin>& PlayerGroup::get_timeline() const {
  return implementation_->get_timeline();
}

void PlayerGroup::finish(TimePoint now, PlayerRecord& record) {
  implementation_->finish(now, record);
}

}  // namespace tickwire
