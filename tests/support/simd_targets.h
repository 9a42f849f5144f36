// Runs code on every instruction set that the build contains and the CPU supports.
#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace tickwire {

template <class Function>
void for_each_simd_target(Function run) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    run();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace tickwire
