// The outbox's work on the archive thread. All functions block in the file system.
#pragma once

#include "journal/archive_store.h"
#include "node/outbox/outbox_messages.h"
#include "store/store.h"

namespace tickwire {

struct CopySource {
  OutboxFile file;
  ResultCopy copy;
};

// What the files of one incarnation can contribute to its result.
struct OutboxContent {
  std::vector<CopySource> sources;
  WallTime creation_time;
};

}  // namespace tickwire
