// Godot's Variant, through version 1.0 of the GDNative core API, which every Godot 3 provides.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace tickwire::godot {

using Bytes = std::vector<std::uint8_t>;

// The storage of a godot_variant, and that of an array or a string.
struct RawVariant {
  std::array<std::int64_t, 3> words;
};
struct RawHandle {
  void* pointer;
};

class Variant {
 public:
  Variant();
  explicit Variant(RawVariant raw) : raw_(raw) {}
  Variant(std::int64_t value);
  Variant(double value);
  Variant(const char* text);
  Variant(const Bytes& bytes);
  Variant(const std::vector<Variant>& elements);
  Variant(const Variant& other);
  Variant& operator=(const Variant&) = delete;
  ~Variant();

  // Each throws std::invalid_argument for another type. A boolean is also an integer, and an
  // integer also a real number.
  [[nodiscard]] std::int64_t to_int() const;
  [[nodiscard]] double to_real() const;
  [[nodiscard]] std::string to_string() const;
  [[nodiscard]] Bytes to_bytes() const;
  [[nodiscard]] std::vector<Variant> to_array() const;

  // Returns false if the object is gone or lacks the method.
  [[nodiscard]] bool call_method(const char* name, const std::vector<Variant>& arguments) const;
  // Passes the ownership on, and leaves null.
  RawVariant release();

 private:
  RawVariant raw_{};
};

std::vector<Variant> list_elements(const RawHandle& array);
// Writes to Godot's error output.
void print_error(const char* function_name, const char* message);

}  // namespace tickwire::godot
