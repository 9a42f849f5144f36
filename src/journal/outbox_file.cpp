#include "journal/outbox_file.h"

#include <charconv>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::string_view kNamePrefix = "outbox-";
constexpr std::string_view kNameSuffix = ".twa";

// Removes the last dot of `text` and the number after it. Returns 0 if there is none.
std::uint64_t take_last_number(std::string_view& text, int base) {
  std::uint64_t number = 0;
  if (const std::size_t dot = text.rfind('.'); dot != std::string_view::npos) {
    std::from_chars(text.data() + dot + 1, text.data() + text.size(), number, base);
    text = text.substr(0, dot);
  }
  return number;
}

}  // namespace

std::string OutboxFile::get_name() const {
  return fmt::format("{}{}.{:016x}.{:016x}.{}{}", kNamePrefix, match_id, incarnation, replica_id,
                     first_event, kNameSuffix);
}

std::optional<OutboxFile> parse_outbox_name(std::string_view name) {
  if (!name.starts_with(kNamePrefix) || !name.ends_with(kNameSuffix)) {
    return std::nullopt;
  }
  std::string_view fields = name.substr(kNamePrefix.size());
  fields.remove_suffix(kNameSuffix.size());
  OutboxFile file;
  file.first_event = take_last_number(fields, 10);
  file.replica_id = take_last_number(fields, 16);
  file.incarnation = take_last_number(fields, 16);
  file.match_id = fields;
  const bool is_valid =
      file.get_name() == name && validate_identifier("match_id", file.match_id).is_ok();
  return is_valid ? std::optional(std::move(file)) : std::nullopt;
}

Result<std::vector<OutboxFile>> list_outbox_files(const FileSystem& files) {
  const auto infos = files.list_files();
  TICKWIRE_RETURN_IF_ERROR(infos);
  std::vector<OutboxFile> outbox_files;
  for (const FileInfo& info : *infos) {
    if (std::optional<OutboxFile> file = parse_outbox_name(info.name)) {
      outbox_files.push_back(*std::move(file));
    }
  }
  return outbox_files;
}

}  // namespace tickwire
