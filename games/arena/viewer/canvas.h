// A window with the few drawing operations that the viewer needs. Coordinates are in pixels.
#pragma once

#include <SDL.h>

#include <array>
#include <memory>
#include <span>
#include <string_view>

#include "tickwire/status.h"

namespace arena {

using Color = SDL_Color;
using Point = SDL_FPoint;
using Rectangle = SDL_FRect;

enum class TextAlignment : std::uint8_t { kLeft, kCenter, kRight };

inline constexpr Color kTextColor{226, 232, 240, 255};
inline constexpr Color kDimTextColor{134, 146, 168, 255};
inline constexpr Color kAccentColor{94, 234, 212, 255};
inline constexpr Color kWarningColor{248, 113, 113, 255};
inline constexpr Color kPanelColor{8, 11, 20, 215};
inline constexpr float kLineHeight = 18;

// `opacity` is from 0 to 1.
[[nodiscard]] Color fade_color(Color color, double opacity);

class Canvas {
 public:
  static tickwire::Result<std::unique_ptr<Canvas>> open(const char* title);
  Canvas(const Canvas&) = delete;
  Canvas& operator=(const Canvas&) = delete;
  ~Canvas();

  [[nodiscard]] Point get_size() const;
  // The font has a fixed pitch.
  [[nodiscard]] float get_text_width(std::string_view text) const {
    return static_cast<float>(text.size()) * glyph_size_.x;
  }

  void clear(Color color);
  // Shows the frame, and waits so that at most about 144 are drawn per second.
  void present();

  void fill_rectangle(const Rectangle& rectangle, Color color);
  void fill_triangle(const std::array<Point, 3>& corners, Color color);
  void fill_circle(Point center, float radius, Color color);
  // Adds light that fades towards `radius`.
  void draw_glow(Point center, float radius, Color color);
  void draw_ring(Point center, float radius, Color color);
  void draw_lines(std::span<const Point> points, Color color);
  void draw_line(Point from, Point to, Color color) { draw_lines(std::array{from, to}, color); }
  // `position` is at the top of the line. Bytes other than printable ASCII are drawn as "?".
  void draw_text(Point position, std::string_view text, Color color,
                 TextAlignment alignment = TextAlignment::kLeft);

 private:
  static constexpr char kFirstGlyph = ' ';
  static constexpr char kLastGlyph = '~';

  Canvas() = default;
  bool load_glyphs();
  void draw_texture(SDL_Texture* texture, const Rectangle& target, Color color);

  SDL_Window* window_ = nullptr;
  SDL_Renderer* renderer_ = nullptr;  // Owns the textures.
  SDL_Texture* circle_ = nullptr;
  SDL_Texture* glow_ = nullptr;
  std::array<SDL_Texture*, kLastGlyph - kFirstGlyph + 1> glyphs_{};
  Point glyph_size_{};
  std::uint64_t last_present_ms_ = 0;
};

}  // namespace arena
