// Exports a lambda as a function for GDNative.call_native. In GDScript, an object id, a field and a
// pointer are each one integer, and the null id is 0.
#pragma once

#include <stdexcept>
#include <tuple>
#include <utility>

#include "tickwire/tickwire.h"
#include "variant.h"

namespace tickwire::godot {

template <class Value>
Variant to_variant(const Value& value) {
  if constexpr (std::is_same_v<Value, tw_object_id>) {
    return std::int64_t{value.generation} << 16 | value.index;
  } else if constexpr (std::is_same_v<Value, tw_field>) {
    return std::int64_t{value.type_index} << 32 | value.field_index;
  } else if constexpr (std::is_constructible_v<Variant, Value>) {
    return Variant(value);
  } else if constexpr (std::is_integral_v<Value>) {
    return static_cast<std::int64_t>(value);
  } else if constexpr (std::is_pointer_v<Value>) {
    return static_cast<std::int64_t>(reinterpret_cast<std::intptr_t>(value));
  } else {
    std::vector<Variant> elements;
    elements.reserve(std::size(value));
    for (const auto& element : value) {
      elements.push_back(to_variant(element));
    }
    return elements;
  }
}

template <class... Values>
std::vector<Variant> make_array(const Values&... values) {
  return {to_variant(values)...};
}

template <class Value>
Value from_variant(const Variant& variant) {
  if constexpr (std::is_same_v<Value, Variant>) {
    return variant;
  } else if constexpr (std::is_same_v<Value, double>) {
    return variant.to_real();
  } else if constexpr (std::is_same_v<Value, std::string>) {
    return variant.to_string();
  } else if constexpr (std::is_same_v<Value, Bytes>) {
    return variant.to_bytes();
  } else if constexpr (std::is_same_v<Value, tw_object_id>) {
    const auto bits = from_variant<std::uint32_t>(variant);
    return {static_cast<std::uint16_t>(bits), static_cast<std::uint16_t>(bits >> 16)};
  } else if constexpr (std::is_same_v<Value, tw_field>) {
    const std::int64_t bits = variant.to_int();
    return {static_cast<std::uint32_t>(bits >> 32), static_cast<std::uint32_t>(bits)};
  } else if constexpr (std::is_pointer_v<Value>) {
    return reinterpret_cast<Value>(variant.to_int());  // NOLINT(performance-no-int-to-ptr)
  } else if constexpr (std::is_integral_v<Value>) {
    const std::int64_t value = variant.to_int();
    if (!std::in_range<Value>(value)) {
      throw std::invalid_argument("(" + std::to_string(value) + ") is out of range");
    }
    return static_cast<Value>(value);
  } else {
    Value values;
    for (const Variant& element : variant.to_array()) {
      values.push_back(from_variant<typename Value::value_type>(element));
    }
    return values;
  }
}

// Argument 0 is the handle, so the others have the positions of the GDScript method's.
template <class Value>
Value convert_argument(const std::vector<Variant>& arguments, std::size_t index) {
  try {
    return from_variant<Value>(arguments.at(index));
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument("argument " + std::to_string(index) + " " + error.what());
  }
}

// Prints an exception as an error, and returns null for it.
template <class Result, class... Parameters>
RawVariant run_function(const char* name, const RawHandle& array,
                        Result (*function)(Parameters...)) {
  try {
    const std::vector<Variant> arguments = list_elements(array);
    auto values = [&]<std::size_t... kIndices>(std::index_sequence<kIndices...>) {
      return std::tuple<std::decay_t<Parameters>...>{
          convert_argument<std::decay_t<Parameters>>(arguments, kIndices)...};
    }(std::index_sequence_for<Parameters...>());
    if constexpr (std::is_void_v<Result>) {
      std::apply(function, values);
    } else {
      return to_variant(std::apply(function, values)).release();
    }
  } catch (const std::exception& error) {
    print_error(name, error.what());
  }
  return Variant().release();
}

// Returns the elements that `read(elements, capacity, &count)` stores.
template <class Element, class Reader>
std::vector<Element> read_elements(Reader read) {
  std::size_t count = 0;
  read(static_cast<Element*>(nullptr), 0, &count);
  std::vector<Element> elements(count);
  read(elements.data(), elements.size(), &count);
  return elements;
}

}  // namespace tickwire::godot

#define TICKWIRE_GODOT_FUNCTION(name, ...)                                   \
  extern "C" TW_API RawVariant tickwire_##name(const RawHandle* arguments) { \
    return run_function(#name, *arguments, +(__VA_ARGS__));                  \
  }
