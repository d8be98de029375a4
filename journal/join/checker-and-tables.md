# Joining the lab, its checker and the two tables of bugs

The release wins on the checker's excuses and on the gang that hides a fork. The unreleased work adds shared lines, the checks of full lines and returns, and players' own folders.

## What would have been lost

| what | how | its test |
|---|---|---|
| W254 | `check` took a player's folder that it could not read for none, and so did `open_if_a_trace`. | `a_players_folder_that_cannot_be_read_is_not_passed_over`, and the lint, which `trace` now denies |
| `save_for`, `save_effects` | A traced game did not pass them on. | The lint `missing_trait_methods` |
| A shared line in `recast` | Only `among` knew `line_of`. Copies of two seats that share a line now share one of their own. | `scenario/fewer/tests.rs` |
| A leaver that is heard late | Both trees had mended this false alarm. The release's form excused one who quit before the last frame was settled, or had no vote on it. The checker now has both limits. | `promise_4_a_leaver_is_back_only_if_…` |

## The races

Both trees had moved or written four races, to different folders. Each is now once in `scenarios/holes`. Two different races had the name `a-fetch-of-over-a-minute`, and one is now `a-fetch-of-five-megabytes`. Nine rows were in both tables.

Known issues that hold, and are rows: R82, R90, R331, R643, `probation-on-a-far-clumpy-line`, `put-out-at-the-start-among-withholders`, `relay-behind-a-long-queue`, `back-among-twelve-with-jitter` (100 seeds of 100) and
`a-clock-jump-and-a-long-window`. `fork-of-seat-9` and `long-cut-with-sticks` are new: the release passed them, and the unreleased work did not.
`downlink-stays-full` was a row of the unreleased work by its seeds. It fails on 2 of 20, and stays [the known issue](../bugs/R8-steady-seat-put-out.md) that it is in the release.

Two races no longer did what they were written for. A delay of 280 to 300 ms used to keep a seat out, and now it takes 16 frames of extra delay and races on. So `void-with-old-standings` had no seat that was out, and the lie `undo` had no victims, on 40 seeds of 40.
Each now caps that delay. A race that needs a seat to be out should not leave that to the tuning.

## Two tests that passed by their seeds

[They were known](../deleted-rules.md#what-that-uncovered). With its victims held out, `undo` arrives on 40 seeds of 40.

`a_snapshot_of_one_mebibyte_comes_within_the_uplinks_and_stalls_nobody` allows a bystander a gap of 42 ms.

| its network | seeds | over the limit | worst gap |
|---|--:|--:|--:|
| drawn loss of 1%, and jitter | 84 | 3 | 72 ms |
| jitter only | 84 | 0 | 41 ms |
| **each link loses every hundredth datagram, and all take the longest that jitter could** | 40 | 0 | |

Nearly all the long gaps come 0.3 to 0.4 s after the restart, as the fetch begins. So its start seems to use up the cushion, and one lost datagram then shows. That was not traced, and is not mended. So the test has the scripted races beside its drawn one, and not in its place: alone they would be less strict.

## A checker that sees a wrong place

Of 67 races that version 6 ranked wrongly, `check` flagged 4. It asked only whether a seat had been *silent* for its window, and a hung game is not, nor is the window over if the result comes first. That is the node's own wrong assumption.
`check/places.rs` asks whether the seat's game ran, with its player there, at any time from the last frame to the result. It reads that from the faults. It flags all 67, and none of the 504 right ones.

Its first form also took a cut for absence. That flagged `unheard-and-quits-after-the-finish`, whose player is there at the finish, signs into a cut, and quits before it heals. Not to be heard is not to be away, either.

`search --endings` draws such races. A test holds some to their draw alone, with no checker: the seat that is gone is removed, and the one that is back is not.

## Two groups of clocks in a bare quorum

Race 492 of the search put a steady seat out 2.6 s after a cut had healed (`clocks-apart-in-a-bare-quorum`). Of seven members two were out. In a one-way cut three clocks had run on, and two had stood.
Those who are out agree with every clock, so each group had the median, and the race went on with them 0.9 s apart. A removal then made it a tie, the groups jumped by unequal halves, and a seat was struck for the 280 ms that were left.

| option | |
|---|---|
| The late clocks follow the three | Three of seven can be liars. |
| Fall back to any laggard that the quorum needs | One liar could then draw back every clock. Not built. |
| **In a bare quorum, fall back to half of the other racers,** where it took more than half | They can stop that race anyway. The clocks now meet within 2 s, before the removal. |
