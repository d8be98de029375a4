"""Holds a race's record to the promises of docs/promises.md, as they are worded. It makes no excuses: known.py does."""

from ..record import Record
from . import disks, endings, figures, frames, results, seats


def judge(folder, case):
    r = Record(folder, case)
    results.check_all_disks(r)
    if case.way == "udp":  # only `peer` has its syncs logged
        disks.check(r)
    endings.check(r)
    if len(r.starts) <= 1 and len(r.statements) <= 1:  # or there is no one history to hold the rest to
        frames.check(r)
        seats.check_removals(r)
        if r.said and r.said["outcome"] == "finished":
            frames.check_inputs_against_rulings(r)
            results.check_against_the_race(r)
            seats.check_returns(r)
    measured = figures.take(r)
    if not r.broken:
        r.checked |= case.also_shows
    return dict(broken=r.broken, checked=sorted(r.checked), results=len(r.statements), ends=r.ends, **measured)
