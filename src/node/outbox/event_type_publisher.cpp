#include "node/outbox/event_type_publisher.h"

#include <xxhash.h>

#include "journal/archive_store.h"
#include "match/envelope.h"
#include "match/event_types.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::string_view kFilePrefix = "event-types-";
constexpr Duration kWriteRetryDelay = 10s;

struct EventTypeFile {
  std::string build;
  Bytes event_types;
  TICKWIRE_FIELDS(build, event_types)
  bool operator==(const EventTypeFile&) const = default;
};

std::string make_file_name(const std::string& build) {
  return fmt::format("{}{:016x}.twt", kFilePrefix, XXH3_64bits(build.data(), build.size()));
}

// Omits the unreadable ones.
std::vector<EventTypeFile> read_files(const FileSystem& files) {
  std::vector<EventTypeFile> contents;
  const Result<std::vector<FileInfo>> infos = files.list_files();
  if (!infos.is_ok()) {
    return contents;
  }
  Bytes bytes;
  for (const auto& [name, size] : *infos) {
    if (name.starts_with(kFilePrefix) && files.read_file(name, 0, size, bytes).is_ok()) {
      const Result<ByteSpan> content = unwrap_content(name, kFormatVersion, bytes);
      if (EventTypeFile file; content.is_ok() && deserialize(*content, file)) {
        contents.push_back(std::move(file));
      }
    }
  }
  return contents;
}

}  // namespace

EventTypePublisher::EventTypePublisher(ServiceContext& context) : context_(context) {
  builds_[context_.game.build] = {serialize(list_event_layouts(*context_.game.schema))};
  // Also repeats the requests that have failed.
  context_.messages.subscribe<HeartbeatReceipt>(
      [this](const HeartbeatReceipt& /*receipt*/) { publish_builds(); });
  context_.scheduler.run_after(0s, [this] {
    publish_builds();
    exchange_files();
  });
}

bool EventTypePublisher::is_published() const {
  return is_loaded_ && std::ranges::all_of(builds_, [](const auto& entry) {
           return entry.second.state == State::kPublished;
         });
}

void EventTypePublisher::repeat_publication() {
  ++repetition_count_;
  for (auto& [build, types] : builds_) {
    types.state = State::kUnpublished;
  }
  publish_builds();
}

void EventTypePublisher::delete_unused_builds(const std::set<std::string>& used_builds) {
  std::erase_if(builds_, [&](const auto& entry) {
    if (entry.first == context_.game.build || used_builds.contains(entry.first)) {
      return false;
    }
    // After an error, the next start tries again.
    context_.archive.submit(
        [name = make_file_name(entry.first)](ArchiveStore& store) {
          return store.get_files().remove_file(name);
        },
        [](const Status& /*status*/) {});
    return true;
  });
}

// Reads the files of earlier runs, and writes that of this build.
void EventTypePublisher::exchange_files() {
  context_.archive.submit(
      [own_file = EventTypeFile{context_.game.build, builds_.at(context_.game.build).event_types}](
          ArchiveStore& store) {
        std::vector<EventTypeFile> files = read_files(store.get_files());
        const bool is_written = std::ranges::count(files, own_file) > 0 ||
                                store
                                    .replace_file(make_file_name(own_file.build),
                                                  wrap_content(kFormatVersion, serialize(own_file)))
                                    .is_ok();
        return std::pair(std::move(files), is_written);
      },
      [this](const std::pair<std::vector<EventTypeFile>, bool>& outcome) {
        const auto& [files, is_written] = outcome;
        for (const EventTypeFile& file : files) {
          builds_.try_emplace(file.build, BuildTypes{file.event_types});
        }
        is_loaded_ = true;
        if (!is_written) {
          context_.scheduler.run_after(kWriteRetryDelay, [this] { exchange_files(); });
        }
      });
}

void EventTypePublisher::publish_builds() {
  for (auto& [build, types] : builds_) {
    if (types.state != State::kUnpublished) {
      continue;
    }
    types.state = State::kSubmitted;
    context_.store.submit(
        StoreExchangeEventTypes{build, types.event_types},
        [this, name = build, count = repetition_count_](const Result<Bytes>& response) {
          if (const auto entry = builds_.find(name);
              entry != builds_.end() && count == repetition_count_) {
            entry->second.state = response.is_ok() ? State::kPublished : State::kUnpublished;
          }
        });
  }
}

}  // namespace tickwire
