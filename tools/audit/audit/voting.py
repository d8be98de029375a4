"""The rules that bind a voter, protocol.md sections 4 to 7 and 11, held against what the proxy saw."""

from collections import defaultdict
from math import inf

from . import codec
from .log import QUORUM, START_QUORUM
from .record import only
from .wire import check

STAMPS_A_SECOND = 1_000_000 // 64


def stage(wire, height):
    """The members and the active seats at a height."""
    log = wire.decisions[0]
    return log.stages[height] if height < len(log.stages) else log.stage()


def future_frame(ruling, active):
    """The frame that a vote for this ruling promises, or None."""
    kind, fields = codec.variant(ruling)
    return fields["frame"] if kind == "readmit" or (kind == "remove" and fields["seat"] in active) else None


def promises(wire):
    """(vote, frame) of every promise."""
    for vote in (sighting for sighting in wire.sightings if sighting.kind == "vote"):
        _, ruling = codec.variant(vote.body["ballot"])
        if ruling and (frame := future_frame(ruling, stage(wire, vote.body["height"])[1])) is not None:
            yield vote, frame


def all_but_decided(wire, height):
    """When a height lacked only one precommit, which its signer knows of before the wire does."""
    short = QUORUM[len(stage(wire, height)[0])] - 1
    return min(
        (
            votes[short - 1].t
            for votes in wire.ballots
            if len(votes) >= short and votes[0].body["height"] == height and "precommit" in votes[0].body["ballot"]
        ),
        default=inf,
    )


def backed(wire, vote):
    """Whether a polka was behind this vote, so that its voter may have passed the frame already."""
    kind, ruling = codec.variant(vote.body["ballot"])
    height = vote.body["height"]
    return kind == "precommit" or any(
        sum(other is not vote and other.t <= vote.t for other in votes) >= QUORUM[len(stage(wire, height)[0])]
        for votes in wire.ballots
        if (votes[0].body["height"], votes[0].body["ballot"]) == (height, {"prevote": ruling})
    )


@check
def promises_are_kept(wire):
    for vote, frame in promises(wire):
        since, until = vote.t if backed(wire, vote) else 0, all_but_decided(wire, vote.body["height"])
        for line in wire.race.traces[vote.seat] if vote.seat in wire.race.honest else []:
            if line["ev"] in ("input", "settle") and line["frame"] == frame and since < line["t"] < until:
                yield f"seat {vote.seat} voted {vote.body}, and did not wait: {line}"


@check
def the_suspended_promise_second(wire):
    made = list(promises(wire))
    for vote, frame in made:
        members, active = stage(wire, height := vote.body["height"])
        if vote.seat in active or not active or backed(wire, vote) or QUORUM[len(members)] - len(members - active) > 1:
            continue
        # The proxy reads its links in no order, so which came first is not held against anyone.
        if not any(other.seat in active and other.body["height"] == height and f <= frame for other, f in made):
            yield f"suspended seat {vote.seat} promised frame {frame}, and no active seat did"


@check
def precommits_follow_polkas(wire):
    prevotes = {codec.VOTE.write(votes[0].body): len(votes) for votes in wire.ballots}
    for vote in wire.signed("vote"):
        kind, ruling = codec.variant(vote.body["ballot"])
        quorum = QUORUM[len(stage(wire, vote.body["height"])[0])] if vote.body["height"] else START_QUORUM
        if (
            kind == "precommit"
            and prevotes.get(codec.VOTE.write(vote.body | {"ballot": {"prevote": ruling}}), 0) < quorum
        ):
            yield f"seat {vote.seat} had no polka for {vote.body}"


def signed_knowing(trace, last, named):
    """Whether a seat had reported the ruling that names one frame before it signed another."""
    known = False
    for line in trace:
        if line["ev"] == "input" and line["frame"] == last:
            return known
        known |= line["ev"] == "ruling" and line["kind"] != "suspend" and line["frame"] == named
    return False


@check
def runs_carry_the_news(wire):
    log, runs = wire.decisions[0], wire.signed("run")
    for height, (ruling, (_, active)) in enumerate(zip(log.rulings, log.stages)):
        if (frame := future_frame(ruling, active)) is None:
            continue
        unaware = [run for run in runs if run.body["last"] >= frame and run.body["news"] <= height]
        for run in unaware:
            if signed_knowing(wire.race.traces[run.seat], run.body["last"], frame):
                yield f"seat {run.seat} signed a run with old news: {run.body}"
        if active and active <= {run.seat for run in unaware}:
            yield f"frame {frame} could be settled without knowing of {ruling}"


@check
def farewells_are_kept(wire):
    for farewell in wire.signed("farewell"):
        life = max(
            (events for seat, events in wire.race.lives if seat == farewell.seat and events[0]["t"] < farewell.t),
            key=lambda events: events[0]["t"],
        )
        if any(line["frame"] >= farewell.body["frame"] for line in only(life, "input")):
            yield f"seat {farewell.seat} signed on past its farewell at frame {farewell.body['frame']}"


@check
def knocks_are_passed_on_for_a_second(wire):
    # By the sender's own stamps, so that a slow proxy changes nothing.
    stamps = defaultdict(list)
    for (_, sender, receiver, data), knock in wire.knocks:
        if knock["seat"] != sender:
            stamps[sender, receiver, data[1:5], knock["signature"]].append(int.from_bytes(data[5:9], "little"))
    for (sender, *_), sent in stamps.items():
        if (span := (sent[-1] - sent[0]) % 2**32 / STAMPS_A_SECOND) > 1.05:
            yield f"seat {sender} passed one knock on for {span:.2f} s"
