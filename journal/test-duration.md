# The duration of the tests

**Problem.** `scripts/test.sh` took 1,640 to 1,740 s on 32 cores. About 1,120 s of it kept every core busy with builds, the lint and
the simulated tests. The remaining 610 s were real-time stages that ran one after another and mostly waited.

| Change | Effect |
| --- | --- |
| clang-tidy 22 in place of 19. It skips system headers. | 5.5 s against 23 s on two sampled files |
| `-O1` for the test files of the release preset | 11.5 s against 16 s on one sampled file |
| Precompiled headers for the large targets | Not measured alone |
| The end-to-end tests of the three presets overlap each other and the client, packaging and viewer tests. | Not measured alone. They took 375 s and 235 s before. |

The lint configures without precompiled headers, because clang-tidy 22 cannot read those of Clang 19.

A mistake: on a machine that also ran other work, the builds starved at `nice` 10 behind the tests, and one preset took 12 minutes.
Only a run on an idle machine says anything about the duration.

**Result.** With an empty cache on an idle machine, cdb2196f takes 1,652 s, so the goal of 1,200 s is not met. The gains paid for the
tests of the store, game processes, engines and the models.

| Stage, with the tests of earlier presets beside it | Ends at, s |
| --- | --- |
| Builds of release, asan and tsan | 136, 340, 703 |
| Lint | 1,095 |
| Models, ARM64, and the last tests of tsan | 1,114, 1,272, 1,351 |
| Client, packaging and viewer, with the end-to-end tests beside them | 1,433, 1,646, 1,652 |

The first 1,351 s use every core. The simulated tests under ASan and TSan run for 714 and 648 s of them.

**Overlap has a trap.** Level loads run under `SCHED_IDLE`. With four busy loops at normal priority on its four cores, a sanitized
cluster loaded no match in 30 s. With the loops under `SCHED_IDLE`, it passed. `Box2dShooterTest` failed twice beside builds, so the builds
beside the end-to-end tests now use that policy too. A node on a saturated core has the same weakness.
