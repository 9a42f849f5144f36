// Error reporting for operations that can fail on valid programs.
#pragma once

#include <cstdint>
#include <optional>
#include <source_location>
#include <string>
#include <string_view>
#include <utility>

namespace tickwire {

enum class StatusCode : std::uint8_t {
  kOk,
  kInvalidArgument,     // The caller's input is wrong; a retry gives the same result.
  kNotFound,            // The named match, player or file does not exist.
  kAlreadyExists,       // The name is in use with different content.
  kUnauthenticated,     // A credential, token or authentication tag is wrong.
  kResourceExhausted,   // A limit on size, rate or load was reached.
  kFailedPrecondition,  // The operation is not valid in the current state.
  kUnavailable,         // A dependency did not answer; a retry may succeed.
  kDataLoss,            // Stored or received data is corrupt.
  kInternal,            // The game or the operating system failed.
};

// Returns the name of `code` in snake case, such as "invalid_argument".
[[nodiscard]] std::string_view to_string(StatusCode code);

// Success, or an error code with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message) : code_(code), message_(std::move(message)) {}

  [[nodiscard]] bool is_ok() const { return code_ == StatusCode::kOk; }
  [[nodiscard]] StatusCode get_code() const { return code_; }
  [[nodiscard]] const std::string& get_message() const { return message_; }

 private:
  StatusCode code_ = StatusCode::kOk;
  std::string message_;
};

// Prints `message` and `location` to standard error and aborts the process.
[[noreturn]] void fail_check(std::string_view message, const std::source_location& location);

// Aborts unless `condition` holds, in every build type. For invariants and documented
// preconditions only: invalid input from a user or the network returns a Status.
inline void check(bool condition, std::string_view message,
                  const std::source_location& location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    fail_check(message, location);
  }
}

// A value, or the error that prevented it. Accessing the value of an error aborts.
template <class Value>
class [[nodiscard]] Result {
 public:
  Result(Value value) : value_(std::move(value)) {}
  Result(Status error) : status_(std::move(error)) {
    check(!status_.is_ok(), "a Result without a value requires an error status");
  }

  [[nodiscard]] bool is_ok() const { return value_.has_value(); }
  [[nodiscard]] const Status& get_status() const { return status_; }

  Value& operator*() & { return get_value(*this); }
  const Value& operator*() const& { return get_value(*this); }
  Value&& operator*() && { return std::move(get_value(*this)); }
  Value* operator->() { return &get_value(*this); }
  const Value* operator->() const { return &get_value(*this); }

 private:
  template <class Self>
  static auto& get_value(Self& self) {
    if (!self.value_) {
      fail_check(self.status_.get_message(), std::source_location::current());
    }
    return *self.value_;
  }

  Status status_;
  std::optional<Value> value_;
};

}  // namespace tickwire
