# The searches on version 7

By a tester who wrote none of the code, on fresh seeds, on `b0de102f`. Version 6 is `054b4d11`. **These runs are not over, and this page has only their first batches.**

| search | races | flagged |
|---|--:|--:|
| `skidline search` | 750 | 1: [R22](bugs/R22-new-process-may-not-halt.md) |
| `--wide` | 600 | 2: [R326](bugs/R326-a-leave-and-a-later-crash.md), [R8](bugs/R8-steady-seat-put-out.md) |
| `--responsive` | 300 | 0 |
| `--adversary`, with one, two and three keys | 300 each | 0 |
| endings, judged by their draw and their signed result | 1,200 | 0, and no wrong place |

Version 6 shows each of the three flags too. [Two scripts](data/searches-on-version-7) draw and judge races that `search` does not.
