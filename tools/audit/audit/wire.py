"""The promises about datagrams and disks, held against all that the proxy saw of a race."""

import re
from collections import defaultdict
from contextlib import suppress
from functools import cached_property
from itertools import chain, permutations
from math import inf
from typing import NamedTuple

from nacl.signing import SigningKey

from . import codec
from .log import Invalid, Log
from .record import SECOND, only
from .roll import Roll
from .signing import Binding, digest, ed25519, streams

CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


class Sighting(NamedTuple):
    """A signature's first appearance. All goes through the proxy, so that is from the process that made it."""

    t: int
    sender: int
    life: str  # its first four bytes
    kind: str
    seat: int
    body: dict
    signature: str


def signatures_in(part):
    """(kind, seat, body, signature) of all that is signed in a part or message."""
    kind, fields = codec.variant(part)
    if kind == "gossip":
        yield from signatures_in(fields)
    elif kind == "inputs":
        yield "run", *fields["run"].values()
    elif kind in ("join_request", "complaint", "halt", "vote", "checkpoint", "presence", "countersign"):
        yield kind, *fields.values()
    elif kind in ("polka", "ruled"):
        yield from (("vote", seat, fields["body"], signature) for seat, signature in fields["signatures"])
    elif kind == "naming":
        yield from (("complaint", seat, fields["body"], signature) for seat, signature in fields["signatures"])
    elif kind == "offer" and fields:
        for seat, height, fair, signature in fields["signatures"]:
            yield "checkpoint", seat, {"checkpoint": fields["body"], "height": height, "fair": fair}, signature
    elif kind == "proof":
        for half in fields["inputs"]:
            yield from signatures_in({"inputs": half})
    elif kind == "endorsement":
        yield kind, fields[0], None, fields[1]


def joined(part, fragments):
    """The part itself, or for a fragment the part that it completes, if any."""
    if "fragment" not in part:
        return part
    name, index, piece = part["fragment"]
    fragments[name][index] = bytes(piece)
    whole = b"".join(piece for _, piece in sorted(fragments[name].items()))
    return codec.part(whole, 0)[0] if digest(whole, 4).hex() == name else None


class Wire:
    def __init__(self, race, rig):
        self.race, self.datagrams, self.seeds = race, rig.proxy.seen, rig.seeds
        self.keys = {
            link: Binding(race.roster).link_key(self.seeds[link[0]], *link) for link in permutations(race.seats, 2)
        }
        self.outputs = {
            path: path.read_bytes() for path in race.folder.rglob("*") if path.is_file() and path.parent.name != "keys"
        }
        self.key_modes = [rig.key(seat).stat().st_mode & 0o777 for seat in race.seats]
        self.saved = {
            seat: (rig.data(seat) / "result.json").stat().st_ctime_ns // 1000 - rig.wall_offset for seat in race.results
        }
        self.syncs = {seat: syncs(race.folder / f"syncs-{seat}", rig.wall_offset) for seat in rig.straced}
        self.delivered = rig.proxy.delivered
        self.malformed, self.sightings, self.claims = [], [], []
        self.abstaining = set()  # the datagrams whose sender reports that it may not vote
        self.learned = {}  # by (seat, signature), the first moment at which a datagram can have brought it
        self.read()

    def read(self):
        known, fragments, carried, in_pieces = set(), defaultdict(dict), defaultdict(list), []
        # A sequel may rest on a frame that is sent only later, when its receiver has said that it lacks it.
        sent = codec.Streams()
        for claim, holds in self.race.claims:
            if holds:
                sent.in_full({"inputs": claim})
        for datagram in self.datagrams:
            with suppress(ValueError, IndexError):
                for part in codec.parts(datagram.data):
                    if "inputs" in part:
                        sent.in_full(part)
        for t, sender, _, data in self.datagrams:
            try:
                parts = codec.parts(data)
                if any("sequel" in part and part["sequel"]["rest"]["run"]["seat"] != sender for part in parts):
                    raise ValueError("a sequel of another seat's")
                parts = [sent.in_full(part) for part in parts]
            except (ValueError, IndexError):
                parts = None
            if parts is None or len(parts) > 24 or any("sequel" in part for part in parts):
                self.malformed.append(f"seat {sender} sent {data.hex()}")
            for piece, part in ((piece, whole) for piece in parts or [] if (whole := joined(piece, fragments))):
                if "report" in part and sender not in codec.seats(part["report"]["heard"]):
                    self.abstaining.add(data)
                for signed in signatures_in(part):
                    (carried[data] if piece is part else in_pieces).append(signed[-1])
                    if (identity := repr(signed)) not in known:
                        known.add(identity)
                        self.sightings.append(Sighting(t, sender, data[1:5].hex(), *signed))
                if "inputs" in part and (identity := repr(part)) not in known:
                    known.add(identity)
                    self.claims.append(part["inputs"])
        for t, _, receiver, data in reversed(self.delivered):
            self.learned |= {(receiver, signature): t for signature in carried.get(data, [])}
        # Pieces are not followed, nor datagrams that the proxy rewrites for a liar. What they carry is there at once.
        if self.race.named("lie"):
            in_pieces += [sighting.signature for sighting in self.sightings]
        self.learned |= {(seat, signature): 0 for seat in self.race.seats for signature in in_pieces}

    def held_by(self, seat, sightings, t):
        """The signers of those that the seat can have had by then."""
        return {it.seat for it in sightings if max(it.t, self.learned.get((seat, it.signature), inf)) <= t} | {seat}

    def signed(self, kind):
        return [sighting for sighting in self.sightings if sighting.kind == kind and sighting.seat in self.race.honest]

    @cached_property
    def ballots(self):
        """The sightings of each vote, by (height, round, encoded ballot) and seat."""
        ballots = defaultdict(dict)
        for sighting in (sighting for sighting in self.sightings if sighting.kind == "vote"):
            ballots[codec.VOTE.write(sighting.body)][sighting.seat] = sighting
        return [list(votes.values()) for votes in ballots.values()]

    @cached_property
    def decisions(self):
        """The log that the precommits on the wire add up to, when each entry was complete, and any rival entries."""
        log, times, rivals = Log(self.race.roster), [], []
        while True:
            height, quorum = len(log.rulings), log.quorum()
            decided = [
                votes[:quorum]
                for votes in self.ballots
                if len(votes) >= quorum and votes[0].body["height"] == height and "precommit" in votes[0].body["ballot"]
            ]
            if not decided:
                return log, times, rivals
            first = min(decided, key=lambda votes: votes[-1].t)
            rivals += [votes[0].body for votes in decided if votes[0].body["ballot"] != first[0].body["ballot"]]
            times.append(first[-1].t)
            try:
                log.append({"body": first[0].body, "signatures": [(vote.seat, vote.signature) for vote in first]})
            except Invalid as why:
                return log, times, [*rivals, why]

    @cached_property
    def roll(self):
        """By the log that was voted, which a race with no result has too."""
        return Roll(self.decisions[0], self.race.signed)


def syncs(path, wall_offset):
    """(when it returned, what) of each sync in strace's output."""
    found = re.findall(
        r"([\d.]+) f(?:data)?sync\(\d+<(.*?)>\) += 0 <([\d.]+)>", path.read_text() if path.exists() else ""
    )
    return [((float(began) + float(took)) * SECOND - wall_offset, what) for began, what, took in found]


@check
def datagrams_are_well_formed(wire):
    yield from wire.malformed
    stamps = {}
    for _, sender, receiver, data in wire.datagrams:
        if len(codec.as_sent(data)) > 548 or wire.keys[sender, receiver].tagged(data[: -codec.TAG_BYTES]) != data:
            yield f"seat {sender} sent {len(data)} bytes, or a bad tag"
        link, stamp = (sender, receiver, data[1:5]), int.from_bytes(data[5:9], "little")
        if not 0 < (stamp - stamps.get(link, stamp - 1)) % 2**32 < 2**31:
            yield f"seat {sender}'s stamps to seat {receiver} do not rise"
        stamps[link] = stamp


@check
def short_headers_follow_a_long_one(wire):
    """Until a datagram of that life has reached the receiver, it can't be known to hear it."""
    reached = {(sender, receiver, data[1:5]): t for t, sender, receiver, data in reversed(wire.delivered)}
    for t, sender, receiver, data in wire.datagrams:
        if codec.as_sent(data)[0] >= 128 and t < reached.get((sender, receiver, data[1:5]), inf):
            yield f"seat {sender} sent a short header to seat {receiver}, which had never heard that life"


@check
def only_good_signatures_are_sent(wire):
    log = wire.decisions[0]
    for _, sender, _, kind, seat, body, signature in wire.sightings:
        if kind == "endorsement":
            good = log.outcome and ed25519(log.binding.keys[seat], log.statement().encode(), signature)
        else:
            good = log.binding.good(kind, seat, body, signature)
        if not good:
            yield f"seat {sender} sent a bad {kind} of seat {seat}: {body}"
    yield from (f"a claim does not hold: {claim}" for claim in wire.claims if not log.binding.claim_holds(claim))


@check
def one_ruling_is_decided(wire):
    log, _, rivals = wire.decisions
    yield from (f"also decided: {rival}" for rival in rivals)
    # The last member has nobody to send its votes to.
    seen = len(log.rulings) if len(log.members) == 1 else None
    if wire.race.log and wire.race.log.rulings[:seen] != log.rulings:
        yield "the result's log is not the one that was voted"


def is_a_latecomer(wire: Wire, seat: int, life: str, height: int) -> bool:
    """Whether that is the roster's life, of a seat that has had no term. It may vote on rulings, and needs no state."""
    has_had_a_term = any(term.height <= height for term in wire.decisions[0].terms[seat])
    return wire.race.roster["first_lives"][seat][:8] == life and not has_had_a_term


@check
def only_admitted_lives_sign(wire):
    log, times, _ = wire.decisions
    kinds = ("run", "vote", "complaint", "halt", "checkpoint", "endorsement", "presence")
    for t, _, life, kind, seat, body, _ in (sighting for of in kinds for sighting in wire.signed(of)):
        # A process that asks to be let in may say that it is there, for the next term, and nothing more.
        if kind == "presence" and (body["count"], body["decided"]) == (0, None):
            if body["term"] == sum(term.height <= body["height"] for term in log.terms[seat]):
                continue
        if kind in ("run", "presence"):
            terms = log.terms[seat][body["term"] :][:1]
        elif kind in ("complaint", "halt"):
            terms = log.terms[seat]
        else:
            height = body["height"] if body else len(log.rulings)
            if kind == "vote" and (height == 0 or is_a_latecomer(wire, seat, life, height)):
                continue
            terms = [term for term in log.terms[seat] if term.height <= height][-1:]
        # A seat's own vote can be the one that completes the start, so that it knows before the wire does.
        if not any(term.life[:8] == life and (term.height == 1 or times[term.height - 1] <= t) for term in terms):
            yield f"life {life} of seat {seat} signed a {kind} while not admitted: {body}"


@check
def nobody_signs_twice(wire):
    slots = {
        "vote": lambda s: (
            s.body["height"],
            s.body["round"],
            codec.variant(s.body["ballot"])[0],
            s.body["height"] or s.life,
        ),
        "checkpoint": lambda s: (s.life, s.body["checkpoint"]["frame"]),
    }
    for kind, slot in slots.items():
        first = {}
        for sighting in wire.signed(kind):
            if first.setdefault((sighting.seat, slot(sighting)), sighting.body) != sighting.body:
                yield f"seat {sighting.seat} signed a second {kind}: {sighting.body}"


@check
def settled_inputs_are_the_signed_ones(wire):
    race, signed = wire.race, streams(wire.claims)
    for (seat, term, frame), cells in signed.items():
        # The replays are held to the settled inputs. They also have what only a `Same` carried.
        if len(cells | race.signed.get((seat, term, frame), set())) > 1 and seat in race.honest:
            yield f"seat {seat} signed two inputs for frame {frame}"
    for frame, settle in race.history.items():
        for seat in race.honest:
            terms = range(len(wire.decisions[0].terms[seat]))
            values = {race.traced(seat, v) for term in terms for v, _ in signed.get((seat, term, frame), ())}
            # With two terms, the one that counted may be the one that only a `Same` carried.
            if not len(terms) == len(values) == 1:
                race.skipped["inputs that only the replays prove"] += settle["inputs"][seat] is not None
            elif settle["inputs"][seat] not in {None, *values}:
                yield f"seat {seat} signed another input for frame {frame}"


@check
def certificates_were_voted(wire):
    race, votes = wire.race, [s for s in wire.sightings if s.kind == "checkpoint"]
    voted = {(s.seat, s.body["checkpoint"]["frame"], s.body["checkpoint"]["state"]): s.t for s in reversed(votes)}
    # The starting state is vouched for by the start's precommits.
    started = {
        s.seat: s.t
        for s in reversed(wire.sightings)
        if s.kind == "vote" and s.body["height"] == 0 and "precommit" in s.body["ballot"]
    }
    # The last state may also be loaded on the precommits for the finish.
    finished = {
        (s.seat, last["frame"], last["state"]): s.t
        for s in reversed(wire.sightings)
        if s.kind == "vote" and "precommit" in s.body["ballot"] and "end" in s.body["ballot"]["precommit"]
        if (last := s.body["ballot"]["precommit"]["end"][1]["last"])
    }
    for seat, event in race.honest_events("checkpoint") + race.honest_events("load"):
        for signer in set(event["signers"]) - {seat}:
            seen = (
                started.get(signer, inf)
                if event["frame"] == -1
                else voted.get((signer, event["frame"], event["hash"]), inf)
            )
            if event["ev"] == "load":
                seen = min(seen, finished.get((signer, event["frame"], event["hash"]), inf))
            if seen > event["t"]:
                yield f"seat {seat} had no vote of seat {signer}: {event}"
    digests = {frame: it.digest for frame, it in race.roll.frames.items() if frame in race.history} if race.log else {}
    for checkpoint in (vote.body["checkpoint"] for vote in votes):
        frame = checkpoint["frame"]
        if (
            frame in digests
            and checkpoint["state"] == race.history[frame]["hash"]
            and checkpoint["inputs"] != digests[frame].hex()
        ):
            if not race.named("equivocate"):
                yield f"the digest voted at frame {frame} is not that of the settled inputs"


@check
def results_are_saved_before_the_end(wire):
    for seat, saved in wire.saved.items():
        ends = [end["t"] for end in only(wire.race.traces[seat], "end") if end["outcome"] in ("finished", "void")]
        # A peer waits only 3 s for a stuck disk, and then says that the result is not saved.
        if ends and seat not in wire.race.bad_disks and saved > ends[-1] + 1000:
            yield f"seat {seat} saved its result {saved - ends[-1]} µs after it ended"
        if ends and seat in wire.syncs:
            synced = [what.rsplit("/", 1)[1] for t, what in wire.syncs[seat] if t <= ends[0] + 1000]
            file = next((i for i, name in enumerate(synced) if "result" in name), len(synced))
            if f"data-{seat}" not in synced[file:] or "inputs.replay" not in synced[:file]:
                yield f"seat {seat} ended having synced {synced}, not its replay, its result and its folder"


@check
def uploads_are_not_understated(wire):
    for seat, events in wire.race.lives:
        for end in only(events, "end"):
            # An earlier life's last datagrams may be taken in late, so count one life: the last seen.
            sent = [d.data for d in wire.datagrams if d.sender == seat and events[0]["t"] < d.t < end["t"]]
            if (seen := sum(len(codec.as_sent(it)) + 28 for it in sent if it[1:5] == sent[-1][1:5])) > end[
                "sent_bytes"
            ]:
                yield f"seat {seat} sent {seen} bytes, and owned to {end['sent_bytes']}"


@check
def secrets_stay_secret(wire):
    scalars = [bytes(SigningKey(seed).to_curve25519_private_key()) for seed in wire.seeds]
    outputs = {**wire.outputs, "a datagram": b"".join(datagram.data for datagram in wire.datagrams)}
    for secret in (secret[1:17] for secret in [*wire.seeds, *scalars, *chain(*wire.keys.values())]):
        for name, output in outputs.items():
            if secret in output or secret.hex().encode() in output:
                yield f"a secret is in {name}"
    if set(wire.key_modes) != {0o600}:
        yield "others can read a key file"
