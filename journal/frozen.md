# The readers of old versions are a crate that uses no other

## The problem

Version 3's reader was a module of the protocol. A test kept it from the live rules, but it shared `base`: `Seat`, `Seats`, `PerSeat`, `Roster`, and the
checks of a ranking. Version 5 changes three of those. With `MAX_SEATS` at 12, `PerSeat` would have been signed as twelve values, and every old result
would have stopped verifying, with no error from the compiler. Version 4 was about to need a reader too.

## Options

| option | lines | why, or why not |
|---|---|---|
| Depend on the released package as `skidline-sync-4` | none | It is not published, and would put a whole second library, with its network code, in every game. Not built. |
| Copy version 4 beside version 3 | about 3,300, by the size of the files | The two differ in a dozen places, and the rest would be there twice. Not built. |
| One reader, generic over a version | | The types differ only in two fields and the name of one variant. That doesn't earn bounds on every type, and two copies of the code. Not built. |
| **One reader that asks for the version at each difference** | 2,099, where version 3's alone had 1,440 | Chosen. 290 more lines put its answers in live types. |

What differs: the prefix of what is signed, what a run is bound to, `finishers` and `last` in two rulings, the numbers of a mark's stance, the penalties, what
`expired` means of a seat that is heard, the places of removed seats, and how much of a result a replay confirms. A field that version 4 added is an `Added<T>`, which is
written as a plain `T` or not at all. A log whose rulings have the other version's shape is refused.

The envelopes, which all versions share, are still read by the live code: the outer JSON of a result or record, and the lines of a replay.

## How it was checked

- Every fixture of versions 3 and 4 prints what it did, and so do the files of the release.
- A program from before the change simulated 150 searched races. On those, it and the new one were given the same 522 commands: 258 `verify` of one or two results, 114 of records and
  150 `replay`. Status, output and errors were the same in all, but for the note that names the version.

## Wrong guesses

- **That the league needed only `verify`.** It also read a paper's log with the live types, and took a failure for an empty log. It would have rated version 4's papers by less than they
  showed, in silence. `Particulars` now says what any version's log shows.
- **That version 4 would be told by the greeting as it stood.** A peer only answers version 3's key, and neither 4 nor 5 sends under that first. Version 5 now knows the tag of version 4's datagrams.
- **That a roster of another version could be refused before anything else.** `peer` then no longer printed the result that it had saved before the upgrade.
- The first `.ci/repin` looked for the first `SETUP =` in the specification, which is a definition, and wrote over 69 lines. It now takes the last.
