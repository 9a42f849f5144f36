// The API's responses as text for a terminal.
#pragma once

#include <string>
#include <vector>

#include "runtime/http/api_codec.h"

namespace tickwire {

// Returns "all", "group N" or "player N".
std::string format_audience(const Audience& audience);

// Returns the rows as lines with aligned columns.
std::string format_table(const std::vector<std::vector<std::string>>& rows);

// Ends with a newline unless it is empty. Control characters from a game are escaped.
std::string format_response(const ControlResponseBody& body);

// Prints the body of a successful response, and returns the response's status.
Status print_response(const ControlResponse& response, bool prints_json);

}  // namespace tickwire
