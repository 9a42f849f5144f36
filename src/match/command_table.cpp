#include "match/command_table.h"

#include <xxhash.h>

namespace tickwire {
namespace {

std::size_t count_record_bytes(const CommandRecord& record) {
  constexpr std::size_t kRecordOverheadBytes = 16;
  return kRecordOverheadBytes + record.command_id.size() + record.reply.size();
}

}  // namespace

std::uint64_t hash_command(std::string_view command) {
  return XXH3_64bits(command.data(), command.size());
}

const CommandRecord* CommandTable::find_record(std::string_view command_id) const {
  const auto entry = record_indices_.find(command_id);
  return entry == record_indices_.end() ? nullptr : &records_[entry->second];
}

void CommandTable::record_frame(const Frame& frame) {
  has_applied_command_ |= !frame.backend_commands.empty();
  for (std::size_t index = 0; index < frame.command_receipts.size(); ++index) {
    if (const CommandReceipt& receipt = frame.command_receipts[index];
        !receipt.command_id.empty()) {
      add_record({receipt.command_id, hash_command(frame.backend_commands[index]), frame.tick,
                  receipt.reply});
    }
  }
}

void CommandTable::add_record(CommandRecord record) {
  if (record_indices_.emplace(record.command_id, records_.size()).second) {
    byte_count_ += count_record_bytes(record);
    records_.push_back(std::move(record));
  }
}

void CommandTable::save(ByteWriter& writer) const {
  write_values(writer, has_applied_command_, records_.size());
  for (const CommandRecord& record : records_) {
    write_values(writer, record);
  }
}

void CommandTable::load(ByteReader& reader) {
  read_values(reader, has_applied_command_);
  for (std::size_t count = read_element_count(reader); count > 0 && reader.is_ok(); --count) {
    CommandRecord record;
    read_values(reader, record);
    add_record(std::move(record));
  }
}

}  // namespace tickwire
