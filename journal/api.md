# The interface a studio sees

## Joining

Read as a newcomer would, the way in had three traps, none of which the compiler caught: a `Session` had to be made with the time of
`skidline_net::now`, its `life` had to be fresh, and a restarted process had to look for a saved result first. Getting the ranking
also needed a roster that the session had taken and would not give back. `Peer::join` now does all three, and `Session::roster`
exists. A builder was the other option; `join`'s six arguments all have different types, so it would have added names and no safety.
`Peer::new` stays for other transports.

Writing the guide showed that a `Peer` could not be moved to another thread, because the batched socket calls keep raw pointers.
Headers kept in a thread-local would avoid `unsafe`, but would panic if a transport were called from within another. It had one
`unsafe impl Send` instead, until [another library](ports.md) made that needless.

## Loss

Datagrams carry a time stamp and no sequence number, so loss can't be counted exactly without more bytes in each. It is estimated
from gaps in the frames of each beat's first datagram. With a quarter of one link's datagrams dropped it read 0.22. It also counts
a beat that the sender skipped, and sees an outage only once it is over; `in_touch` covers that.

A wrong guess: that such a link would be doubled. At 20 ms one way and the usual input delay it has so much margin that it was not.

## Both states after a divergence

Two states can be compared only at the same frame, and a repair loads either the certified snapshot or, for a big state, its own
last good one. So the wrong snapshot is kept until a certified one of the same frame is on the shelf, however it got there. That
takes no extra traffic. The price: a state over 32 KiB that is wrong again when replayed never gets its certified twin, and is
reported alone. Fetching it anyway would spend the others' uplinks on debugging in the middle of a race.

## The determinism test

Simulating a frame twice with the same inputs misses anything that a game remembers of inputs it was given outside the state. So the
test plays two frames on the opposite inputs and takes them back, as a real wrong guess does. A third state goes through `save` and
`load` on every frame, which finds a field that is left out: otherwise that shows only when someone rejoins. It compares rankings
as well as bytes, since an unsaved field may affect nothing else.

## C

- **Numbers for handles**, not pointers. A freed pointer can't be detected and a number can, for a short lock and a lookup in each
  call. The same lock turns a call from a callback into an error, and its poisoning marks a peer that has panicked.
- **A flat state**, not callbacks to make, copy, free, save and load one. Three callbacks are needed instead of eight, and nobody
  has to agree who frees what. An engine with a richer state packs it into the block.
- **The header is checked in**, so that using it needs no cbindgen, and CI compares it with a fresh one.

## The guide

As doctests its blocks would each be compiled alone, so they would need hidden copies of one another. A build script joins them into
one program instead, which the test runs: 87 lines.
