# `to_string` crashed in a GCC program with libraries from Clang

**Found by** a [model-run test](../control-plane-check.md) that had mixed the two builds.

**Cause.** GCC 12 passes an 8-bit enum with whatever the register's upper bits hold. Clang 19 checked the low 8 bits, and indexed with all 32.

**Fix.** The four public functions that index a table by such an argument first store it in a volatile byte. Other functions that take such
an enum by value were not examined. The C API has no 8-bit enum.

**Test.** `EnumArgumentTest`, which can fail only in the builds by Clang.
