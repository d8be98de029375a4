"""Whether the machine, and not the program, made a seat's input late."""

from statistics import median

from .record import SECOND, Record, only

FRAME = SECOND / 60
# The input delay and the rollback.
IN_TIME = 8 * FRAME
# Even on a line with no time to spare, the jurors wait out a hold of this length.
WAITED_OUT = 2 * FRAME
# For so many frames after a drop they wait no longer than the line needs.
PROBATION = 3 * 60


def was_busy(race: Record) -> bool:
    """Whether it woke some process late. One that blocks by its own fault says `held` too, but wakes on time."""
    ends = (end for trace in race.traces for end in only(trace, "end"))
    return any(end.get("wake_late_us", {}).get("max", 0) > FRAME for end in ends)


def holds(race: Record, seat: int, since: float, until: float) -> list[dict[str, int]]:
    return [line for line in only(race.traces[seat], "held") if since < line["t"] and line["t"] - line["us"] < until]


def is_credible(race: Record, seat: int, line: dict[str, int]) -> bool:
    """No machine holds one process for over a second, and no other meanwhile."""
    others = (other for other in race.seats if other != seat)
    return line["us"] <= SECOND or any(holds(race, other, line["t"] - line["us"], line["t"]) for other in others)


def spare(race: Record, seat: int) -> float:
    """How much later the seat's input could leave, and still reach everyone in time."""
    network = race.scenario["network"]
    here, delays = network["region"][seat], network["delay_ms"]
    farthest = max(max(delays[here][there], delays[there][here]) for there in network["region"][: len(race.seats)])
    return IN_TIME - 1000 * (farthest + network["jitter_ms"] / 2)


def was_held_up(race: Record, seat: int, frame: int, lost: list[int]) -> bool:
    """Whether holds of the seat or the proxy, just there, took half of its spare time. Short ones have no line."""
    signed = [e["t"] for other in race.steady for e in only(race.traces[other], "input") if e["frame"] == frame]
    if not signed:
        return False
    since, until = median(signed) - IN_TIME, median(signed) + IN_TIME
    own = holds(race, seat, since, until) if was_busy(race) else []
    held = sum(line["us"] for line in own if is_credible(race, seat, line))
    held += sum(off - on for on, off in race.proxy_holds if since < off and on < until)
    is_on_probation = any(frame - PROBATION <= earlier < frame for earlier in lost)
    return 2 * held > spare(race, seat) and (held > WAITED_OUT or is_on_probation)
