"""The rules that bind a voter, held against what the proxy saw."""

from collections import defaultdict

from . import codec
from .record import only
from .roll import INTERVAL
from .wire import check


def quorum_at(wire, height):
    log = wire.decisions[0]
    return log.quorums[height] if height < len(log.quorums) else log.quorum()


@check
def precommits_follow_polkas(wire):
    prevotes = {codec.VOTE.write(votes[0].body): len(votes) for votes in wire.ballots}
    for vote in wire.signed("vote"):
        kind, ruling = codec.variant(vote.body["ballot"])
        if kind == "precommit":
            polka = prevotes.get(codec.VOTE.write(vote.body | {"ballot": {"prevote": ruling}}), 0)
            if polka < quorum_at(wire, vote.body["height"]):
                yield f"seat {vote.seat} had no polka for {vote.body}"


def namings(wire):
    """(when its quorum was complete, complaint) of each naming that anyone could have put together."""
    log, alike = wire.decisions[0], defaultdict(dict)
    for complaint in (sighting for sighting in wire.sightings if sighting.kind == "complaint"):
        alike[codec.COMPLAINT.write(complaint.body)].setdefault(complaint.seat, complaint)
    for complaints in (list(by.values()) for by in alike.values()):
        turn = complaints[0].body["turn"]
        quorum = quorum_at(wire, log.strikes[turn][0] if turn < len(log.strikes) else len(log.rulings))
        if len(complaints) >= quorum:
            yield complaints[quorum - 1].t, complaints[0].body


@check
def only_a_naming_halts_or_strikes(wire):
    named = [naming for _, naming in namings(wire)]
    for halt in wire.signed("halt"):
        if not any(naming["turn"] == halt.body["turn"] for naming in named):
            yield f"no quorum complained before seat {halt.seat} signed {halt.body}"
    for turn, (_, after, out) in enumerate(wire.decisions[0].strikes):
        near = {it["seat"] for it in named if it["turn"] == turn and after < it["checkpoint"] + 2 * INTERVAL}
        if out - near:
            yield f"no quorum complained of {out - near} before the strike after frame {after}"


@check
def all_who_race_on_had_halted(wire):
    strikes = wire.decisions[0].strikes
    for turn, (_, after, out) in enumerate(strikes):
        halted = {
            s.seat for s in wire.sightings if s.kind == "halt" and s.body["turn"] == turn and s.body["after"] <= after
        }
        struck = out.union(*(seats for _, frame, seats in strikes[:turn] if frame == after))
        if after in wire.roll.frames and (rest := wire.roll.frames[after].racing_on - struck - halted):
            yield f"{rest} had not halted by the strike after frame {after}, and are not struck"


@check
def restarted_voters_catch_up_first(wire):
    log = wire.decisions[0]
    for vote in wire.signed("vote") + wire.signed("checkpoint") if not wire.race.named("equivocate") else []:
        if vote.body["height"] and (log.rulings[0]["start"]["lives"][vote.seat] or "")[:8] != vote.life:
            began = max(start["t"] for start in only(wire.race.traces[vote.seat], "start") if start["t"] < vote.t)
            # A killed process may lose its last lines, or its last datagram be seen after the next has begun.
            last = began == only(wire.race.traces[vote.seat], "start")[-1]["t"] and vote.t > began + 50_000
            if last and not any(began < load["t"] <= vote.t for load in only(wire.race.traces[vote.seat], "load")):
                yield f"seat {vote.seat} voted before it had loaded a snapshot: {vote.body}"
