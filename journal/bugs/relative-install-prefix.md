# An installation with a relative prefix failed

**Found by** running `cmake --install` with a relative `--prefix` while fixing other bugs.

**Cause.** The script that rewrites the manual's links passed relative paths to `file(RELATIVE_PATH)`.

**Fix.** It makes the prefix absolute first.

**Test.** `scripts/test_packaging.sh` installs with a relative prefix.
