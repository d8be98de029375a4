# Detours

## The problem

A seat that races through a relay was removed when that relay died ([R302](bugs/R302-a-relays-death-removes-its-players.md)), was down for 8 s behind a front that says 502
([D58](bugs/D58-a-relay-behind-a-front.md)), or was forgotten by a router on any system but Linux ([D54](bugs/D54-a-cut-behind-the-relay.md)). The wrong assumption was the same in each:
that iroh's one connection to one relay comes back within the rejoin window.

## The options

Only the last was built. The others were ruled out by reading iroh 1.4.1.

| option | why not, or why |
|---|---|
| Give iroh two relays | It has one home, and looks for another only every 20 s or so. A connection that began through a relay opens no path through a second. |
| Name two relays in each address, and dial again | All of an endpoint's relayed datagrams pass one actor, which waits while any relay's queue of 64 is full. A dead relay would hold up the live one. A dial also goes to the selected path alone until the old connection has timed out, after 6 s. |
| Have the tunnel dial the spare in the relay's place | The certificate and the login both name the relay's URL. |
| A second iroh endpoint at the spare | It has the same back-off, and needs a QUIC handshake for each link, or keep-alives in every race. |
| Let a seat pass on for those who can't meet | One who hides would have to dial a rival. |
| **Bare datagrams through iroh's relay client** | A race's datagrams are encrypted and tagged already, so they need no QUIC. The pace of dials and the patience with a silent relay are ours. |

## How it works

`crates/iroh/src/detour.rs` has it. A seat that has heard nothing from another over QUIC for 1 s connects to that seat's relays and its own, and sends it a plea four times a second.
A seat that gets pleas sends by the relay that first brought one, instead of by QUIC, until they have stopped for 1 s. Meanwhile it sends the same byte over QUIC, which ends the pleas once that works again.
So no datagram of the race is sent twice, and a race with no silent seat opens no connection.

A relay keeps one connection for each key, so detours have a key of their own, made from the player's. An address carries that key and the spare relay as two of iroh's custom addresses.
So cards and the league's calls keep their form, and a ticket only gains the spare at its end. One who hides goes only to the relays that it trusts.

## What it costs

While a seat is silent, each of the others holds one more connection to each relay, and sends it four short packets a second. That goes on to the end of the race if the seat is dead.
A relay's death still drops its players out for a second or two. On a detour the relay sees what a capture of plain UDP shows: headers, lengths and greetings. A relay that admits only listed keys must list the detours' too.
