#!/usr/bin/env python3
"""Writes the scenarios of the table into the folder that is named."""

import os
import sys
from collections.abc import Iterable
from typing import Any


def fault(
    kind: str,
    seats: Iterable[int],
    at: float = 10.0,
    for_s: float | None = None,
    others: Iterable[int] | None = None,
    direction: str | None = None,
) -> str:
    t = f'[[fault]]\nkind = "{kind}"\nseats = {list(seats)}\nat_s = {at}\n'
    for key, value in [("for_s", for_s), ("others", others and list(others))]:
        t += f"{key} = {value}\n" if value is not None else ""
    t += f'direction = "{direction}"\n' if direction else ""
    return t


def lines(seats: Iterable[int], **more: Any) -> list[str]:
    return [fault("cut", [s], **more) for s in seats]


def apart(a: Iterable[int], b: Iterable[int]) -> list[str]:
    return [fault("cut", a, others=b)]


R = range
SCENES = {
    "2-kill": (2, [fault("kill", [1])]),
    "2-plug": (2, lines([1])),
    "2-block-rival": (2, apart([1], [0])),
    "2-restart-4s": (2, [fault("kill", [1], for_s=4.0)]),
    "2-restart-8s": (2, [fault("kill", [1], for_s=8.0)]),
    "2-restart-15s": (2, [fault("kill", [1], for_s=15.0)]),
    "2-out-9.5s": (2, lines([1], for_s=9.5)),
    "2-out-15s": (2, lines([1], for_s=15.0)),
    "2-sleep-9.9s": (2, [fault("pause", [1], for_s=9.9)]),
    "2-deaf": (2, lines([1], direction="in")),
    "2-sleep-70s": (2, [fault("pause", [1], for_s=70.0)]),
    "2-blips": (2, [f for k in R(12) for f in lines([1], at=10.0 + 9.3 * k, for_s=9.0)]),
    "2-both-out-20s": (2, lines([0, 1], for_s=20.0)),
    "4-kill-2": (4, [fault("kill", [2, 3])]),
    "4-kill-2-staggered": (4, [fault("kill", [2]), fault("kill", [3], at=10.6)]),
    "4-kill-and-restart": (4, [fault("kill", [2]), fault("kill", [3], for_s=3.0)]),
    "4-kill-2-then-1": (4, [fault("kill", [2, 3], at=5.0), fault("kill", [1], at=22.0)]),
    "3-kill-2": (3, [fault("kill", [1, 2])]),
    "5-kill-3": (5, [fault("kill", [2, 3, 4])]),
    "7-kill-3": (7, [fault("kill", [4, 5, 6])]),
    "8-kill-4": (8, [fault("kill", R(4, 8))]),
    "8-kill-4-in-turn": (8, [fault("kill", [4 + k], at=8.0 + 1.5 * k) for k in R(4)]),
    "8-restart-4": (8, [fault("kill", R(4, 8), for_s=3.0)]),
    "8-split-4-4": (8, apart(R(4), R(4, 8))),
    "8-kill-5": (8, [fault("kill", R(3, 8))]),
}
os.makedirs(sys.argv[1], exist_ok=True)
for name, (players, faults) in SCENES.items():
    regions = [0, 1, 2, 0, 1, 2, 0, 1][:players]
    with open(f"{sys.argv[1]}/{name}.toml", "w") as out:
        out.write(
            f'name = "{name}"\nseconds = 20\nplayers = {players}\n\n[network]\nregion = {regions}\n'
            "delay_ms = [[8, 22, 38], [22, 8, 25], [38, 25, 8]]\njitter_ms = 15\njitter_hold_ms = 50\nloss = 0.01\n\n"
            + "\n".join(faults)
        )
