// Binary encoding of structs from one list of fields, so that reading and writing cannot disagree.
//
//   struct Acknowledgement {
//     Term term = 0;
//     Tick tick = 0;
//     TICKWIRE_FIELDS(term, tick)
//   };
//
// Integers and enums are varints; the receiver validates the range of an enum. Containers carry
// their size, and a variant the index of its alternative, so alternatives may only be appended.
#pragma once

#include <array>
#include <bit>
#include <chrono>
#include <cstring>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "common/byte_stream.h"
#include "tickwire/address.h"
#include "tickwire/status.h"

// The functions are templates, so that a unit which serializes nothing does not pay to compile
// them.
#define TICKWIRE_FIELDS(...)                                       \
  using HasFields = void;                                          \
  void visit_fields(const auto& visitor) { visitor(__VA_ARGS__); } \
  void visit_fields(const auto& visitor) const { visitor(__VA_ARGS__); }

namespace tickwire {

// Specialize for a type that cannot declare TICKWIRE_FIELDS.
template <class Value>
struct Serializer;

template <class... Values>
void write_values(ByteWriter& writer, const Values&... values) {
  (Serializer<Values>::write(writer, values), ...);
}

template <class... Values>
void read_values(ByteReader& reader, Values&... values) {
  (Serializer<Values>::read(reader, values), ...);
}

template <class Value>
Bytes serialize(const Value& value) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, value);
  return bytes;
}

// Returns false unless `bytes` is exactly one encoded value. ByteSpan fields point into `bytes`.
template <class Value>
[[nodiscard]] bool deserialize(ByteSpan bytes, Value& value) {
  ByteReader reader(bytes);
  read_values(reader, value);
  return reader.is_complete();
}

template <class Value>
  requires requires { typename Value::HasFields; }
struct Serializer<Value> {
  static void write(ByteWriter& writer, const Value& value) {
    value.visit_fields([&](const auto&... fields) { write_values(writer, fields...); });
  }
  static void read(ByteReader& reader, Value& value) {
    value.visit_fields([&](auto&... fields) { read_values(reader, fields...); });
  }
};

template <std::integral Value>
struct Serializer<Value> {
  static void write(ByteWriter& writer, Value value) {
    if constexpr (std::is_signed_v<Value>) {
      writer.write_varint(encode_zigzag(value));
    } else {
      writer.write_varint(value);
    }
  }
  static void read(ByteReader& reader, Value& value) {
    const std::uint64_t encoded = reader.read_varint();
    const auto assign = [&](auto decoded) {
      value = static_cast<Value>(decoded);
      if (static_cast<decltype(decoded)>(value) != decoded) {
        reader.fail();
      }
    };
    if constexpr (std::is_signed_v<Value>) {
      assign(decode_zigzag(encoded));
    } else {
      assign(encoded);
    }
  }
};

template <class Value>
  requires std::is_enum_v<Value>
struct Serializer<Value> {
  static void write(ByteWriter& writer, Value value) {
    write_values(writer, static_cast<std::underlying_type_t<Value>>(value));
  }
  static void read(ByteReader& reader, Value& value) {
    std::underlying_type_t<Value> underlying{};
    read_values(reader, underlying);
    value = static_cast<Value>(underlying);
  }
};

template <>
struct Serializer<double> {
  static void write(ByteWriter& writer, double value) {
    writer.write_fixed(std::bit_cast<std::uint64_t>(value));
  }
  static void read(ByteReader& reader, double& value) {
    value = std::bit_cast<double>(reader.read_fixed<std::uint64_t>());
  }
};

template <>
struct Serializer<Duration> {
  static void write(ByteWriter& writer, Duration value) { write_values(writer, value.count()); }
  static void read(ByteReader& reader, Duration& value) {
    value = Duration(decode_zigzag(reader.read_varint()));
  }
};

template <class Clock>
struct Serializer<std::chrono::time_point<Clock, Duration>> {
  using Value = std::chrono::time_point<Clock, Duration>;
  static void write(ByteWriter& writer, Value value) {
    write_values(writer, value.time_since_epoch());
  }
  static void read(ByteReader& reader, Value& value) {
    value = Value(Duration(decode_zigzag(reader.read_varint())));
  }
};

template <class Value>
  requires std::same_as<Value, std::string> || std::same_as<Value, Bytes>
struct Serializer<Value> {
  static void write(ByteWriter& writer, const Value& value) {
    writer.write_sized_bytes(std::as_bytes(std::span(value)));
  }
  static void read(ByteReader& reader, Value& value) {
    const ByteSpan bytes = reader.read_sized_bytes();
    const auto* const begin = reinterpret_cast<const Value::value_type*>(bytes.data());
    value.assign(begin, begin + bytes.size());
  }
};

template <>
struct Serializer<ByteSpan> {
  static void write(ByteWriter& writer, ByteSpan value) { writer.write_sized_bytes(value); }
  static void read(ByteReader& reader, ByteSpan& value) { value = reader.read_sized_bytes(); }
};

template <class Element, std::size_t Size>
struct Serializer<std::array<Element, Size>> {
  static constexpr bool kIsRawByte =
      sizeof(Element) == 1 && std::is_scalar_v<Element> && !std::same_as<Element, bool>;

  static void write(ByteWriter& writer, const std::array<Element, Size>& value) {
    if constexpr (kIsRawByte) {
      writer.write_bytes(std::as_bytes(std::span(value)));
    } else {
      for (const Element& element : value) {
        write_values(writer, element);
      }
    }
  }
  static void read(ByteReader& reader, std::array<Element, Size>& value) {
    if constexpr (kIsRawByte) {
      value = {};
      if (const ByteSpan bytes = reader.read_bytes(Size); bytes.size() == Size) {
        std::memcpy(value.data(), bytes.data(), Size);
      }
    } else {
      for (Element& element : value) {
        read_values(reader, element);
      }
    }
  }
};

// Returns the size of a container. Each element takes at least one byte, which bounds the work.
inline std::size_t read_element_count(ByteReader& reader) {
  const std::uint64_t count = reader.read_varint();
  if (count > reader.get_remaining().size()) {
    reader.fail();
    return 0;
  }
  return count;
}

// Reads a vector of at most `max_count` elements, which bounds the memory of large elements.
template <class Element>
void read_bounded_vector(ByteReader& reader, std::vector<Element>& value, std::size_t max_count) {
  if (ByteReader(reader).read_varint() > max_count) {
    reader.fail();
  }
  read_values(reader, value);
}

template <class Element>
  requires(!std::same_as<Element, std::byte>)
struct Serializer<std::vector<Element>> {
  static void write(ByteWriter& writer, const std::vector<Element>& value) {
    writer.write_varint(value.size());
    for (const Element& element : value) {
      write_values(writer, element);
    }
  }
  static void read(ByteReader& reader, std::vector<Element>& value) {
    value.clear();
    for (std::size_t count = read_element_count(reader); count > 0 && reader.is_ok(); --count) {
      read_values(reader, value.emplace_back());
    }
  }
};

template <class Key, class Mapped, class Compare>
struct Serializer<std::map<Key, Mapped, Compare>> {
  static void write(ByteWriter& writer, const std::map<Key, Mapped, Compare>& value) {
    writer.write_varint(value.size());
    for (const auto& [key, mapped] : value) {
      write_values(writer, key, mapped);
    }
  }
  static void read(ByteReader& reader, std::map<Key, Mapped, Compare>& value) {
    value.clear();
    for (std::size_t count = read_element_count(reader); count > 0 && reader.is_ok(); --count) {
      Key key{};
      read_values(reader, key);
      read_values(reader, value[key]);
    }
  }
};

template <class Element>
struct Serializer<std::optional<Element>> {
  static void write(ByteWriter& writer, const std::optional<Element>& value) {
    write_values(writer, value.has_value());
    if (value) {
      write_values(writer, *value);
    }
  }
  static void read(ByteReader& reader, std::optional<Element>& value) {
    bool has_value = false;
    read_values(reader, has_value);
    value.reset();
    if (has_value) {
      read_values(reader, value.emplace(Element{}));
    }
  }
};

template <class... Alternatives>
struct Serializer<std::variant<Alternatives...>> {
  using Value = std::variant<Alternatives...>;
  static void write(ByteWriter& writer, const Value& value) {
    std::visit([&](const auto& alternative) { write_values(writer, value.index(), alternative); },
               value);
  }
  static void read(ByteReader& reader, Value& value) {
    const std::uint64_t index = reader.read_varint();
    std::uint64_t candidate = 0;
    const bool is_known = ((candidate++ == index &&
                            (read_values(reader, value.template emplace<Alternatives>()), true)) ||
                           ...);
    if (!is_known) {
      reader.fail();
    }
  }
};

// Structs without fields, such as std::monostate, take no bytes.
template <class Value>
  requires std::is_empty_v<Value>
struct Serializer<Value> {
  static void write(ByteWriter& /*writer*/, const Value& /*value*/) {}
  static void read(ByteReader& /*reader*/, Value& /*value*/) {}
};

template <>
struct Serializer<Address> {
  static void write(ByteWriter& writer, const Address& value) {
    write_values(writer, value.ip, value.port);
  }
  static void read(ByteReader& reader, Address& value) {
    read_values(reader, value.ip, value.port);
  }
};

template <>
struct Serializer<Status> {
  static void write(ByteWriter& writer, const Status& value) {
    write_values(writer, value.get_code(), value.get_message());
  }
  static void read(ByteReader& reader, Status& value) {
    StatusCode code{};
    std::string message;
    read_values(reader, code, message);
    if (code > StatusCode::kInternal) {
      reader.fail();
      return;
    }
    value = Status(code, std::move(message));
  }
};

}  // namespace tickwire
