#!/usr/bin/env python3
"""storms.py FOLDER COUNT SEED: honest races in which about half of the seats die, restart, sleep or are cut, often near the window's edge."""

import os
import random
import sys

folder, count, dice = sys.argv[1], int(sys.argv[2]), random.Random(int(sys.argv[3]))
os.makedirs(folder, exist_ok=True)
for number in range(count):
    n = dice.choice([2, 2, 2, 4, 4, 4, 5, 6, 8])
    seats, text = dice.sample(range(n), n), ""

    def add(kind: str, who: list[int], at: float, lasting: float | None = None, **more: object) -> None:
        global text
        text += f'\n[[fault]]\nkind = "{kind}"\nseats = {sorted(who)}\nat_s = {at:.3f}\n'
        text += f"for_s = {lasting:.3f}\n" if lasting else ""
        text += "".join(f"{key} = {value!r}\n".replace("'", '"') for key, value in more.items())

    def lasting() -> float | None:
        return dice.choice([None, None, dice.uniform(1, 9), dice.uniform(10.3, 11.6), dice.uniform(12, 70)])

    start = dice.choice([dice.uniform(0.2, 8), dice.uniform(0.2, 8), dice.uniform(8, 11)])
    spread = dice.choice([0, 0.3, 1.5, 12])
    for seat in seats[: n // 2]:
        at, how = start + dice.uniform(0, spread), lasting()
        kind = dice.choice(["kill", "kill", "cut", "cut", "pause", "link"])
        if kind == "link":
            add(
                "cut",
                [seat],
                at,
                how,
                others=sorted(seats[n // 2 :]),
                direction=dice.choice(["both", "both", "in", "out"]),
            )
        elif kind == "cut":
            add(kind, [seat], at, how, direction=dice.choice(["both", "both", "in", "out"]))
        else:
            add(kind, [seat], at, how or (None if kind == "kill" else 65))
    if dice.random() < 0.3:  # One of the rest has trouble too.
        kind = dice.choice(["quit", "cut", "kill", "pause"])
        add(
            kind,
            [seats[-1]],
            max(0.1, start + dice.choice([dice.uniform(-1, 0.2), dice.uniform(0, 12)])),
            None if kind == "quit" else dice.uniform(0.5, 14),
        )
    far = dice.choice([1, 1, 3])
    delays = [[8, 22 * far, 38 * far], [22 * far, 8, 25 * far], [38 * far, 25 * far, 8]]
    with open(f"{folder}/storm-{number:04}.toml", "w") as out:
        out.write(
            f'name = "storm-{number:04}"\nseconds = 10\nplayers = {n}\n\n[network]\nregion = {[dice.randrange(3) for _ in range(n)]}\n'
            f"delay_ms = {delays}\njitter_ms = 15\njitter_hold_ms = 50\nloss = 0.01\n" + text
        )
