# How little a tab can upload

Among seven native seats a Chromium tab [sent 600 kbit/s](ice.md#a-tabs-upload), of which its datagrams and their IP headers are 290. **SCTP's floor is about 490. A tab sends 516 on a clean line, and about 575 with jitter and loss.
Three ways to close that were built, and none is kept.**

## The floor

It is reasoned, for 420 datagrams a second. A page can change none of it, except by sending less often, which costs lag.

| | bytes for each datagram | kbit/s |
|---|--:|--:|
| the datagram, IP and UDP | 86 | 290 |
| DTLS 1.3: header, type and tag | 22 | 74 |
| SCTP: the packet's header, the chunk's, and padding | 29.5 | 99 |
| an acknowledgement of every second packet, which rides with a datagram | 8 | 27 |
| **all** | | **490** |

The rest is acknowledgements that go alone, at about 80 bytes each. SCTP wants one at once while a packet is missing, and when two have come since the last, which jitter brings about.

## Tried

Only the native end is ours, so each trial changes what the tab is sent. They are in [a patch](data/fewer-acknowledgements.patch) against `d295cbe4`, which also counts the tab's packets by kind.

- `early` gives a lost packet up at the first word of a gap, with a "forward TSN" of our own.
- `sparse` acknowledges only with every third datagram.
- `skip` leaves out a number before each packet and gives that up, so that the tab never sees a gap.

Each cell is one run of `.ci/browsers run figures_of_a_tab`: the tab's lone acknowledgements for 100 datagrams, and its kbit/s. Busy is three cores of a machine with a load of 45 to 260. The last column's runs are described below.

| one way, loss | | busy | side by side |
|---|---|---|---|
| 30 to 50 ms, 2% | without the patch | 648 kbit/s | 578 and 570 kbit/s |
| | only counting | 40, 616 | 36, 640 |
| | `early` | 37, 600 | 29, 572 |
| | `sparse` | 35, 548 | |
| | both | 30, 583 | 24, 580 |
| | `skip` | 64, 742 | |
| 39 to 41 ms, 2% | only counting | 43, 658 | |
| | `early` | 30, 608 | |
| | `skip` | 31, 602 | |
| 39 to 41 ms, none | only counting | 18, 539 | 8, 516 |

Both together spare a quarter to a third of the lone acknowledgements, but more then ride with a datagram. By the counts that is about 25 kbit/s, or 4%, and it is lost in the difference between two races with no change.
`early` also gives up packets that are only late, and `sparse` slows the tab's congestion window. That is too much for what they gain.

The wrong guess was `skip`. It did end the gaps, but with jitter the tab answered more often than before. Our reading is that an overtaken packet now looks like a duplicate, which is answered at once.

## A tab's CPU and stall

**There is still no figure from an idle machine.** Seven races ran side by side, each on four or eight cores of its own, on 32 virtual AMD EPYC cores with no GPU and no other work.
But their host took 17 to 32% of the cores' time meanwhile, so these are upper bounds. The network is 30 to 50 ms one way, with 2% loss.

| race | seat | stall, % | lag, frames | CPU, % of a core | kbit/s |
|---|---|---|---|---|---|
| `figures_of_a_tab`, twice | Chromium, filling no pixels | 0.56, 0.70 | 8, 8 | 67, 68 | 578, 570 |
| `figures`, with four tabs | Chromium, filling no pixels | 18 | 18 | 63 | 723 |
| | Chromium | 36, 36 | 20, 20 | 86, 85 | 751, 741 |
| | Firefox | 30 | 21 | 92 | 740 |

In 9 of the 17 races on this page the checker said that a steady seat had lost an input. Three of the nine had no trial on, and one of those was without the patch.
The test's lines are processes too, so one that is held up delays more than the checker is told. That is the likely cause, but the delays were not recorded.
Four of those races ran side by side, and all lost theirs within the same 4 s of the race, about when the host took most.
