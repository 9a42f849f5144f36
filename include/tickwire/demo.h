// Plays a demo: the recorded views and events of one viewer. It needs neither a server nor the
// game's build. docs/demos.md is the manual.
#pragma once

#include <memory>
#include <optional>

#include "tickwire/client.h"

namespace tickwire {

struct DemoInfo {
  std::shared_ptr<const Schema> schema;  // From the demo itself.
  SessionInfo session;
  Tick first_tick = 0;
  Tick last_tick = 0;
  // The bytes of segments that are truncated or fail their checksum. Playback skips them.
  std::size_t damaged_byte_count = 0;
};

// Performs no I/O and reads no clock. Not thread-safe. In each frame:
//
//   player.advance(player.get_render_tick() + elapsed_seconds * tick_rate);
//   while (auto event = player.poll_event()) { show it }
//   draw player.get_frame()
class DemoPlayer {
 public:
  // Starts at the first tick. `listener` must outlive the player, and gets only `handle_view`, from
  // within `advance` and `seek`. Fails if `demo` has no intact view.
  static Result<DemoPlayer> open(Bytes demo, ClientListener* listener = nullptr);

  ~DemoPlayer();
  DemoPlayer(DemoPlayer&&) noexcept;
  DemoPlayer& operator=(DemoPlayer&&) noexcept;

  // Both clamp `render_tick` to the demo's ticks. They return kDataLoss at a malformed view, and
  // the frame is then an earlier or later intact one.
  //
  // Plays forward, with each view and event on the way. Does not go back.
  Status advance(double render_tick);
  // Jumps in either direction, and skips the events before `render_tick`. The listener gets one
  // view, whose differences from the previous one are kEntered, kLeft and kTeleported.
  Status seek(double render_tick);

  // Adds a demo of the same viewer that starts after this one's last tick, and returns its first
  // tick. An error changes nothing.
  Result<Tick> append(Bytes demo);
  // Frees those of the opened and appended demos that end before both `tick` and the frame.
  void discard_before(Tick tick);

  // Returns the next event whose tick has been reached.
  [[nodiscard]] std::optional<Event> poll_event();

  // The references are valid until the next `advance` or `seek`.
  [[nodiscard]] RenderFrame get_frame() const;
  [[nodiscard]] double get_render_tick() const;
  [[nodiscard]] const DemoInfo& get_info() const;

 private:
  class Implementation;
  explicit DemoPlayer(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
