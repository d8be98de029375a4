"""Writes races in which each link of a few seats stops at its own moment: ragged.py FOLDER SEED COUNT."""

import random
import sys
from pathlib import Path


def race(name: str, draw: random.Random) -> str:
    count = draw.choice([3, 4, 4, 6, 6, 6, 8])
    seats = draw.sample(range(count), count)
    gone, rest = seats[: (count - 1) // 2], seats[(count - 1) // 2 :]
    delays = [[draw.choice([3, 10, 30, 60, 110]) for _ in seats] for _ in seats]
    delays = [[delays[min(a, b)][max(a, b)] for b in range(count)] for a in range(count)]
    text = f'name = "{name}"\nseconds = 3\nplayers = {count}\n'
    text += f"[config]\ninput_delay = {draw.choice([2, 4, 6])}\nmax_extra_delay = 0\n"
    text += "[game]\nstep_us = 0\nstate_bytes = 0\npresses_per_s = 8\n"
    text += f"[network]\ndelay_ms = {delays}\nregion = {list(range(count))}\njitter_ms = 10\n"

    def fault(kind: str, who: list[int], at: float, lasts: float, more: str = "") -> str:
        return f'[[fault]]\nkind = "{kind}"\nseats = {who}\nat_s = {at:.3f}\nfor_s = {lasts:.3f}\n{more}\n'

    stall = draw.choice([2, 2, 3]) + draw.uniform(-0.3, 0.05)
    for seat in gone:
        for other in rest:
            at = stall + draw.uniform(0, 0.15)
            text += fault("cut", [seat], at, 0.4, f'others = [{other}]\ndirection = "out"')
        text += fault("cut", [seat], stall + draw.uniform(0.1, 0.35), draw.uniform(0.3, 2.5))
    # The rest pass on what they got so slowly that they halt without it.
    for seat in draw.sample(rest, draw.randint(1, len(rest))):
        others = draw.sample([it for it in rest if it != seat], draw.randint(1, len(rest) - 1))
        more = f'others = {others}\ndirection = "out"\nms = {draw.randint(100, 330)}'
        text += fault(draw.choice(["delay", "delay", "cut"]), [seat], stall, draw.uniform(0.3, 1.2), more)
    if draw.random() < 0.3:
        text += fault("kill", [draw.choice(seats)], stall + draw.uniform(0.1, 1), 0.1, 'disk = "empty"')
    elif count > 3 and draw.random() < 0.5:
        text += fault("lie", [rest[0]], 1, 9, 'lie = "deny_holds"')
    return text


folder, seed = Path(sys.argv[1]), sys.argv[2]
folder.mkdir(parents=True, exist_ok=True)
for nth in range(int(sys.argv[3])):
    name = f"ragged-{seed}-{nth}"
    (folder / f"{name}.toml").write_text(race(name, random.Random(name)))
