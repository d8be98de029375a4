"""table.py FOLDER: the table of phases, from the log of each player in it, `player-*.log`."""

import re
import sys
from datetime import datetime
from itertools import pairwise
from pathlib import Path

LINE = re.compile(r'^(\S+Z) +INFO skidline::phases: (\w+)(?: race="(\w+)")?', re.MULTILINE)
ROWS = [
    ("queue", "Queued", "Called"),
    ("call to seat taken", "Called", "Began"),
    ("call to every rival heard", "Called", "Linked"),
    ("**call to start ruled**", "Called", "Started"),
    ("of which until the last rival has its call", "Called", "all Called"),
    ("and from then", "all Called", "Started"),
    ("countdown", "Started", "FirstFrame"),
    ("last frame to result signed", "LastFrame", "Signed"),
    ("signed to saved", "Signed", "Saved"),
    ("**last frame to queued**", "LastFrame", "next Queued"),
    ("**last frame to the next race's first**", "LastFrame", "next FirstFrame"),
    ("**result saved to receipt**", "Saved", "Confirmed"),
]

Seat = dict[str, float]
"""When one player came to each point of one race, in milliseconds."""


def seats_in(log: str) -> dict[str, Seat]:
    """By race."""
    races: dict[str, Seat] = {}
    queued: Seat = {}
    for stamp, point, race in LINE.findall(re.sub("\x1b[^m]*m", "", log)):
        at = datetime.fromisoformat(stamp).timestamp() * 1e3
        if not race:
            queued.setdefault(point, at)
            continue
        if race not in races:
            races[race], queued = queued, {}
        races[race].setdefault(point, at)
    seats = list(races.values())
    for seat, following in pairwise(seats):
        seat.update({f"next {point}": at for point, at in following.items()})
    return races


def table(folder: Path) -> str:
    races: dict[str, list[Seat]] = {}
    for log in folder.glob("player-*.log"):
        for race, seat in seats_in(log.read_text(errors="replace")).items():
            races.setdefault(race, []).append(seat)
    seats = [it for race in races.values() for it in race]
    for rivals in races.values():
        last_call = max(it.get("Called", 0) for it in rivals)
        for it in rivals:
            it["all Called"] = last_call
    lines = ["| ms | seats | half | 90% | 99% | last |", "|---|--:|--:|--:|--:|--:|"]
    for name, start, end in ROWS:
        if took := sorted(it[end] - it[start] for it in seats if start in it and end in it):
            shares = (took[min(len(took) * percent // 100, len(took) - 1)] for percent in (50, 90, 99, 100))
            lines.append(f"| {name} | {len(took)} | {' | '.join(f'{it:,.0f}' for it in shares)} |")
    raced = [it for it in seats if "FirstFrame" in it]
    unlinked = sum(it.get("Linked", float("inf")) > it["FirstFrame"] for it in raced)
    lines.append(f"\nOf {len(seats)} seats that were called, {len(raced)} raced, and {unlinked} of those began without a link.")
    return "\n".join(lines)


if __name__ == "__main__":
    if len(sys.argv) != 2 or not Path(sys.argv[1]).is_dir():
        raise SystemExit(__doc__)
    print(table(Path(sys.argv[1])))
