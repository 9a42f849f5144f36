#include "journal/intact_page_export.h"

#include "common/error.h"

namespace tickwire {

Result<std::vector<MatchExport>> export_intact_pages(const ArchiveReader& archive) {
  std::vector<MatchExport> outputs;
  for (const SequenceRange& range : archive.list_intact_ranges()) {
    MatchExport output{archive.get_summary(), EventLog(range.first)};
    if (range.first != output.summary.first_event) {
      output.summary.first_event = range.first;
      output.summary.history_term = output.summary.position.term;
    }
    if (range.first < range.end) {
      TICKWIRE_RETURN_IF_ERROR(archive.read_events(range.first, [&](const EventView& event) {
        output.events.append(event, {});
        return event.sequence + 1 < range.end;
      }));
    }
    outputs.push_back(std::move(output));
  }
  return outputs;
}

}  // namespace tickwire
