# D13. An upgrade made saved results unreadable, and an older peer was not told why it could not race

**State:** fixed. **Found by:** a tester.

## How it showed

With the fixes to the protocol in, every finished result of `a830270` was "invalid" or "not a result file", and replays with a restart were called forged. `check`, `report` and
`fleet gather` called sound races broken. The upgrade before had done the same to the files of `75363f0`.

Under a roster that named no protocol, old and new peers started a race together. The minority was timed out, ranked last, and told only "no quorum".

## Cause

Signed formats and the roll changed, and no file said which version it was of. Nothing that peers sign or send had the version in it.

## Fix

- The version is 4. It is in every signature and link key, and is named in the statement, the text of a record and a replay's conditions.
- `protocol/v3` and `replay/v3` are a frozen reader of version 3, which shares no type or rule with the live protocol. No log of version 3 can go on from a start of version 4,
  so the weaker rules of version 3 reach no new race.
- A file of any other version is called that. Commands exit with 2, and the C interface gives `SKIDLINE_CODE_OTHER_BUILD`.
- A peer knows a datagram of version 3 by its key, takes nothing from it, and answers with a greeting that version 3 understands. Both players are told in the lobby.

[docs/upgrading.md](../../docs/upgrading.md) has the rules. The league's side and the spectators' have files of their own.

## Tests

`crates/cli/tests/commands/upgrade.rs` and `crates/sync/tests/session/versions.rs`, on `fixtures`. `pinned.rs` beside the second fails if the wire changes within a version.
The fuzz targets `result` and `archive` reach the frozen reader.

`a830270` also simulated 300 drawn races. On 1,194 runs of `verify` and `replay` over their files, the new program gave the same status and said the same, in the 41 refusals too.
A real peer of `a830270` among seven new ones, with no protocol in the roster, ended with "the text of the game's rules differs from that of seats 0, 1, 2, 3, 4, 5, 6".

## Cost

About 1,400 lines that must be kept. A session works out each link's shared secret twice, and a junk datagram in the name of a seat that is not heard costs a second hash.

What is left:

- Version 3 can't be made to say "version". It says that the rules differ, and calls a file of version 4 invalid.
- If the others are enough to start, they race without the older seat, and it is ranked as one that never came. Otherwise one liar could stop any race by claiming to be old.
- Results of version 3 prove no more than they did. The files of `75363f0` are still not read.

## What failed

A first try kept the old formats as flags in the live rules. The next change to a signed field broke it again.
