# The page

**The problem.** A seat in a browser must be a full seat, on one thread that the browser may slow, stop or end at any time.

## One thread, but not one turn

Peer connections live on the page's thread, so the node does too. It is not run as `Schedule::OneThread`, which talks only at refreshes and costs up to a frame of lag. It also
runs on its own timer and when a datagram that it wants comes, so to the session it is `TwoThreads`. What it lacks is a thread's protection: a long frame delays its inputs.
Painting in a worker would mend that. It has not been tried, since with a GPU the pixels are filled elsewhere anyway, and the trace's `show` would no longer be what is on the screen.

A refresh is timed by the display's own clock, which is `document.timeline`. Timed by when the callback came, behind whatever messages were queued, the session took the jitter for
a shaky display. A Chromium seat that painted nothing then stalled 5.3% where native ones stalled 2.1%, and in two races afterwards 1.3% and 2.7% beside 1.2%.

## Hidden, reloaded, closed

A hidden tab gets no frames and a timer a second, but all its messages. It could have raced on by those, half awake. It does nothing instead, which is a pause, and the
promises already cover that. The lobby does go on, since a host hides its tab to paste the link.

The key and the card are in the session storage, and the life never is. A page has no `fsync`, so it can't keep the note that a race has begun. `Player::start` therefore refuses a roster without first lives.

## Drawing

The window's painter draws polygons and text on a `Surface`. In wasm that is the browser's 2D canvas, and not `tiny-skia`: no font has to be downloaded, it is sharp on a phone, and a GPU can fill it.
With no GPU, on a busy machine, a picture of 1024 by 576 took 26 ms of the page's thread. Flat bands for the sky's gradient, and fewer pixels while frames are slow, brought that to 17, and a
faster build of the painter to about 11. The machine was also less busy each time, so that overstates the gain. What is left is spread over 400 shapes and 70 strings, and no kind of them stands out. The lobby and the result are HTML, which a phone can read.

## An upright phone

At 390 pixels across, the whole picture had text of 5 to 8 pixels, and the pad took 60% of a 720 pixel screen. Larger text on the canvas was reckoned and not built: eight readable standings would cover half
of the road. So the page shows the middle square of the picture, 1.8 times as large, and sets the standings, the lap and the news in HTML at 13 pixels or more. The pad then has a quarter.
The coach stays on the canvas, since its meter must move with each frame. The map, the pings and the network's figures are left out, and turning the phone brings them back.

## Screens with no way on

A guest gave up on its host after 15 s, which is about how long a phone takes to send the link in a chat. A button to try again was not enough, as the guest can't know when to press it. It goes on asking for ten minutes. With
no limit, a forgotten tab would keep a host's server from ever falling idle. The question before leaving is the page's own, since `confirm` stops the thread and so would drop the player out.

Names are filtered for terminals and for the standings. Apostrophes and the marks that follow a letter now pass. Letting every mark pass would have left of a red heart only its invisible variation selector. Emoji stay out,
since the native window has no font for them, and the page says what the name will be.

## In a league

The client is the native one, with a file for what differs. That took the page from 826 to 1,051 kB as it is sent. A second client in script would be smaller, but would sign, retry and check receipts in its own way.

A page has no socket with which to time a relay. It times a peer connection from its description to its reflexive candidate, the best of three, once the certificate is made. On one machine that gave 1 to 3 ms one way in Chromium and
Firefox. With UDP shut it times the refusal of a made-up login over TCP, which gave 10 ms. Both err toward far.

A tab took its record of abandonment only at the ending, which for a leaver among four came a minute late. It now takes it at once.

A native player has one key for all leagues. A tab has one for each, since any link can name a league. Papers are in a database apart from the last 20 races, and are never pruned.

A browser takes an address at each relay for each rival and each of its URLs, and a league gives a race one login. So two tabs of eight would have passed coturn's quota of 12 for a login, which is now 300.

## Traces

`skidline check` failed on the first mixed race: every seat had settled an input that the killed host "did not sign". The trace was written by the game, which hears what was signed a refresh later.
The checker lets a killed process lose its last lines, but not if its successor signs the same frame. Now `input` lines are written where the node runs, and a traced native seat holds its datagrams until they are.

A `held` line is written when the game's thread gets no refresh for two frames. In a browser that includes the browser's own rendering, so the checker excuses a page that is slow by its own fault.

## What it costs

The page is 2.9 MB, and 1.1 MB as it is sent. `.ci/browsers run figures` races one of each kind of seat together for a minute, each on a
machine of its own, with 30 to 50 ms one way and 2% loss. These are the least and the most of four races in which native seats also used data channels with one another. [Upload was cut later](ice.md#a-tabs-upload).

| seat | stall | median lag, frames | CPU, of one core | upload, with all headers |
|---|--:|--:|--:|--:|
| native, with no window | 1.1 to 2.7% | 7 to 8 | 11 to 15% | 760 to 1,030 kbit/s |
| Chromium, filling no pixels | 2.8 to 6.2% | 7 to 8 | 67 to 71% | 770 to 830 kbit/s |
| Chromium | 17 to 36% | 8 to 12 | 93 to 111% | 780 to 860 kbit/s |
| Firefox | 15 to 24% | 8 | 113 to 124% | 780 to 830 kbit/s |

**They are from a machine with no GPU and two to three times the work that it had cores for.** In one race on the same machine when it was idle, the worst of all eight seats stalled 0.03%, at a lag of 7, and nothing was undone. A browser's CPU is that of all its
processes. Most of its stall there is refreshes that it was too busy to draw, and in one race a Chromium seat sat out for 28% of it. The native seats' stall is mostly waits for
browsers that were held up: with no browser in the race it was under 0.4%. Between continents a data channel [stalls more than iroh](webrtc.md#what-sctp-costs), and wants 1.5 Mbit/s of uplink.

The wasm is built for size, apart from the painter and the cryptography. Racing alone was 0.46 MB as sent, and watching and replays add the rest.

In two of eight such races the checker found 3 or 4 shown frames undone for a Chromium seat. In the one that was read, the seat was held for 100 ms, settled its late inputs on trust, and lost them. A page
learns of a datagram only when its thread is free, so a busy one measures its links as longer than they are, and that seat seems to have turned firm. Since a seat goes by each link at its best, which was
changed for other reasons, four races of four have held. That is too few to call it mended.
