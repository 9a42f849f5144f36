// Turns Status values and exceptions into tw_status codes.
#pragma once

#include <memory>
#include <new>

#include "common/error.h"
#include "common/time.h"
#include "tickwire/schema.h"
#include "tickwire/tickwire.h"

struct tw_schema {
  std::shared_ptr<const tickwire::Schema> schema;
};

namespace tickwire::c_api {

static_assert(TW_INVALID_ARGUMENT == static_cast<int>(StatusCode::kInvalidArgument));
static_assert(TW_NOT_FOUND == static_cast<int>(StatusCode::kNotFound));
static_assert(TW_UNAUTHENTICATED == static_cast<int>(StatusCode::kUnauthenticated));
static_assert(TW_RESOURCE_EXHAUSTED == static_cast<int>(StatusCode::kResourceExhausted));
static_assert(TW_FAILED_PRECONDITION == static_cast<int>(StatusCode::kFailedPrecondition));
static_assert(TW_DATA_LOSS == static_cast<int>(StatusCode::kDataLoss));
static_assert(TW_INTERNAL == static_cast<int>(StatusCode::kInternal));

// Does not allocate. `error` may be null.
inline tw_status store_error(tw_error* error, tw_status status, std::string_view message) {
  if (error != nullptr) {
    error->message[message.copy(error->message, sizeof error->message - 1)] = '\0';
  }
  return status;
}

// Runs `body`, which returns a Status.
template <class Body>
tw_status run_guarded(tw_error* error, Body body) noexcept {
  try {
    const Status status = body();
    return status.is_ok() ? TW_OK
                          : store_error(error, static_cast<tw_status>(status.get_code()),
                                        status.get_message());
  } catch (const std::bad_alloc&) {
    return store_error(error, TW_RESOURCE_EXHAUSTED, "out of memory");
  } catch (const std::exception& exception) {
    return store_error(error, TW_INTERNAL, exception.what());
  } catch (...) {
    return store_error(error, TW_INTERNAL, "a callback threw an exception");
  }
}

// A pointer to `count` elements may be null only if `count` is 0.
template <class Element>
Status check_pointer(std::string_view name, const Element* pointer, std::size_t count = 1) {
  if (pointer == nullptr && count > 0) {
    return make_error(StatusCode::kInvalidArgument, "{} is NULL", name);
  }
  return {};
}

inline Status read_duration(std::string_view name, double milliseconds, Duration& duration) {
  constexpr double kMaxDurationMs = 3'600'000;
  if (!(milliseconds >= 0 && milliseconds <= kMaxDurationMs)) {
    return make_error(StatusCode::kInvalidArgument, "{} ({}) must be from 0 to {}", name,
                      milliseconds, kMaxDurationMs);
  }
  duration = from_milliseconds(milliseconds);
  return {};
}

inline ByteSpan to_bytes(const void* bytes, std::size_t size) {
  return {static_cast<const std::byte*>(bytes), size};
}

// Returns null if an index is out of range.
inline const FieldInfo* find_field_info(const Schema& schema, tw_field field) {
  const std::vector<TypeInfo>& types = schema.get_types();
  if (field.type_index >= types.size() ||
      field.field_index >= types[field.type_index].fields.size()) {
    return nullptr;
  }
  return &types[field.type_index].fields[field.field_index];
}

}  // namespace tickwire::c_api

// Returns from the calling function if the pointer argument `name` is null.
#define TICKWIRE_REQUIRE_POINTER(name, ...) \
  TICKWIRE_RETURN_IF_ERROR(::tickwire::c_api::check_pointer(#name, name __VA_OPT__(, ) __VA_ARGS__))
