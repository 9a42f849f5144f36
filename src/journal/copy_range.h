#pragma once

#include "journal/record.h"

namespace tickwire {

// The part of a match's history that a copy holds.
struct CopyRange {
  LogPosition position;
  EventSequence first_event = 1;

  // True if a copy with `other` has no saved event that this range lacks.
  [[nodiscard]] bool contains(const CopyRange& other) const {
    return other.position <= position && other.first_event >= first_event;
  }

  TICKWIRE_FIELDS(position, first_event)
  bool operator==(const CopyRange&) const = default;
};

}  // namespace tickwire
