# The work that is only in the history

These changes to the core were written side by side, and joined minutes before a run of the gate. That run failed, and there was no time for their long suites. Each deals the seeds anew, so all are out, and a race does what it did at `e787e718`: 35 races have the same digest.

**`f745f5df` has them all, on top of `ffbea4ce`.** It has not been compiled, though its core differs from that of `3a327e01` only in small mends. A merge brings nothing. This does:

```sh
git diff --binary ffbea4ce f745f5df | git apply -3
```

Take them one at a time, each with the twenty-seed table and `smooth` before the next. Then take the line about `3a327e01` from the top of its page.

| what | commits | gain | what it needs first |
|---|---|---|---|
| [Two outvoted jurors](juries.md#why-two-are-not-outvoted) | `7187342a` | Three lines that fail at once freeze the rest for 81 ms, and not 542 | It lost: an input would need three witnesses |

[The second reading](second-reading-of-links-and-lines.md) has each finding in full.

## Not in that commit

| | |
|---|---|
| `fe961430` | A mend of D1086, whose tests have never run |
