#pragma once

#include "runtime/replays/object_store.h"

namespace tickwire {

// Writes the logs of every incarnation of `match_id` as a journal into `output`, which must have no
// files. Returns kNotFound if the bucket has no initial checkpoint of the match.
Status download_match(ObjectStore& store, const std::string& match_id, FileSystem& output);

}  // namespace tickwire
