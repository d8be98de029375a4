# The work that was not released

`f667d6cb` holds work that came after `5b4cea25`, and the next commit takes it out again. It has release on holders, drops by all jurors but one, ICE and TURN as a transport, parties, big states,
the league at scale with its deployment, and a new manual. Nearly all is features and speed, and every listed bug was found without it.

It failed the gate three times. By what is left of those runs, the causes were an abort in QUIC's library, the audit's self-test, and a step that is not known:
the third excerpt shows only tests that passed ([C511](bugs/C511-the-gate-hid-its-failures.md)). The commit is a recovered working tree, and has not been built.

## Its bugs that 5b4cea25 has too

[The list of bugs](bugs/README.md) has each.

| state here | bugs |
|---|---|
| fixed | D202, D400, D84, D58's held call, D72, R80, C513, and R81 for a fetch of under a minute |
| open, with a fix there | W46 and W47, which change the roll. R48, R82, R90, R327, R331, D333, D47's lone host, and parts of R7, R8, R10 and W24 that go with holders |
| open there too | More races of R8, R10 and C4, which are now in `crates/lab/tests/bugs/known_issues.rs` |

Its 35 new scenarios of faults were each run on three seeds of `5b4cea25`. Three need settings that it refuses, and `sim` flagged 12. Its pages were searched, and not all read.
