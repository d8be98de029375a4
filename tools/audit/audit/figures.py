"""The figures of formats.md, worked out from the traces and compared with summary.json."""

from bisect import bisect_left
from collections import Counter
from itertools import pairwise
from math import ceil, isclose

from .record import SECOND, only

T = SECOND / 60


def percentile(least_bad_first, share):
    return least_bad_first[ceil(share * len(least_bad_first)) - 1]


def of_seat(trace):
    shows = only(trace, "show")
    if len(shows) < 2:
        return {}
    frames, first, last = [show["frame"] for show in shows], shows[0], shows[-1]
    time, advanced = last["t"] - first["t"], last["frame"] - first["frame"]
    gaps = [b["t"] - a["t"] for a, b in pairwise(shows)]
    pressed = [event for event in only(trace, "input") if event["t"] >= first["t"] and event["frame"] <= last["frame"]]
    lags = sorted((shows[bisect_left(frames, event["frame"])]["t"] - event["t"]) / T for event in pressed)
    figures = {
        "stall_percent": 100 * sum(max(0, int(gap / T + 0.5) - 1) for gap in gaps) / (time / T),
        "freeze_ms": max(gaps) / 1000,
        "pace": advanced / time * SECOND,
        "skip_percent": 100 * (advanced - len(gaps)) / advanced,
        "work_ms": max(show["work_us"] for show in shows) / 1000,
    }
    if lags:
        figures |= {"lag_median_frames": percentile(lags, 0.5), "lag_p99_frames": percentile(lags, 0.99)}
    for end in only(trace, "end"):
        figures["upload_kbit"] = end["sent_bytes"] * 8 / 1000 / (time / SECOND)
        figures["cpu_percent"] = 100 * end["cpu_us"] / (end["t"] - trace[0]["t"])
        if end["outcome"] in ("finished", "void"):
            figures["result_wait_ms"] = (end["t"] - last["t"]) / 1000
    return figures


def rejoins(race):
    """The time from the end of each fault that put a seat out to its first show of a frame in which it counts again."""
    for seat in race.honest:
        for _, began, ended in race.spells(seat):
            suspended = [r for r in race.rulings_on(seat, "suspend") if race.first_told(r) >= began]
            back = [
                r["frame"]
                for r in race.rulings_on(seat, "readmit")
                if suspended and r["frame"] >= max(1, suspended[0]["frame"])
            ]
            shows = [e for e in only(race.traces[seat], "show") if back and e["frame"] >= back[0] and e["t"] >= ended]
            yield from ((show["t"] - ended) / 1000 for show in shows[:1] if race.stint(seat, show["frame"]) is not None)


def least_bad_first(name, figures):
    return sorted(figures, reverse=name == "pace")


def of_race(race):
    seats = [of_seat(race.traces[seat]) for seat in race.steady]
    names = {name for seat in seats for name in seat}
    figures = {name: least_bad_first(name, [seat[name] for seat in seats if name in seat])[-1] for name in names}
    # With several faults, or suspensions that the machine caused, which fault put a seat out is a matter of opinion.
    plain = len(race.faults) == 1 and len({r["seat"] for r in race.rulings}) == sum(
        r["kind"] == "suspend" for r in race.rulings
    )
    if plain and race.faults[0]["kind"] == "kill" and (times := list(rejoins(race))):
        figures["rejoin_ms"] = max(times)
    return figures


def dropped_percent(race):
    counted = [line["inputs"][seat] is not None for line in race.history.values() for seat in race.steady]
    return 100 * counted.count(False) / len(counted) if counted else 0


def summary_is_true(races, summary):
    """`races` are all those of one scenario, and `summary` is its part of summary.json."""
    totals = {
        "races": len(races),
        "outcomes": Counter(race.statement["outcome"] for race in races),
        "suspensions": sum(ruling["kind"] == "suspend" for race in races for ruling in race.rulings),
        "removals": sum(ruling["kind"] == "remove" for race in races for ruling in race.rulings),
    }
    yield from (f"{name} is {summary[name]}, not {total}" for name, total in totals.items() if summary[name] != total)
    dropped = sum(map(dropped_percent, races)) / len(races)
    if all(race.finished for race in races) and not isclose(summary["mean_dropped_percent"], dropped, abs_tol=0.05):
        yield f"mean_dropped_percent is {summary['mean_dropped_percent']}, not {dropped}"
    figures = list(map(of_race, races))
    for name in set.intersection(*map(set, figures)):
        ordered = least_bad_first(name, [race[name] for race in figures])
        for statistic, share in (("median", 0.5), ("p99", 0.99), ("worst", 1)):
            said, true = summary["figures"].get(name, {}).get(statistic), percentile(ordered, share)
            if said is None or not isclose(said, true, rel_tol=0.002, abs_tol=0.002):
                yield f"{name}'s {statistic} is {said}, not {true:.4g}"
