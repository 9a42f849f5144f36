# The tools dropped the intact pages of a damaged archive file

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With the log gone and a flipped byte in the last page, `match export` printed none of the 1,876 intact events. Once
a node had renamed the file to `*.corrupt` or `*.orphaned`, `journal list` exited with 0.

**Cause.** An export used a file whole or not at all, and never opened a `*.corrupt` file. `journal list`, and the search for
journal directories, looked only at the files that a node serves.

**Fix.** Both commands read renamed files. Each run of intact pages is a source of the export, which also prints the events before
a gap and names each gap. A file with a corrupt header is only reported, because the header has the table of its pages.

**Test.** `DamagedArchiveToolsTest`, which fails without the fix. On real processes, the export prints all 1,876 events, and both
commands name the file and exit with 1, before and after the node has renamed it.
