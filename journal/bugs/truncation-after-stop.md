# A truncation of a stopped node's last records was not reported

**Found by** an independent, model-run test of stored data, with [other unreported damage](unreported-segment-damage.md).

**How it showed.** The tools read the shortened log of a cleanly stopped node without reporting corruption.

**Cause.** Only the marker at the end of the segment stated its synced size, and a truncation removes that marker too.

**Fix.** After its last commit, a healthy journal starts an empty segment, whose header states that size. It is an ordinary change
of segment, so the format is unchanged. The header follows the fsync of the records, so a power loss causes no false report.

**Cost.** One file of 68 bytes per stop, with its fsyncs. The next start no longer scans the last segment with records if all logs
were closed; the tools still do.

**Tests.** `JournalThreadTest.TruncationOfTheLastRecordsIsReportedAfterAStop` and `TornHeaderOfTheFinalSegmentIsNotReported`.

The same damage after a kill [was fixed later](truncation-after-kill.md).
