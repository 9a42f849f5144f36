// Removes the passwords of URLs from text that may reach a terminal or a log.
#pragma once

#include <string>
#include <string_view>

namespace tickwire {

// Replaces the password in "SCHEME://USER:PASSWORD@", and all that follows "password=", with "***".
// `value` is one argument or setting, whose password may have any unescaped character.
std::string redact_value(std::string_view value);

// Applies `redact_value` to each word of `message`.
std::string redact_message(std::string_view message);

}  // namespace tickwire
