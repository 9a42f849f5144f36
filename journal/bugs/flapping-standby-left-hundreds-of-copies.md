# A flapping standby left hundreds of copies, which blocked results

**Found by** an independent, model-run test of the core.

**How it showed.** One machine lost its links for 0.25 s of every second, for 400 s. It then had about 10,000 archive files of 40 matches, results took
over 5 s or gave `unavailable`, and its drain exited with 3.

**Cause.** Each removal of a standby writes a file with the match's whole history, and nothing dropped the earlier ones. Each report had all of them, and merged them
up to four times for each. A merge was quadratic in the copies.

**Fix.** A node does not report the file of an unlisted replica that ends within the saved ticks of a newer, verified file with every event. It deletes that file
once the store has those ticks; deleting it earlier failed the simulator's check of deletions. A merge computes its proof once for each term, so it is nearly linear.

**Cost.** The store still keeps one row for each copy until the acknowledgement, and the pages of each copy that had new events. Files are not dropped while no
copy on that node has the match's first events.

**Test.** `FlappingStandbyTest`. No test bounds the time of a merge.
