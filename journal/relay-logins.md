# Who may use a relay, and what a relay may say

## Logins

The introducer gave each call a login with a random name. coturn's quota goes by that name, so one stranger could fill a relay by calling 14 times.

| option | |
|---|---|
| A login only after the signed hello, or named by the key | Keys cost nothing, and it changes the letters' order. |
| A limit on logins for each address | One login is worth 300 places, so any limit that lets a party in still lets a stranger fill the relay. |
| Only for players with an account | A guest by a link has none. A matchmaker can do so already, with `IceServer::expiring`. |
| **The name stands for the caller's address, or its IPv6 /56** | Chosen. It keeps no state, and the relay does the counting. |

A stranger with 14 addresses can still fill a relay, and one address can still relay 2 Mbit/s through each of its 300 places. Players behind one address share those places.
Behind a proxy that adds no `X-Forwarded-For` names stay random, since all players would otherwise share one quota. A caller can then write that header itself.
`a_second_call_from_one_address_gets_no_second_quota` in `.ci/relays` shows that coturn counts two such logins together, though they expire at different times.

## Bad input from a relay

[A patch](data/bad-relay.patch) has a test with a relay that knows the login. It signs answers with the wrong class, method, error or attributes, damages some, and lets minutes pass.
In 12,000 talks of 40 turns nothing panicked, and 10,646 got as far as data through a channel. So nothing was mended.
It is not guided by coverage, and leaves out the framing over TCP and what the endpoint does with the addresses that it is given.

It stays out of the tests, since a seed does not repeat a talk. A feigned clock would not be enough: `stun-proto` draws each request's number itself, and repeats and times out requests in the order of those numbers.
