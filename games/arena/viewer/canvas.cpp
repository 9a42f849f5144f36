#include "arena/viewer/canvas.h"

#include <SDL_ttf.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <string>
#include <vector>

namespace arena {
namespace {

constexpr int kWindowWidth = 1280;
constexpr int kWindowHeight = 720;
constexpr int kFontSize = 13;
constexpr std::uint64_t kMinFrameMilliseconds = 7;

// `get_opacity` receives the distance from the centre, which is 1 at the edge.
SDL_Texture* create_radial_texture(SDL_Renderer* renderer, float (*get_opacity)(float)) {
  constexpr int kSize = 32;
  constexpr float kRadius = kSize / 2.0F;
  std::vector<Color> pixels;
  for (int y = 0; y < kSize; ++y) {
    for (int x = 0; x < kSize; ++x) {
      const float distance = std::hypot(x + 0.5F - kRadius, y + 0.5F - kRadius) / kRadius;
      pixels.push_back(fade_color({255, 255, 255, 255}, get_opacity(std::min(distance, 1.0F))));
    }
  }
  SDL_Texture* texture =
      SDL_CreateTexture(renderer, SDL_PIXELFORMAT_RGBA32, SDL_TEXTUREACCESS_STATIC, kSize, kSize);
  SDL_UpdateTexture(texture, nullptr, pixels.data(), kSize * sizeof(Color));
  SDL_SetTextureScaleMode(texture, SDL_ScaleModeLinear);
  return texture;
}

Rectangle get_bounds(Point center, float radius) {
  return {center.x - radius, center.y - radius, 2 * radius, 2 * radius};
}

}  // namespace

Color fade_color(Color color, double opacity) {
  color.a = static_cast<std::uint8_t>(color.a * std::clamp(opacity, 0.0, 1.0));
  return color;
}

tickwire::Result<std::unique_ptr<Canvas>> Canvas::open(const char* title) {
  const auto make_sdl_error = [](const std::string& operation) {
    return tickwire::Status(tickwire::StatusCode::kUnavailable, operation + ": " + SDL_GetError());
  };
  std::unique_ptr<Canvas> canvas(new Canvas);
  if (SDL_Init(SDL_INIT_VIDEO) != 0 ||
      SDL_CreateWindowAndRenderer(kWindowWidth, kWindowHeight, SDL_WINDOW_RESIZABLE,
                                  &canvas->window_, &canvas->renderer_) != 0) {
    return make_sdl_error("cannot open a window");
  }
  // Without a display, SDL falls back to a driver that shows nothing.
  if (SDL_GetCurrentVideoDriver() == std::string_view("offscreen") &&
      SDL_getenv("SDL_VIDEODRIVER") == nullptr) {
    return tickwire::Status(tickwire::StatusCode::kUnavailable,
                            "cannot open a window: DISPLAY and WAYLAND_DISPLAY name no display");
  }
  if (!canvas->load_glyphs()) {
    return make_sdl_error("cannot load the font " ARENA_FONT_FILE);
  }
  SDL_SetWindowTitle(canvas->window_, title);
  SDL_SetRenderDrawBlendMode(canvas->renderer_, SDL_BLENDMODE_BLEND);
  canvas->circle_ = create_radial_texture(canvas->renderer_, [](float d) { return (1 - d) * 6; });
  canvas->glow_ =
      create_radial_texture(canvas->renderer_, [](float d) { return (1 - d) * (1 - d); });
  SDL_SetTextureBlendMode(canvas->circle_, SDL_BLENDMODE_BLEND);
  SDL_SetTextureBlendMode(canvas->glow_, SDL_BLENDMODE_ADD);
  return canvas;
}

Canvas::~Canvas() {
  SDL_DestroyRenderer(renderer_);
  SDL_DestroyWindow(window_);
  SDL_Quit();
}

bool Canvas::load_glyphs() {
  if (TTF_Init() != 0) {
    return false;
  }
  TTF_Font* font = TTF_OpenFont(ARENA_FONT_FILE, kFontSize);
  if (font != nullptr) {
    int advance = 0;
    TTF_GlyphMetrics(font, 'M', nullptr, nullptr, nullptr, nullptr, &advance);
    glyph_size_ = {static_cast<float>(advance), static_cast<float>(TTF_FontHeight(font))};
    for (std::size_t index = 0; index < glyphs_.size(); ++index) {
      SDL_Surface* surface =
          TTF_RenderGlyph_Blended(font, kFirstGlyph + index, {255, 255, 255, 255});
      glyphs_[index] = SDL_CreateTextureFromSurface(renderer_, surface);
      SDL_FreeSurface(surface);
    }
    TTF_CloseFont(font);
  }
  TTF_Quit();
  return glyph_size_.x > 0;
}

Point Canvas::get_size() const {
  int width = 0;
  int height = 0;
  SDL_GetWindowSize(window_, &width, &height);
  return {static_cast<float>(width), static_cast<float>(height)};
}

void Canvas::clear(Color color) {
  SDL_SetRenderDrawColor(renderer_, color.r, color.g, color.b, color.a);
  SDL_RenderClear(renderer_);
}

void Canvas::present() {
  SDL_RenderPresent(renderer_);
  const std::uint64_t elapsed_ms = SDL_GetTicks64() - last_present_ms_;
  SDL_Delay(kMinFrameMilliseconds - std::min(elapsed_ms, kMinFrameMilliseconds));
  last_present_ms_ = SDL_GetTicks64();
}

void Canvas::fill_rectangle(const Rectangle& rectangle, Color color) {
  SDL_SetRenderDrawColor(renderer_, color.r, color.g, color.b, color.a);
  SDL_RenderFillRectF(renderer_, &rectangle);
}

void Canvas::fill_triangle(const std::array<Point, 3>& corners, Color color) {
  const std::array<SDL_Vertex, 3> vertices{
      {{corners[0], color}, {corners[1], color}, {corners[2], color}}};
  SDL_RenderGeometry(renderer_, nullptr, vertices.data(), vertices.size(), nullptr, 0);
}

void Canvas::fill_circle(Point center, float radius, Color color) {
  draw_texture(circle_, get_bounds(center, radius), color);
}

void Canvas::draw_glow(Point center, float radius, Color color) {
  draw_texture(glow_, get_bounds(center, radius), color);
}

void Canvas::draw_ring(Point center, float radius, Color color) {
  std::vector<Point> points(16 + static_cast<std::size_t>(radius / 4));
  for (std::size_t index = 0; index < points.size(); ++index) {
    const float angle = 2 * std::numbers::pi_v<float> * index / (points.size() - 1);
    points[index] = {center.x + radius * std::cos(angle), center.y + radius * std::sin(angle)};
  }
  draw_lines(points, color);
}

void Canvas::draw_lines(std::span<const Point> points, Color color) {
  SDL_SetRenderDrawColor(renderer_, color.r, color.g, color.b, color.a);
  SDL_RenderDrawLinesF(renderer_, points.data(), static_cast<int>(points.size()));
}

void Canvas::draw_text(Point position, std::string_view text, Color color,
                       TextAlignment alignment) {
  float x = std::round(position.x - get_text_width(text) * static_cast<float>(alignment) / 2);
  for (const char character : text) {
    const bool is_printable = character >= kFirstGlyph && character <= kLastGlyph;
    SDL_Texture* glyph = glyphs_[(is_printable ? character : '?') - kFirstGlyph];
    int width = 0;
    SDL_QueryTexture(glyph, nullptr, nullptr, &width, nullptr);
    draw_texture(glyph, {x, std::round(position.y), static_cast<float>(width), glyph_size_.y},
                 color);
    x += glyph_size_.x;
  }
}

void Canvas::draw_texture(SDL_Texture* texture, const Rectangle& target, Color color) {
  SDL_SetTextureColorMod(texture, color.r, color.g, color.b);
  SDL_SetTextureAlphaMod(texture, color.a);
  SDL_RenderCopyF(renderer_, texture, nullptr, &target);
}

}  // namespace arena
