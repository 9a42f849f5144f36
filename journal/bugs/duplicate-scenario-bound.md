# A scenario could state one bound twice

**Found by** the fuzzer of scenario files.

**Cause.** `a.b` and `"a.b"` are different TOML keys, but name the same bound. The reader accepted both, and the printed
scenario then had one key twice and could not be read.

**Fix.** The reader refuses the second.

**Test.** The table of invalid files in `tests/scenario/scenario_file_test.cpp`.
