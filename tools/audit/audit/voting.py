"""The rules that bind a voter, held against what the proxy saw."""

from collections import defaultdict

from . import codec
from .record import only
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


def cuts(wire):
    """(height, cut) of each that was decided."""
    return [(height, cut) for height, ruling in enumerate(wire.decisions[0].rulings) for cut in ruling.get("cut", [])]


@check
def only_condemned_streams_are_sealed_or_cut(wire):
    complainers = defaultdict(set)
    for complaint in (sighting for sighting in wire.sightings if sighting.kind == "complaint"):
        complainers[tuple(complaint.body.values())].add(complaint.seat)
    heights = [(cut, height) for height, cut in cuts(wire)]
    for ended, height in heights + [(seal.body, len(wire.decisions[0].rulings)) for seal in wire.signed("seal")]:
        alike = [len(by) for about, by in complainers.items() if about[:2] == (ended["seat"], ended["term"])]
        if max(alike, default=0) < quorum_at(wire, height):
            yield f"no quorum complained before {ended}"


@check
def no_voter_cuts_below_its_seal(wire):
    sealed = {(s.seat, s.life, s.body["seat"], s.body["term"]): s.body["holds"] for s in wire.signed("seal")}
    for height, cut in cuts(wire):
        # Later votes may only follow a polka, but the first quorum is of voters that weighed the cut.
        polkas = [
            votes[: quorum_at(wire, height)]
            for votes in wire.ballots
            if votes[0].body["height"] == height
            and len(votes) >= quorum_at(wire, height)
            and votes[0].body["ballot"] == {"prevote": wire.decisions[0].rulings[height]}
        ]
        for vote in min(polkas, key=lambda votes: votes[0].body["round"], default=[]):
            holds = sealed.get((vote.seat, vote.life, cut["seat"], cut["term"]))
            if vote.seat in wire.race.honest and (holds is None or holds > cut["last"]):
                yield f"seat {vote.seat} voted for {cut}, having sealed {holds}"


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
