#include "runtime/http/query_fields.h"

#include <fmt/ranges.h>

#include <charconv>

#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

template <class Integer>
bool parse_integer(std::string_view text, Integer& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size();
}

}  // namespace

std::string format_feed_cursor(const FeedCursor& cursor) {
  return fmt::format("{}-{}-{}", cursor.index, cursor.head_index,
                     cursor.head_time.time_since_epoch().count());
}

std::optional<FeedCursor> parse_feed_cursor(const std::string& text) {
  const std::vector<std::string> parts = split_text(text.empty() ? "0-0-0" : text, '-');
  FeedCursor cursor;
  Duration::rep time = 0;
  if (parts.size() != 3 || !parse_integer(parts[0], cursor.index) ||
      !parse_integer(parts[1], cursor.head_index) || !parse_integer(parts[2], time)) {
    return std::nullopt;
  }
  cursor.head_time = WallTime(Duration(time));
  return cursor;
}

std::optional<MatchLabels> parse_labels(const std::vector<std::string>& elements) {
  MatchLabels labels;
  for (const std::string& element : elements) {
    const std::size_t offset = element.find('=');
    if (offset == std::string::npos ||
        !labels.emplace(element.substr(0, offset), element.substr(offset + 1)).second) {
      return std::nullopt;
    }
  }
  return labels;
}

std::vector<std::string> format_labels(const MatchLabels& labels) {
  std::vector<std::string> elements;
  for (const auto& [name, value] : labels) {
    elements.push_back(fmt::format("{}={}", name, value));
  }
  return elements;
}

void map_feed_cursor(JsonMapper& mapper, const std::string& name, FeedCursor& cursor) {
  std::string text = format_feed_cursor(cursor);
  mapper.map(name, text);
  if (const std::optional<FeedCursor> parsed = parse_feed_cursor(text)) {
    cursor = *parsed;
  } else {
    mapper.reject_field(name, "a next_cursor of the feed", text);
  }
}

void map_label_filter(JsonMapper& mapper, const std::string& name, MatchLabels& labels) {
  std::vector<std::string> elements = format_labels(labels);
  mapper.map_list(name, elements);
  if (std::optional<MatchLabels> parsed = parse_labels(elements)) {
    labels = *std::move(parsed);
  } else {
    mapper.reject_field(name, "NAME=VALUE pairs with distinct names, separated by commas",
                        fmt::format("{}", fmt::join(elements, ",")));
  }
}

}  // namespace tickwire
