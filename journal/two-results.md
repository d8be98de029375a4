# Naming the keys behind two results

Beyond the liars that a race survives, there can be two valid results. `verify A B` should then say who lied, and must never name an honest key.

**Naming every key that signed both is wrong.** A restarted process has forgotten what it signed. It can be shown the other side of a fork,
be admitted there, and endorse that result in good faith. So the question is when two signatures are provably by one life.

**Reading the lives from the two logs is wrong too.** An endorsement signs only the statement. Liars who hold a quorum can put it
under another log that leads to the same text, with the restart left out. So the statement now has `lives`, and a process endorses only a
statement that has its own. The hash of the log would have done as well, but `lives` can be compared by a program that reads only statements.

**Votes need no life, if they are bound to the rulings before them.** Those admit one life for each seat, so where two logs first part,
two precommits in one round are by one life. Without that binding, an entry from further along one branch fits the other. Votes in
different rounds prove nothing, and nor do two for the start, unless the roster names first lives.

Each of the two frame-ups is a test in `protocol/result/conflict/tests.rs`. While two keys could still fork the log, in `both-metro` and
`end-metro`, the command named those two and no other, for every pair of conflicting results that was tried.

**What it can't do.** A liar that takes a new life between its two signatures looks just like an honest restart, and is not named for them.
