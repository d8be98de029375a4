"""Who is removed, who is let back and how soon, and who gets a copy of the result."""

from ..record import Record, S
from .results import crossings, last_places


def check_removals(r):
    case = r.case
    if r.history:
        r.checked |= {"P2", "P13", "P16"}
    for _, s, frame, why in r.removals:
        told = min(e["t"] for e in r.lines("ruling") if e["kind"] == "remove" and e["seat"] == s)
        longest = max((min(b, told) - a for a, b in r.away[s] if a < told), default=0)
        detail = f"seat {s} {why} from frame {frame}, told at {r.seconds(told)}, {r.away_in_words(s)}"
        r.hold("P2 sound seat removed as divergent", why != "divergent", detail)
        r.hold("P16 honest seat removed", s not in case.innocent and (case.may_go is None or s in case.may_go), detail)
        if r.of("quit", s) or s in case.unreachable:
            continue
        if any(e["outcome"] == "no_quorum" and e["t"] < told for e in r.lines("end", s)):
            r.hold("P16 gave up, then removed", longest >= 10 * S, detail)
        else:
            r.hold("P13 removed within its window", longest >= 10 * S, detail)
        r.hold("P9 said to have left", why != "left" or hung_for_too_long(r, s), detail)


def hung_for_too_long(r: Record, s: int) -> bool:
    """A process leaves for a game that is gone for a second more than the window: docs/formats.md, `hitch`."""
    return any(a.get("hung") and b["t"] - a["t"] > 11 * S for a, b in zip(r.of("stop", s), r.of("cont", s)))


def check_returns(r):
    finish = r.first_settled.get(r.said["frame"], r.ended)
    first_result = min((note["t"] for note in r.of("out") if "no result" not in note["line"]), default=r.ended)
    for s in r.seats:
        check_long_absence(r, s, finish, first_result)
    last = r.said["ranking"][r.n - len(r.said["removed"]) :]
    for s in r.case.must_go:
        longest = max(r.away[s], key=lambda spell: spell[1] - spell[0])
        r.hold("P7 not refused and ranked last" + if_stalled(r, *longest), s in last, r.said)
    if any(removal.why == "timed_out" for removal in r.removals):
        r.checked.add("P12")  # somebody dropped out, and here is a result

    faults = [note["t"] for what in ("start", "kill", "cont", "heal", "quit") for note in r.of(what)]
    calm = max(t for t in faults if t <= finish)
    is_calm = not any(a < finish and calm < b <= r.ended and a < b - 1 for spells in r.away for a, b in spells)
    holders = set(map(r.seat_of, r.results)) | r.case.no_copy
    no_copy = "P42 no copy" + " is left anywhere" * all(path.parent.name.startswith("lost") for path in r.results)
    for s in set(r.stayers) - set(r.said["removed"]) - r.case.unreachable:
        if is_calm and not r.case.has_thin_lines and finish > calm + 6.5 * S:
            racing = (r.first_settled[f] for f, it in r.history.items() if it.inputs[s] is not None)
            out = next((t for t in racing if t > calm + S), finish) - calm
            detail = f"seat {s} was out for {out / S:.1f} s after the last fault"
            r.hold_in_time("P14 slow return", out < 6 * S, calm + S, calm + out, detail)
        if not any(a < first_result + 10 * S and b > first_result + 8 * S for a, b in r.away[s]):
            detail = f"seat {s}: first result at {r.seconds(first_result)}, {r.away_in_words(s)}"
            r.hold(no_copy, s in holders, detail)
    if r.case.may_go is not None:
        lacking = set(r.seats) - holders - set(r.said["removed"]) - r.case.may_go
        r.hold(no_copy, not lacking, sorted(lacking))


def check_long_absence(r, s, finish, first_result):
    """A seat that was dead or stopped for over 12.5 s, while the race went on, is last and is told so."""
    crossed_at = r.first_settled.get(crossings(r.said)[s], finish)
    for a, b in r.away[s] if r.of("kill", s) or r.of("stop", s) else ():
        is_long = min(b, first_result) - max(a, r.first_settled[0]) > 12.5 * S and a + S < crossed_at
        is_unbroken = not any(a < note["t"] < b for note in r.of("cont", s))
        if is_long and is_unbroken and frames_between(r, a, b) > 600:
            detail = f"seat {s} {r.away_in_words(s)}, ranking {r.said['ranking']}"
            r.hold("P7 away for long, not ranked last" + if_stalled(r, a, b), s in last_places(r), detail)
            is_told = r.ends[s] == "removed" or r.ends[s] == "left" and hung_for_too_long(r, s)
            r.hold("P15 not told" + if_stalled(r, a, b), b >= first_result - 5 * S or is_told, detail)


def frames_between(r, since, until):
    return sum(since < t < until for t in r.first_settled.values())


def if_stalled(r, since, until):
    """Tells apart an absence of over 12 s in which the race itself ran for less."""
    return " in a race that stalled" * (frames_between(r, since, until) < 12 * 60)
