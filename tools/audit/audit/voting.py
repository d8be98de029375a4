"""The rules that bind a voter, held against what the proxy saw.

The proxy sees a message after it was signed, and before any other peer has it. So every wait is measured from the
earliest moment at which it can have begun to the latest at which it can have ended. A busy machine only lengthens it.
"""

from collections import defaultdict
from itertools import pairwise
from math import inf

from . import codec
from .promises import DELTA
from .record import only
from .roll import INTERVAL
from .wire import check, is_a_latecomer


D = 2 * DELTA


def quorum_at(wire, height):
    log = wire.decisions[0]
    return log.quorums[height] if height < len(log.quorums) else log.quorum()


def earliest_quorum(sightings, quorum, seat):
    """The first moment at which the seat can have held a quorum of these. Its own may not have been sent yet."""
    times = sorted({it.seat: it.t for it in reversed(sightings) if it.seat != seat}.values())
    return ([0, *times] + [inf] * quorum)[quorum - 1]


def votes(wire, height, ballot):
    sighted = (it for it in wire.sightings if it.kind == "vote" and it.body["height"] == height)
    return [it for it in sighted if codec.variant(it.body["ballot"])[0] == ballot]


def earliest_entry(wire, height, seat):
    """The first moment at which the seat can have known the log's entry at that height."""
    if height >= len(wire.decisions[0].rulings):
        return inf
    return earliest_quorum(votes(wire, height, "precommit"), quorum_at(wire, height), seat)


def surely_in_touch(wire, seat, height, began, ended):
    """The voters whose admitted process reached the seat all through that time, unless the seat itself was stopped."""
    log, race, began = wire.decisions[0], wire.race, began - DELTA
    stopped = [(event["t"] - event["us"], event["t"]) for event in only(race.traces[seat], "held")]
    stopped += [(on, off) for fault, on, off in race.spells(seat) if fault["kind"] in ("pause", "kill")]
    if sum(max(0, min(off, ended) - max(on, began)) for on, off in stopped) > DELTA / 3:
        return set()
    members, heard, newest, abstaining = log.memberships[height], defaultdict(list), {}, set()
    lives = {other: [term.life[:8] for term in log.terms[other] if term.height <= height][-1:] for other in members}
    for t, sender, receiver, data in wire.delivered:
        if receiver == seat and t < ended and [data[1:5].hex()] == lives.get(sender):
            stamp = int.from_bytes(data[5:9], "little")
            if 0 < (stamp - newest.get(sender, stamp - 1)) % 2**32 < 2**31:
                abstaining |= {sender} if t > began - DELTA and data in wire.abstaining else set()
                newest[sender] = stamp
                heard[sender] += [t] if t > began else []
    unbroken = {
        by for by, times in heard.items() if all(b - a < DELTA / 2 for a, b in pairwise([began, *times, ended]))
    }
    return unbroken - abstaining


def holds_up(wire, height):
    """How many doubters it takes: the quorum less the minority."""
    return quorum_at(wire, height) - (len(wire.decisions[0].memberships[height]) - 1) // 2


def doubted_precommits(wire):
    """(precommit, who surely doubted its polka, the longest that its signer can have known that)."""
    for vote in wire.signed("vote"):
        height, (kind, ruling) = vote.body["height"], codec.variant(vote.body["ballot"])
        if kind == "precommit" and 0 < height <= len(wire.decisions[0].rulings):
            polka = [
                it for it in votes(wire, height, "prevote") if it.body == vote.body | {"ballot": {"prevote": ruling}}
            ]
            known = earliest_quorum(polka, quorum_at(wire, height), vote.seat)
            rest = wire.decisions[0].memberships[height] - wire.held_by(vote.seat, polka, vote.t)
            if len(rest) >= holds_up(wire, height):
                doubters = rest & surely_in_touch(wire, vote.seat, height, min(known, vote.t), vote.t)
                if len(doubters) >= holds_up(wire, height):
                    yield vote, doubters, vote.t - known


@check
def nobody_precommits_over_a_doubt(wire):
    for vote, doubters, waited in doubted_precommits(wire):
        if waited < 2 * D:
            yield f"seat {vote.seat} waited {waited // 1000} ms at most, while {doubters} doubted {vote.body}"


def doubted_certificates(wire):
    """(seat, `checkpoint` line, who surely doubted it, the longest that the seat can have known it)."""
    log = wire.decisions[0]
    for seat, line in wire.race.honest_events("checkpoint"):
        cast = [
            it for it in wire.sightings if it.kind == "checkpoint" and it.body["checkpoint"]["frame"] == line["frame"]
        ]
        # The seat's log is no longer than this.
        height = sum(earliest_entry(wire, at, seat) <= line["t"] for at in range(len(log.rulings)))
        known = earliest_quorum(cast, quorum_at(wire, height), seat)
        rest = log.memberships[height] - wire.held_by(seat, cast, line["t"])
        later = any(
            e["frame"] > line["frame"] and e["t"] <= line["t"] + DELTA
            for e in only(wire.race.traces[seat], "checkpoint")
        )
        if len(rest) >= holds_up(wire, height) and not later and not (log.outcome and height == len(log.rulings)):
            settled = sum(t < known - D for t in wire.decisions[1])
            doubters = rest.intersection(
                *(surely_in_touch(wire, seat, at, min(known, line["t"]), line["t"]) for at in {max(1, settled), height})
            )
            if len(doubters) >= holds_up(wire, height):
                yield seat, line, doubters, line["t"] - known


@check
def nobody_believes_over_a_doubt(wire):
    for seat, line, doubters, waited in doubted_certificates(wire):
        if waited < 2 * D:
            yield f"seat {seat} waited {waited // 1000} ms at most, while {doubters} doubted {line}"


@check
def certificates_stand(wire):
    believed = wire.race.honest_events("checkpoint") + wire.race.honest_events("load")
    for height, after in wire.decisions[0].undoings:
        for seat, line in believed:
            # The starting state has frame -1, and no strike in the countdown changes it.
            if line["frame"] > max(after, 0) and line["t"] < earliest_entry(wire, height, seat):
                yield f"seat {seat} believed {line}, and then a strike went back to frame {after}"


def polkas(wire, height, ruling, until):
    """The rounds in which a quorum had prevoted the ruling by then."""
    signers = defaultdict(set)
    for vote in votes(wire, height, "prevote"):
        if vote.body["ballot"]["prevote"] == ruling and vote.t <= until:
            signers[vote.body["round"]].add(vote.seat)
    return [round for round, seats in signers.items() if len(seats) >= quorum_at(wire, height)]


def earliest_in_round(wire, height, round, seat):
    quorum, given_up = (
        quorum_at(wire, height),
        [it for it in votes(wire, height, "give_up") if it.body["round"] >= round - 1],
    )
    prevoted = [it for it in votes(wire, height, "prevote") if it.body["round"] == round]
    return min(earliest_quorum(given_up, quorum, seat), earliest_quorum(prevoted, quorum, seat))


def may_have_lost(wire, height, seat, ruling, began, t):
    """Whether a quorum can have seemed to the seat to have prevoted otherwise in round 0, or to be out of touch."""
    if height >= len(wire.decisions[0].memberships):
        return False
    first = [it for it in votes(wire, height, "prevote") if it.body["round"] == 0 and it.t <= t]
    against = {it.seat for it in first if it.body["ballot"]["prevote"] != ruling}
    silent = wire.decisions[0].memberships[height] - surely_in_touch(wire, seat, height, min(began, t), t)
    return len((against | silent) - {seat}) >= quorum_at(wire, height)


@check
def minds_change_only_by_the_rules(wire):
    """Rules 3 and 4: against its own precommit only for a polka, and against its own prevote also after D or if lost."""
    cast = defaultdict(list)
    for vote in (vote for vote in wire.signed("vote") if vote.body["ballot"] != "give_up" and vote.body["height"]):
        cast[vote.seat, vote.body["height"]].append((vote.body["round"], *codec.variant(vote.body["ballot"]), vote.t))
    for (seat, height), own in cast.items():
        for round, _, ruling, t in (vote for vote in own if vote[1] == "prevote"):
            backed = max(polkas(wire, height, ruling, t + DELTA), default=-1)
            for kind in ("precommit", "prevote"):
                earlier = [vote for vote in own if vote[0] < round and vote[1] == kind]
                for then, _, before, _ in sorted(earlier, key=lambda vote: vote[0])[-1:]:
                    if before != ruling and backed < then:
                        began = earliest_in_round(wire, height, round, seat)
                        is_free = t - began >= D or (then == 0 and may_have_lost(wire, height, seat, before, began, t))
                        if kind == "precommit" or not is_free:
                            yield f"seat {seat} prevoted {ruling} in round {round}, after a {kind} for {before}"


@check
def precommits_follow_polkas(wire):
    prevotes = {codec.VOTE.write(votes[0].body): len(votes) for votes in wire.ballots}
    for vote in wire.signed("vote"):
        kind, ruling = codec.variant(vote.body["ballot"])
        if kind == "precommit":
            polka = prevotes.get(codec.VOTE.write(vote.body | {"ballot": {"prevote": ruling}}), 0)
            if polka < quorum_at(wire, vote.body["height"]):
                yield f"seat {vote.seat} had no polka for {vote.body}"


def end_of_turn(wire, turn):
    """The height of the strike or the end that closes a turn, or of the entry that the log still lacks."""
    log = wire.decisions[0]
    return log.strikes[turn][0] if turn < len(log.strikes) else len(log.rulings) - bool(log.outcome)


def namings(wire):
    """The complaints of each naming that anyone could have put together."""
    alike = defaultdict(dict)
    for complaint in (sighting for sighting in wire.sightings if sighting.kind == "complaint"):
        alike[codec.COMPLAINT.write(complaint.body)].setdefault(complaint.seat, complaint)
    for complaints in (list(by.values()) for by in alike.values()):
        if len(complaints) >= quorum_at(wire, end_of_turn(wire, complaints[0].body["turn"])):
            yield complaints


@check
def only_a_naming_halts_or_strikes(wire):
    named = [complaints[0].body for complaints in namings(wire)]
    for halt in wire.signed("halt"):
        if not any(naming["turn"] == halt.body["turn"] for naming in named):
            yield f"no quorum complained before seat {halt.seat} signed {halt.body}"
    for turn, (_, after, out) in enumerate(wire.decisions[0].strikes):
        near = {it["seat"] for it in named if it["turn"] == turn and after < it["checkpoint"] + 2 * INTERVAL}
        if out - near:
            yield f"no quorum complained of {out - near} before the strike after frame {after}"


@check
def a_halt_is_kept(wire):
    """The game has no frame beyond a halt, before it or until the turn ends."""
    for halt in wire.signed("halt"):
        height = end_of_turn(wire, halt.body["turn"])
        stretches = [it for it in wire.race.stretches if it.seat == halt.seat and it.began["t"] < halt.t]
        until = earliest_entry(wire, height, halt.seat)
        if stretches:
            for settle in [e for e in stretches[-1].settles if e["frame"] > halt.body["after"] and e["t"] < until][:1]:
                yield f"seat {halt.seat} signed {halt.body}, and settled {settle}"


@check
def all_who_race_on_had_halted(wire):
    strikes = wire.decisions[0].strikes
    for turn, (height, after, out) in enumerate(strikes):
        by = after - wire.decisions[0].rulings[height]["strike_out"]["kept"]
        halted = {
            s.seat for s in wire.sightings if s.kind == "halt" and s.body["turn"] == turn and s.body["after"] <= by
        }
        struck = out.union(*(seats for _, frame, seats in strikes[:turn] if frame == after))
        if after in wire.roll.frames and (rest := wire.roll.frames[after].racing_on - struck - halted):
            yield f"{rest} had not halted by the strike after frame {after}, and are not struck"


@check
def restarted_voters_catch_up_first(wire):
    log = wire.decisions[0]
    for vote in wire.signed("vote") + wire.signed("checkpoint") if not wire.race.named("equivocate") else []:
        if vote.kind == "vote" and is_a_latecomer(wire, vote.seat, vote.life, vote.body["height"]):
            continue
        if vote.body["height"] and (log.rulings[0]["start"]["lives"][vote.seat] or "")[:8] != vote.life:
            began = max(start["t"] for start in only(wire.race.traces[vote.seat], "start") if start["t"] < vote.t)
            # A killed process may lose its last lines, or its last datagram be seen after the next has begun.
            last = began == only(wire.race.traces[vote.seat], "start")[-1]["t"] and vote.t > began + 50_000
            if last and not any(began < load["t"] <= vote.t for load in only(wire.race.traces[vote.seat], "load")):
                yield f"seat {vote.seat} voted before it had loaded a snapshot: {vote.body}"
