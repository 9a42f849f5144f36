// The values that a query string carries as structured text.
#pragma once

#include "node/services/control.h"
#include "runtime/http/json_mapping.h"

namespace tickwire {

// The start of the feed is also the empty string.
[[nodiscard]] std::string format_feed_cursor(const FeedCursor& cursor);
[[nodiscard]] std::optional<FeedCursor> parse_feed_cursor(const std::string& text);
// Each element is NAME=VALUE. Has no value if one lacks the "=", or a name repeats.
[[nodiscard]] std::optional<MatchLabels> parse_labels(const std::vector<std::string>& elements);
[[nodiscard]] std::vector<std::string> format_labels(const MatchLabels& labels);

void map_feed_cursor(JsonMapper& mapper, const std::string& name, FeedCursor& cursor);
void map_label_filter(JsonMapper& mapper, const std::string& name, MatchLabels& labels);

}  // namespace tickwire
