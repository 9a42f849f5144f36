// Runs code on every instruction set that the build contains and the CPU supports.
#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace tickwire {

template <class Function>
void for_each_simd_target(Function run) {
  // Only some files are compiled for AVX3_DL. The others then use the next target.
  const std::int64_t targets = hwy::SupportedTargets() & (HWY_TARGETS | HWY_AVX3_DL);
  for (std::int64_t rest = targets; rest != 0; rest &= rest - 1) {
    SCOPED_TRACE(hwy::TargetName(rest & -rest));
    hwy::SetSupportedTargetsForTest(rest);
    run();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace tickwire
