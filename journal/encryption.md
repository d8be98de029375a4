# Encrypting datagrams

## The problem

Datagrams had a tag and no cipher. Over iroh and WebRTC the transport hid them, but over plain UDP anyone on the path could read each input six frames
before it counted, and every snapshot. [Bare datagrams over ICE](ice.md) have no DTLS either. A byte in each datagram costs 3.4 kbit/s, so none may be added.

The hard part is the nonce. The core has no randomness, a disk may be old or empty, and two processes of one key may run at once. A link's key is the same in
every life. Only 4 bytes of a life are sent, a caller can pass one life twice, and the stamp is a clock from any origin.

## The options

Only the one that was chosen was built. The first was timed in a small benchmark, and the rest are reasoned.

| | bytes added | a life and a stamp come twice | |
|---|--:|---|---|
| ChaCha20 with life and stamp as the nonce, under the old tag | 0 | shows the XOR of both datagrams, every time | 0.2 µs. It was the first plan |
| ChaCha20-Poly1305 or AES-GCM | 11, or 37 kbit/s | the same, and tags can be forged | Their tags can't safely be cut to 5 bytes |
| AES-GCM-SIV, AES-SIV | 11 | safe | Their tag is the nonce, and libraries offer it only whole |
| a key exchange for each pair of lives | 0, after a round trip | can't happen, with a good random source | It would give forward secrecy. But the core would need randomness, and each restart a handshake before it is heard |
| SIV from the old tag, with BLAKE3's own output as the stream | 0 | safe | No new dependency, but a hash in the place of a cipher |
| SIV from the old tag, with XChaCha20 | 0 | safe | Room for the whole header in the nonce, for a second block of work. The tag covers the byte that is left out anyway |
| **SIV from the old tag, with ChaCha20** | **0** | **safe, but for once in 2⁴⁰** | **chosen** |

Plain SIV takes the tag alone as the nonce. With 40 bits, two of a link's 2²⁰ datagrams in three hours would likely share one. So the stamp and three bytes of the life go in too, and
the tag only has to tell apart datagrams in which those repeat. [The argument](../docs/argument.md#encryption) is in the protocol. Nobody outside the project has checked it.

## What it costs

For one datagram, in a loop. Instructions are callgrind's. Times are the best of 200 rounds of 1,000, on a busy virtual Xeon.

| bytes of parts | to seal: instructions | ns | to open: instructions | ns |
|--:|--:|--:|--:|--:|
| 30 | 1,026 → 1,642 | 125 → 319 | 983 → 1,830 | 133 → 338 |
| 50 | 1,028 → 1,646 | 126 → 319 | 984 → 1,834 | 131 → 332 |
| 120 | 2,024 → 3,148 | 329 → 708 | 1,970 → 3,336 | 336 → 741 |
| 534 | 4,972 → 7,444 | 941 → 1,512 | 4,863 → 7,644 | 944 → 1,497 |

At 420 datagrams a second each way that adds 0.02 to 0.03% of a core, to a player's 1.8%. Junk costs as much to refuse as a true datagram does to open, since the tag is over the clear text.
A whole simulated `metro` race takes 4.2% more instructions (12.21 → 12.73 billion), and prints the same figures. The audit's proxy took 3.2 s of CPU for a race, where it took 2.7.

## What else had to change

- `Parts` owns its bytes, on the stack up to the 548 that this library sends.
- Tests read parts straight off the wire. The simulator's tap now opens each datagram with its link's key, and follows each life's headers to do so.
- The audit decrypts with OpenSSL's ChaCha20, so each of its races checks the construction against a second implementation.

## What it does not do

Lengths show when a button changes, because a new run brings a signature. Padding every datagram to hide that would add about 70 bytes to most of them, or over 200 kbit/s, and so would
nearly double the upload. A rival sees the inputs in any case.
