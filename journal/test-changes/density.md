# Tests changed with the futex signal

| Test | Change | Reason | Replacement |
| --- | --- | --- | --- |
| `GameProcessSetTest` (its fixture) | Ported | `send_request` has the new parameter `is_awaited`. A load passes false, which is the earlier behaviour. | The same tests |
| `HugeCodePagesTest` | Deleted | It was added with [a mechanism that gained nothing](../huge-pages.md#the-code), and removed with it. | None |
