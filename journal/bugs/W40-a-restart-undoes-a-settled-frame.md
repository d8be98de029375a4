# W40. A restart could still undo a settled frame

**State:** fixed. **Found by:** the first model of [release on holders](../holders.md) (1 to 3), and by reading while mending those (4 to 8).

## How it showed
No whole race has shown any of these. Each was reproduced in one node that was fed by hand, which then settled, halted or gave its word where [W4](W4-settled-frames-undone.md)'s argument says that it doesn't.
The first model met the first three in 1, 10 and 6 runs of 400,000, 400,000 and 100,000.

| | what the node did | what else it takes |
|---|---|---|
| 1 | A process that was not admitted counted itself among the words. Its last life may have halted and voted to strike. | a liar, a cut |
| 2 | A new process halted once it *held* what a quorum held. They had decided two frames more, as jurors, on verdicts that they had yet to sign. | a pause or a cut, and a liar unless the race is of three |
| 3 | A new process gave its word on one side of a fork, and its last life had given it on the other. So both sides settled, among four, six or eight. | a fork, a cut |
| 4 | It halted once it was 30 frames beyond what two racers had signed. That assumes that its last life is dead. | a second launch on another machine, a liar, cuts |
| 5 | It left a stream out of what it must hold if the others had gone on to that seat's next term, and so halted far short of them. | a naming, a liar, cuts |
| 6 | It took the answer of a second launch, which knows nothing, for that of the seat. | two restarts, a cut |
| 7 | A peer whose game lagged by over 58 frames counted itself beyond the word that it gave, which a new process goes by. | a liar, a cut |
| 8 | Words had to be enough among the log's members and among the roll's, but not in between. Five of eight and three of five can be three of six. | two removals that are not recorded, a liar, cuts. No restart |

## Cause
There were four ways past the last life's word, and each stood in for the one thing that the argument needs: to have decided, alike, what an honest giver had. They were there because a peer that had stopped for a strike reported no word.

## Fix
A halted peer goes on reporting its word, as far as its halt. A new process is past its last life's once it has decided the words of a quorum that knew of its admission, or all have answered. Until then it neither halts, gives its word, nor counts itself.
A presence carries a word, so that works through a relay. The other ways are deleted. A peer counts itself as far as another would count it, and words must be enough after each removal.
A new process's own word and halt are never short of the word that it passed. It takes over its last life's wait at each seat's first report that has its admission, since it may never pass that word.

## What failed
- **A second flag for words,** beside the old ways to halt. `restart-never-believes` lost its result: the new process heard its quorum only while they were stopped, and one then died.
- **Going by the words that had been compared.** Loading a snapshot forgets those, and the same race failed again. The first word of each seat is now kept, and compared afresh.
- **Asking whether a juror could have decided more** (for 2) was exact, but needed that juror's halt where its game had stopped, and a rule for whose life the halt was. The word in a halted peer's report makes all of that needless.
- **Passing by the history alone.** A word stops 30 frames short of what the game is free to sign. So a process whose game was still at frame 120 passed a word on 318, and then gave its own, and halted, at 298.
  Waiting for the game would be safe, but a naming stops the game, so such a process could never halt. It keeps the word that it passed instead. The model has no such limit on words, and so checks neither.
- **Taking over the wait only on passing the word.** A process that raced on without passing it never learned of a long standstill.

A liar can hand a new process its last life's halt. That is no further hole: a process takes in no halt of its own seat, so it votes only by its own.

## Tests
In `crates/sync/src/node/tests/permits.rs`, from `a_process_that_is_not_admitted_does_not_count_itself` on. The model's mutants `stranger_counts_itself` (1), `holding_is_enough` (2), `heir_takes_any_side` (3) and `removals_ignored` (8) are the old rules.

## Cost
[R22](R22-new-process-may-not-halt.md) is wider. A new process that never hears a quorum of the others could not help to strike. Now its word doesn't count either, even once it races, so a race that needs that word has no result.
It takes a crash within a round trip of the admission, or liars who vote for that and then give no word. They could as well have refused their votes.
Among three, four or five a quorum is all the others, so one liar is enough, and a word that the new process can never match does as well as none. The lab's `last_gasp` and `black_hole` give such words.
`a-restart-beside-a-last-gasp` had a result in 8 of 8 races before, and has none in 8. `two-restarts-in-turn-beside-a-black-hole` had one in 16 of 16, and has none in 16. Both are among R22's tests.

No rule that decides by what peers send today does better. Among four, let one seat fall silent just as another is admitted. To the other two that looks the same as a fork whose other side has settled with the last life's word.
Votes for an admission could carry their voters' words, but then a voter must give no more words until it knows the outcome, which freezes the screens. That was not tried.
