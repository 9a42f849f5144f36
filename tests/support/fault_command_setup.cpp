// Linked into each test program that may create a match with `allows_fault_injection`.
#include "test_support/fault_commands.h"

namespace {

[[maybe_unused]] const bool kAreFaultCommandsInstalled = (tickwire::install_fault_commands(), true);

}  // namespace
