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
