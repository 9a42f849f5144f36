# The region after the work on capacity

## The question

[The last run](region.md) gave 36 snapshots/s and 1,127 disconnects. Do 4,000 full matches on 400 workers now get 59 snapshots/s without a
disconnect, while matches end and start, and one machine, ten machines and the database's primary fail? One machine cannot answer that: it
carries about 40 matches with their bots. Six machines test the scripts, 22 carry a tenth of the region, and 206 the whole.
