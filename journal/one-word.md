# What one liar's word can do

[W205](bugs/W205-a-liar-dates-a-quit.md) and [W253](bugs/W253-a-hung-duellist-takes-a-word.md) had one cause: a single peer's word fixed a place. So every use in `policy` of a report, and of `liars()`, was read.
This is by reading, but for the rows that name a bug. `liars()` is 0 among 2, 1 among 3, 3 among 8 and 5 among 12.

**The rule.** Ask which way an error is safe. One word may make a peer wait, stay or withhold a vote. What makes it sign takes more words than can be liars, and at least two.
To raise `liars()` itself to 1 in a duel would stop every duel, since most of its uses need the rival's word to go on at all.

## Uses of one report

| use | a lie does this | among 2 | 3 | 8 and 12 |
|---|---|---|---|---|
| `date_of_leave`, its own | dated a quit after the finish (W205) | now nothing | now only earlier, as far as its own history | now nothing |
| `date_of_leave`, another's; `leavers`, `is_needed`, `is_behind` | has a leaver stay, for 79 s at most, or go once the liar says that it has left too | time | time | time |
| `has_outlived_its_window`, `awaited_voters`, `has_ended` | gives up the liar's own excuse, doubt or seat | only itself | only itself | only itself |
| `heard_of`, and so `in_touch` | makes the dead seem there: votes wait for them, and the game is told later | time | time | time |
| `is_seat_driven` | has a restart that was closed go at once, as a crash | nothing more | the result, as silence would | one vote |
| `is_in_the_dark` | has a new process call standings unfair until it has caught up, and report a long wait meanwhile | no restart | older standings | its own votes |
| `others_can_rule` | keeps unrecorded decisions from a game that has no result | no answer | no answer | no answer |
| `wordless` in `passed_word` | lets a new process go on without the liar's word | no restart | undone frames ([X5](bugs/X-no-fix.md)) | only with half restarted ([W314](bugs/W314-two-restarts-undo-frames.md)) |
| `heeding_claims`, `uncounted_claim` | is shown no claim, or sits on one | nothing | a gap in the ring ([W27](bugs/W27-a-fork-while-suspended.md)) | the same |
| `held_elsewhere`, `awaited`, `presence`, `unacknowledged`, `acknowledgement` | draws more relays, longer runs and later deadlines | traffic | traffic | traffic |

## Uses of `liars()`

Among 8 and 12 one liar moves none of these, while more than a minority are heard.

| use | among 2 | among 3 |
|---|---|---|
| `is_seconded` | fixed any place for a hung rival. Now only that rival's own, unseen (W253) | nothing |
| `legacy` | no restart | hid a standstill ([W420](bugs/W420-liars-hide-a-wait.md)). Now it can feign one, which withholds a vote |
| `is_borne_out`, `is_disputed` | a glitch gets into the result ([W24](bugs/W24-a-glitch-that-nobody-contradicts.md)) | reruns. It got a glitch into a record ([W206](bugs/W206-a-glitch-in-a-finishers-record.md)) |
| `standing` | a stall | undone frames, with a cut (X5) |
| `is_split`, `hopeless_settings`, `has_shown` | no result, as by silence | nothing, or a later finish |
| `reported_frame`, `height_ahead`, `knows_the_newest` | a stall, or the load of another certified snapshot | an older snapshot, or a new process that votes sooner |
| `clock_bounds`, `steering`, `is_held_up`, `observation` | a slower race ([W17](bugs/W17-a-duel-is-rushed.md)) | nothing |

Signed marks have the same mistake in one place: one liar's can stop a window ([W46](bugs/W46-a-liar-keeps-an-absent-seat.md)).
