# Filters of the list of matches

Finding the running matches among a day's 570,000 took 70 s. A filtered page should take at most 50 ms, for any combination.

| Option | Reason |
| --- | --- |
| An index for each column, and one query | Not built. Statements use generic plans, which may date from an empty table, so the planner can scan the primary key for a rare value. |
| A GIN index on the labels | Not built. SQLite has none, and it returns no order. |
| One table of (key, match id), whose only index is its primary key | Chosen. Every condition is a range of that index. |

A request first reads the 2,500th id of each condition. It scans the condition for which that id is latest, up to it, and looks
each candidate up in the others. Two large conditions without a common match would otherwise scan half the table, so a page can be empty.

The cost is space: six keys per match took 647 MB beside 372 MB of rows, or 190 bytes each. Omitting the keys of the common
values, `ended` and acknowledged, would save two, but the list of unacknowledged results would then be many empty pages.

Free seats change too often for a key. They ride on the report that each node sends every 4 s, in the row that it updates anyway.
A reservation gives the exact answer.

`bench/backend_api_bench.py TICKWIRE filters` measured p50 from 4 to 18 ms and p99 from 5 to 30 ms for eight filters (one run, `-O1`, two
loaded cores). One of 1,600 pages took 53 ms. Upgrading 570,000 rows took 32 s.
