"""The end of a race: a seat that nobody drove in the last frame keeps its place only by countersigning that frame."""

from collections.abc import Iterator

from .promises import DELTA, absences, check, silences
from .record import SECOND, Record
from .wire import Wire
from .wire import check as check_the_wire


@check
def the_absent_keep_no_place(race: Record) -> Iterator[str]:
    """A seat that is out at the last frame signs for its place, and can't while it is dead, cut off or its game hangs."""
    for seat in race.awaited.keys() & set(race.honest) - set(race.statement["removed"]):
        # A game counts as running for Δ and a frame after its last refresh.
        since = race.first_settled[race.statement["frame"]] - DELTA - SECOND / 10
        until = min(end["t"] for _, end in race.honest_events("end") if end["outcome"] == "finished")
        for began, ended in absences(race, seat, lambda fault: silences(fault) or fault["kind"] == "hitch", 0):
            if began < since and ended > until:
                yield f"seat {seat} was gone from {(since - began) / SECOND:.1f} s before the finish, and is not removed"


@check_the_wire
def places_are_countersigned(wire: Wire) -> Iterator[str]:
    """The last frame's countersignature is on the wire before the finish is ruled, of each seat that keeps a place by it."""
    race, (log, times, _) = wire.race, wire.decisions
    for seat in race.awaited.keys() - set(race.statement["removed"]) if log.outcome else []:
        last = {"frame": race.statement["frame"], "state": race.statement["hash"]}
        if not any(
            (s.kind, s.seat, s.body) == ("countersign", seat, last) and s.t <= times[-1] for s in wire.sightings
        ):
            yield f"seat {seat} was out at the last frame, and keeps a place that it has not signed for"


@check_the_wire
def only_certified_states_are_countersigned(wire: Wire) -> Iterator[str]:
    """Its own vote, which completes a quorum, may go out with it."""
    log = wire.decisions[0]
    for t, _, _, _, seat, body, _ in wire.signed("countersign"):
        votes = [s for s in wire.sightings if s.kind == "checkpoint" and (s.t <= t or s.seat == seat)]
        voters = {s.seat for s in votes if body.items() <= s.body["checkpoint"].items()}
        if len(voters) < log.quorum():
            yield f"seat {seat} countersigned {body}, for which only {voters} had voted"
