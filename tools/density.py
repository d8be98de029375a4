#!/usr/bin/env python3
"""How many races one machine holds: runs more and more at once, and plots what becomes of them.

    tools/density.py measure scenarios/metro.toml 50 100 200 400 > density.tsv
    tools/density.py plot < density.tsv > density.svg

Build with `cargo build --release` first, and keep the machine otherwise idle.
"""

import csv
import math
import re
import subprocess
import sys
from pathlib import Path

SKIDLINE = Path(__file__).parent.parent / "target/release/skidline"

# Each column of the table, and where `race --floor` prints it.
COLUMNS = {
    "stall_median": r"stall % +(\S+)",
    "stall_p99": r"stall % +\S+ +(\S+)",
    "late_median": r"woken late ms +(\S+)",
    "late_p99": r"woken late ms +\S+ +(\S+)",
    "cpu": r"(\S+)% for each peer,",
    "floor": r"floor: (\S+)%",
    "rss_kb": r"resident kB +\S+ +\S+ +(\S+)",
    "suspensions": r"suspensions (\d+)",
}

# Title, ticks, whether the scale is logarithmic, and lines.
PANELS = [
    ("Stall of the worst seat, %", [0.01, 0.1, 1, 10, 100], True,
     {"stall_p99": "p99 race", "stall_median": "median race"}),
    ("Scheduling delay (p99 wake-up), ms", [0.1, 1, 10, 100], True,
     {"late_p99": "p99 race", "late_median": "median race"}),
    ("CPU for each peer, % of a core", [0, 0.5, 1, 1.5, 2], False,
     {"cpu": "real peer", "floor": "bare UDP peer"}),
]
COLOURS = ["#c2410c", "#1d4ed8"]
WIDTH, LEFT, RIGHT, TOP, BOTTOM = 330, 50, 310, 60, 260


def measure(scenario, *counts):
    """Stops at the first run that breaks a promise."""
    print("races", *COLUMNS, sep="\t")
    for count in counts:
        command = [SKIDLINE, "race", scenario, "--races", count, "--floor", "--overload"]
        run = subprocess.run(command, capture_output=True, text=True)
        if run.returncode != 0:
            sys.exit(run.stdout + run.stderr)
        figures = (re.search(pattern, run.stdout)[1] for pattern in COLUMNS.values())
        print(count, *figures, sep="\t", flush=True)


def text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(rows, title, ticks, logarithmic, lines):
    scale = math.log if logarithmic else float
    low, high, most = scale(ticks[0]), scale(ticks[-1]), int(rows[-1]["races"])

    def x(races):
        return LEFT + (RIGHT - LEFT) * races / most

    def y(value):
        return BOTTOM - (BOTTOM - TOP) * (scale(max(value, ticks[0])) - low) / (high - low)

    yield text(LEFT, 20, title, "start")
    yield text((LEFT + RIGHT) / 2, BOTTOM + 38, "races at once")
    for tick in ticks:
        yield f'<path d="M{LEFT} {y(tick):.0f}H{RIGHT}" stroke="#ddd"/>'
        yield text(LEFT - 6, y(tick) + 4, f"≤{tick}" if logarithmic and tick == ticks[0] else tick, "end")
    for quarter in range(5):
        yield text(x(most * quarter / 4), BOTTOM + 18, most * quarter // 4)
    for index, ((column, label), colour) in enumerate(zip(lines.items(), COLOURS)):
        points = [(round(x(int(row["races"]))), round(y(float(row[column])))) for row in rows]
        path = " ".join(f"{across},{down}" for across, down in points)
        yield f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield from (f'<circle cx="{a}" cy="{d}" r="3" fill="{colour}"/>' for a, d in points)
        yield text(LEFT + 100 * index, 42, f"● {label}", "start", colour)


def plot():
    rows = list(csv.DictReader(sys.stdin, delimiter="\t"))
    size = f'width="{WIDTH * len(PANELS)}" height="{BOTTOM + 50}"'
    print(f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">')
    print(f'<rect {size} fill="white"/>')
    for index, spec in enumerate(PANELS):
        print(f'<g transform="translate({WIDTH * index})">', *panel(rows, *spec), "</g>", sep="\n")
    print("</svg>")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["measure", scenario, *counts] if counts:
            measure(scenario, *counts)
        case ["plot"]:
            plot()
        case _:
            sys.exit(__doc__)
