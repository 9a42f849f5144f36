# CI failed on a full disk

**Found by** CI, whose output had "No space left on device" from `initdb`, `ar` and CPack.

**Cause.** A run took up to 19 GB, on a disk that other builds had filled. Before the disk was full, four end-to-end tests failed because
their nodes had less than `journal.min_free_mib`.

**Fix.** Programs have compressed debug sections, and CI deletes the objects, libraries and precompiled headers of each sanitizer build
once it is linked. `scripts/test.sh` checks the free space at its start and before the real-time tests. Local clusters, and tests that are not
about that limit, set it to 1 MiB.

While several checkouts shared a cache, ccache also returned the precompiled header of another edit. It hashes an outdated one that is about
to be rebuilt, and ignores a changed comment. So `scripts/run_ccache.sh` deletes that file first, and uses the depend mode.

**Test.** Each of the four tests passed once on a file system of 250 MiB. Four tests at a time still fill 120 MiB and fail, which the
check of the free space prevents.
