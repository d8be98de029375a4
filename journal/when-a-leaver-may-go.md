# When a leaver may go

## The problem
A leaver went while it was needed in four ways: [R227](bugs/R227-a-leave-in-a-long-cut.md), [R228](bugs/R228-a-leave-beside-a-deaf-seat.md), [R229](bugs/R229-a-leave-in-the-losers-hitch.md) and [R3](bugs/R3-polite-leave-costs-the-result.md).
Each time something stood in for a vote: a seat was heard, or its inputs counted. But a process that is heard may not be admitted, and one that signs may have a hung game, or refuse to time the leaver out.

## The rule
A leaver goes only once the voters that stay are a quorum of the members that its going leaves. A voter says so itself, in its reports. `policy/leaving.rs` has it for both ways to go: by the roll's removal, and as a crash.
Three exits remain in which nobody wants its vote: a lobby that never met, a race that all have left, and a second launch.

## The options for the roll
The roll reads only marks, and so can't know who votes. Only the last was built.

| option | why not, or why |
|---|---|
| Count only seats whose inputs count | A hung game's do. And leavers could no longer hand a race over to seats that vote but are too far to race. |
| Let the roll remove it, and hold back the record | The roll then stands still for want of racers. If the seat with no vote dies, its window never runs. |
| Sign the leave only once it can be spared | Its kart would coast on and could keep its place. |
| Each mark names the seats with no vote | Every stored mark would change. |
| **The leaver signs that it is needed** | One more value, which no older replay has. A cheater who signs it stays a member, as it could by not leaving. |

A leaver that counts on another leaver goes together with it, and the model finds that (`leavers_count_on_leavers`). So it counts on none.
To say `Needed` beside a seat that has plainly crashed would keep many leavers for that seat's window, where the roll lets all but the last few go. So it says so only while the roll may be miscounting.

## The model
`crates/model/src/check/leaving.rs` steps the library's roll through every mix of leavers, hung games, waiting processes and crashes among 2 to 12 that has a quorum, with the leaves at four spacings.
Those who can vote must stay a quorum, and every leaver that they can spare must go. It has no liars, and no fault that begins after a leave: [R326](bugs/R326-a-leave-and-a-later-crash.md) says why nothing covers those.
