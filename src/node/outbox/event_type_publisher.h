// Keeps the event types of each build that has used the data directory, and writes them to the
// store. A retained result that returns after a restore is then decodable without its build.
#pragma once

#include <map>
#include <set>

#include "node/services/service_context.h"

namespace tickwire {

class EventTypePublisher {
 public:
  explicit EventTypePublisher(ServiceContext& context);

  // True if the store has confirmed every build since the last `repeat_publication`.
  [[nodiscard]] bool is_published() const;
  // For a store that may have lost the types.
  void repeat_publication();
  // Deletes the files of earlier runs' builds, except those of `used_builds`.
  void delete_unused_builds(const std::set<std::string>& used_builds);

 private:
  enum class State : std::uint8_t { kUnpublished, kSubmitted, kPublished };
  struct BuildTypes {
    Bytes event_types;
    State state = State::kUnpublished;
  };

  void exchange_files();
  void publish_builds();

  ServiceContext& context_;
  std::map<std::string, BuildTypes> builds_;
  std::uint64_t repetition_count_ = 0;
  bool is_loaded_ = false;
};

}  // namespace tickwire
