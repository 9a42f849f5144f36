// Plays a match's broadcast, whose segments the game fetches with its own HTTP client.
// docs/broadcast.md is the manual.
#pragma once

#include <string>

#include "tickwire/demo.h"

namespace tickwire {

enum class BroadcastState : std::uint8_t {
  kBuffering,  // At the start, and when the next segment is late. The frame stands still.
  kPlaying,
  kEnded,  // The last segment has been played.
};

// Performs no I/O and reads no clock. Not thread-safe. In each frame:
//
//   if (auto name = broadcast.poll_request(now)) { start a GET of broadcast_url + *name }
//   if (that GET has finished) { broadcast.handle_response(status_code, body, now); }
//   broadcast.advance(now);
//   if (DemoPlayer* demo = broadcast.find_demo()) { use demo->poll_event() and demo->get_frame() }
class BroadcastPlayer {
 public:
  // Starts at the newest segment. `listener` is as for DemoPlayer::open.
  explicit BroadcastPlayer(ClientListener* listener = nullptr);
  ~BroadcastPlayer();
  BroadcastPlayer(BroadcastPlayer&&) noexcept;
  BroadcastPlayer& operator=(BroadcastPlayer&&) noexcept;

  // Returns the name of the segment to fetch now, and then nullopt until `handle_response`.
  [[nodiscard]] std::optional<std::string> poll_request(TimePoint now);
  // Pass 0 as `status_code` if the request has failed or timed out. Returns kUnauthenticated if the
  // URL is refused, and kDataLoss if `body` is not the requested segment. The player repeats the
  // request after every failure.
  Status handle_response(int status_code, Bytes body, TimePoint now);
  // Plays the time since the previous call.
  Status advance(TimePoint now);

  [[nodiscard]] BroadcastState get_state() const;
  // Null before the first segment. It holds the last 10 s and the buffered views.
  [[nodiscard]] DemoPlayer* find_demo();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
