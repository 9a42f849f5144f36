#include "node/replica/game_instance.h"

#include "match/crash_key.h"
#include "match/game_exception.h"
#include "node/services/control.h"

namespace tickwire {
namespace {

// A tick's duration is counted in these steps, so a pause of the node counts as one at most.
constexpr Duration kTickCheckInterval = 20ms;
// The inverse of a late game's share of a busy core. No wait extends its timeout beyond this.
constexpr int kMaxTickTimeoutFactor = 10;

NodeEventKind to_event_kind(LogLevel level) {
  return level == LogLevel::kInfo      ? NodeEventKind::kGameInfo
         : level == LogLevel::kWarning ? NodeEventKind::kGameWarning
                                       : NodeEventKind::kGameError;
}

}  // namespace

GameInstance::GameInstance(WorkerContext& context, std::string match_id)
    : context_(context),
      match_id_(std::move(match_id)),
      id_(++context.last_game_id),
      process_(context.io.start_game_process(id_)) {
  context_.game_handlers[id_] = [this] {
    if (poll_process({})) {
      notify_owner();
    }
  };
}

GameInstance::~GameInstance() {
  context_.game_handlers.erase(id_);
  end_process();
}

// The time to unmap the buffer grows with the pages that its messages have touched.
void GameInstance::end_process() {
  encode_handle_.reset();
  process_.reset();
  if (large_buffer_) {
    context_.background.destroy(std::move(large_buffer_));
  }
}

std::shared_ptr<std::byte> GameInstance::share_message_buffer() {
  large_buffer_ = process_->share_message_buffer();
  return large_buffer_;
}

ByteSpan GameInstance::encode_request(const GameRequest& request) {
  Bytes& bytes = context_.scratch.game_request;
  bytes.clear();
  ByteWriter writer(bytes);
  write_values(writer, request);
  return bytes;
}

void GameInstance::send_request(ByteSpan request, bool is_awaited) {
  check(!pending_ && !response_, "the game has an unanswered request");
  process_->send_request(request, is_awaited);
  is_awaiting_response_ = true;
  concurrent_time_ = {};
}

void GameInstance::start_slow_request(const GameRequest& request) {
  send_slow_request(encode_request(request));
}

void GameInstance::start_restore_request(Tick tick, StateSection section,
                                         bool requires_equal_bytes) {
  if (!process_ || section.count_bytes() <= kMaxSavedStateBytes) {
    start_slow_request(RestoreGameRequest{tick, section.join_parts(), requires_equal_bytes});
    return;
  }
  const auto fits_buffer = [](const auto& buffer, const Bytes& request) {
    return buffer && request.size() <= kMaxGameMessageBytes;
  };
  encode_handle_ = context_.background.submit(
      BackgroundWork::kCheckpoint,
      [=, section = std::move(section), buffer = share_message_buffer()] {
        Bytes request = serialize(
            GameRequest(RestoreGameRequest{tick, section.join_parts(), requires_equal_bytes}));
        if (fits_buffer(buffer, request)) {
          std::ranges::copy(request, buffer.get());
        }
        return request;
      },
      [this, fits_buffer](Bytes request) {
        send_slow_request(fits_buffer(large_buffer_, request)
                              ? ByteSpan(large_buffer_.get(), request.size())
                              : ByteSpan(request));
        context_.background.destroy(std::move(request));
      });
}

void GameInstance::send_slow_request(ByteSpan request) {
  if (process_) {
    send_request(request, /*is_awaited=*/false);
    pending_ = std::make_shared<PendingRequest>(PendingRequest{context_.get_now()});
    if (context_.options.game_tick_timeout > 0s) {  // A debugger may also stop in a load.
      schedule_check(kMaxGameLoadTime, [this] { check_load_timeout(); });
    }
  }
}

void GameInstance::start_request(const GameRequest& request) {
  if (!process_) {
    return;
  }
  send_request(encode_request(request), /*is_awaited=*/true);
  if (!poll_process(context_.options.max_game_wait)) {
    pending_ = std::make_shared<PendingRequest>(
        PendingRequest{context_.get_now(), process_->read_cpu_time()});
    schedule_check(kTickCheckInterval, [this] { check_tick_timeout(kTickCheckInterval); });
  }
}

void GameInstance::start_level_request(const LevelState& levels, Tick tick) {
  const LoadLevelRequest request = level_loads.make_request(levels, tick);
  request.waits ? start_slow_request(request) : start_request(request);
}

bool GameInstance::poll_process(Duration max_wait) {
  const std::optional<Result<ByteSpan>> response =
      process_ ? process_->poll_response(max_wait) : std::nullopt;
  if (!response) {
    return false;
  }
  if (!response->is_ok()) {
    record_crash(response->get_status());
  } else if (!std::exchange(is_awaiting_response_, false)) {
    record_crash(make_invalid_response_error("response without a request"));
  } else {
    response_ = **response;
    if (pending_ && pending_->start_cpu_time) {
      concurrent_time_ = std::max(process_->read_cpu_time() - *pending_->start_cpu_time, {});
    }
    pending_.reset();
  }
  return true;
}

void GameInstance::record_crash(Status cause) {
  crash_ = std::move(cause);
  crash_player_ = process_->get_executing_player();
  pending_.reset();
  response_.reset();
  end_process();
}

void GameInstance::schedule_check(Duration delay, std::function<void()> check) {
  context_.scheduler.run_after(delay,
                               [this, request = std::weak_ptr(pending_), check = std::move(check)] {
                                 if (request.expired()) {
                                   return;
                                 }
                                 if (!poll_process({})) {
                                   check();
                                 }
                                 if (!pending_) {
                                   notify_owner();
                                 }
                               });
}

// A load runs at a low priority, so the timeout excludes its wait for a core. Otherwise a
// loaded machine would cancel and restart loads that are making progress.
void GameInstance::check_load_timeout() {
  const Duration elapsed = context_.get_now() - pending_->start_time - process_->read_cpu_wait();
  if (elapsed < kMaxGameLoadTime) {
    schedule_check(std::max<Duration>(kMaxGameLoadTime - elapsed, 1s),
                   [this] { check_load_timeout(); });
  } else {
    record_crash(make_error(StatusCode::kInternal, "the game did not return within {} s",
                            kMaxGameLoadTime / 1s));
  }
}

// The low priority makes the game wait for a busy core, which is no evidence against it. Reading
// that wait costs a file, so it is read only when it could decide.
void GameInstance::check_tick_timeout(Duration elapsed) {
  const Duration timeout = context_.options.game_tick_timeout;
  process_->lower_priority();
  const PlayerIndex player = process_->get_executing_player();
  if (std::exchange(pending_->player, player) != player) {
    pending_->player_start = elapsed;
  }
  if (timeout > 0s && elapsed >= timeout &&
      (elapsed >= kMaxTickTimeoutFactor * timeout ||
       elapsed - process_->read_cpu_wait() >= timeout)) {
    const bool has_used_most_time = 2 * pending_->player_start <= elapsed;
    record_crash(
        make_error(StatusCode::kInternal, "the game did not return within {} ms", timeout / 1ms));
    crash_player_ = has_used_most_time ? player : make_suspect_key(player);
    return;
  }
  schedule_check(kTickCheckInterval,
                 [this, elapsed] { check_tick_timeout(elapsed + kTickCheckInterval); });
}

// The handler may destroy this object, so a copy of it is called.
void GameInstance::notify_owner() const {
  if (const std::function<void()> handler = handler_) {
    handler();
  }
}

Result<ByteSpan> GameInstance::take_response(Term term) {
  ByteReader reader(*std::exchange(response_, std::nullopt));
  GameResponseHeader header;
  read_values(reader, header.status);
  read_bounded_vector(reader, header.log_messages, 2 * GameLog::kBurstMessageCount);
  if (!reader.is_ok()) {
    return make_invalid_response_error("response");
  }
  for (const GameLogMessage& message : header.log_messages) {
    if (log_limiter_.try_acquire(context_.get_now())) {
      context_.io.report_event({to_event_kind(message.level), context_.get_now(), match_id_, term,
                                message.tick, message.text.substr(0, kMaxLogMessageBytes)});
    }
  }
  if (!header.status.is_ok()) {
    return truncate_game_error(header.status);
  }
  return reader.get_remaining();
}

}  // namespace tickwire
