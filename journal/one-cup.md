# One cup, through splits and restarts

## The problem

[A check of the promises](promises-on-every-transport.md#the-flags) left four members with different cups for good. A member told only of races that its own process had scored, with no proof.
So each restart took a teller away, and the rule that weighed tellers favoured a member's own word. Two members could apply it to the same words and differ.

On the virtual clock (`crates/party/tests/virtual_parties/cups.rs`) that had more forms than the one found:

- After a split and a restart, the cups differed.
- With one scorer left of each side, they differed too.
- Once all who had scored a race had restarted, even one at a time, the race was gone. That needed no split.
- Of two members, a founder that restarted while cut off came back as host, and set the count of races to 0.

## Options

Only the last was built. The rest failed on paper.

| option | why not |
|---|---|
| Take a lone word | The loser of a duel could replace it, and races would still be lost. |
| Adopt others' words, and go by most | In a duel that is one word against one. |
| The host decides | No other promise rests on the host. |
| Prove the start, and take the places on trust | One who keeps its vouch back holds a start with everyone in it, for a race that was never run. |
| Prove the result alone | A quorum of made-up keys can list honest ones in its roster. |
| Prove both, and count the race with more seats | Keys are free, so one member makes up twelve. |
| Prove both, and count the race that more members hold | A liar offers its race while the true one is still on, and all take it. |
| **Prove both, and count the race that seated more of the present members** | Chosen. A tie goes to the race that more members hold, and then by hash. |

Members name each race by a hash, and one who lacks a proof asks one holder at a time. Had every holder sent it, a member who restarts in mid race would get eleven copies beside its snapshot.

## The price

The old rule let a member keep a race of four against two liars, though its three rivals had all left. Now it yields. Those two could as well be what is left of the other side of a split, and then
one side must yield. The tests of the old rule went with it. While its racers stay, a race is safer than it was: three liars could replace a race of four, and now it takes four or more.

## What the random tests found

Both are in who hosts, and both seeds now always run.

- Seed 282 of `after_any_faults_all_meet_again_and_race`, which also failed before this change. Two hosts met, and one had never heard of the other's guest. Each counted itself the stronger, for good. A host now calls its rival's members.
- Seed 110 of the cups' test. A newcomer was cut off just as it came, took a guest's older copy of the table, and had no place until the cut ended. Only a host's table now takes a place away.

## Left

If the smaller side of a split has run more races, its later ones are out of the cup when the sides meet. Each shows again while the next race of its number is run, and is then weighed against that.
