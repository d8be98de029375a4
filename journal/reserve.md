# A second line in reserve

## The problem

Most freezes are one player's Wi-Fi. In the lab, a cellular path that was used after 40 ms of silence took the share of players who freeze from 7.5% to 3.9%, for 1.4% more bytes. Using both always gave 3.6%.
That assumed that every Wi-Fi player has such a line, warm, and failing by itself. The real transport offered every interface's address, but Linux sent from all of them by the default route, and a link moved only after 200 ms and two round trips.

## The design

- `Meeting::reserve` names an interface. Its socket is tied to it, and asks two servers where they see it. It takes no address at a relay, since it can send to a rival's.
- Its addresses are marked in the seat's whereabouts, so that a rival too sends there only in need. A pair on it counts for 3 s more than any other, and is checked every 5 s.
- After 40 ms of silence, or when the other end says that it hears nothing, each datagram also goes on the best pair that differs from the chosen one in one end's line.
- **That ends when the chosen pair answers a check**, or is given up. Ending it when datagrams come again would not do, since they come over the reserve, and a fixed hold is too short for a far rival.

It is off since the line may be paid for by the byte. A rival's spike or crash sets it off too, a crash for up to 30 s.

## Measured

On the virtual clock (`paths/tests.rs`), an outage of either line loses four datagrams of one every 10 ms, and in 100 s with no outage none goes over the reserve, though it is the quicker.

`.ci/nat two_lines` is a league's race of three real processes, for 28 s. One has a cable and a second line behind a symmetric router, and one rival is behind a symmetric router. Each line in turn is dead for 11 s, which is longer than a seat is kept.

| three runs, with no delay | stall, % |
|---|---|
| the player with two lines | 0.24, 0.23, 0.24, which is four frames |
| its rivals | 0 to 0.18 |

## Not done

The lab's halving of freezes was not repeated with this code, and its bytes on a spiky line were not counted. A session that sends less often than every 40 ms keeps the reserve in use.
Parties and tabs are dialled, and their descriptions have no such mark, so they do without. So does a seat that hides. C and C# have no setting for it. Only Linux was run.
