// A "postgresql://" URL, split into its servers so that each can be tried with its own timeout.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "tickwire/status.h"

namespace tickwire {

using PostgresSettings = std::map<std::string, std::string>;  // By libpq's keyword.

// Returns the settings of each server, at least one. `sslmode` defaults to "verify-full". The error
// does not quote `url`.
Result<std::vector<PostgresSettings>> parse_postgres_url(const std::string& url);

// Returns "host:port".
[[nodiscard]] std::string describe_postgres_server(const PostgresSettings& settings);

}  // namespace tickwire
