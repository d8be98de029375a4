#!/usr/bin/env python3
"""Makes up the link of scenarios/more/cellular.toml, in Mahimahi's format. Nothing in it is recorded."""

import random
from pathlib import Path

PERIOD_MS = 30_000
GAPS_MS = [110, 120, 140, 170, 220, 300]
KBIT = {"up": (1200, 2400), "down": (1800, 3600)}
BITS_PER_LINE = 1504 * 8


def gaps(dice):
    """One gap in each equal part of the period, the same both ways."""
    part = PERIOD_MS // len(GAPS_MS)
    for index, length in enumerate(dice.sample(GAPS_MS, len(GAPS_MS))):
        start = index * part + dice.randrange(500, part - 500)
        yield range(start, start + length)


def chances(dice, silent, rates):
    """The rate is drawn anew each half second, and chances come unevenly within it."""
    now, kbit, drawn_until = 0.0, 0.0, 0
    while True:
        if now >= drawn_until:
            kbit, drawn_until = dice.uniform(*rates), now + 500
        now += BITS_PER_LINE / kbit * dice.uniform(0.2, 1.8)
        if now >= PERIOD_MS:
            break
        if not any(int(now) in gap for gap in silent):
            yield int(now)
    yield PERIOD_MS


def main():
    dice = random.Random(1)
    silent = list(gaps(dice))
    folder = Path(__file__).resolve().parent.parent / "scenarios" / "more"
    for way, rates in KBIT.items():
        lines = "".join(f"{ms}\n" for ms in chances(dice, silent, rates))
        (folder / f"cellular.{way}").write_text(lines)


if __name__ == "__main__":
    main()
