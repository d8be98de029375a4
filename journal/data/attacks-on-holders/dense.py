"""Writes short races whose faults crowd round one stall: dense.py FOLDER SEED COUNT."""

import random
import sys
from pathlib import Path

NETWORKS = [
    [[8, 22, 38], [22, 8, 25], [38, 25, 8]],
    [[10, 35, 45, 85], [35, 10, 75, 55], [45, 75, 10, 113], [85, 55, 113, 10]],
    [[2, 4], [4, 2]],
]


def race(name: str, draw: random.Random) -> str:
    count = draw.choice([2, 7, 12] + [3, 3, 4, 4, 4, 5, 6, 6, 6, 8] * 3)
    seats, delays = list(range(count)), draw.choice(NETWORKS)
    text = f'name = "{name}"\nseconds = 5\nplayers = {count}\n'
    text += f"[config]\ninput_delay = {draw.choice([2, 4, 6])}\n"
    text += f"[game]\nstep_us = 0\nstate_bytes = 0\npresses_per_s = 8\n[network]\ndelay_ms = {delays}\n"
    text += f"region = {[draw.randrange(len(delays)) for _ in seats]}\n"
    text += f"jitter_ms = {draw.choice([2, 15, 40])}\nloss = {draw.choice([0, 0.02])}\n"

    def fault(kind: str, who: list[int], at: float, **more: object) -> None:
        nonlocal text
        text += f'[[fault]]\nkind = "{kind}"\nseats = {sorted(who)}\nat_s = {max(at, 0):.3f}\n'
        text += "".join(f"{key} = {value}\n" for key, value in more.items() if value is not None)

    def some(most: int) -> list[int]:
        return draw.sample(seats, draw.randint(1, max(1, min(most, count - 1))))

    def span(least: float, most: float) -> float:
        return round(draw.uniform(least, most), 3)

    # The stall begins near a checkpoint, or near the finish.
    stall = draw.choice([2, 2, 4, 5]) + draw.uniform(-0.3, 0.3)
    ways = ['"both"', '"out"', '"in"']
    for seat in draw.sample(seats, max(1, min(3, (count - 1) // 2))):
        fault("cut", [seat], stall + span(0, 0.08), for_s=span(0.3, 1.2), direction=draw.choice(ways[:2]))
    for _ in range(draw.randint(1, 4)):
        near = some(count // 2)
        far = [it for it in seats if it not in near]
        far = sorted(draw.sample(far, draw.randint(1, len(far))))
        ms = draw.choice([None, draw.randint(50, 300)])
        kind, at = "delay" if ms else "cut", stall + span(-0.5, 0.5)
        fault(kind, near, at, others=far, for_s=span(0.1, 1.2), direction=draw.choice(ways), ms=ms)
    free = draw.sample(seats, count)
    if count >= 4 and draw.random() < 0.35:
        liar = free.pop()
        lie = draw.choice(["adversary", "adversary", "false_holds", "deny_holds"])
        rest, cut = draw.sample(free, count - 1), draw.randint(1, count - 2)
        views = [sorted(rest[:cut]), sorted(rest[cut:])] if lie == "adversary" else None
        fault("lie", [liar], stall - span(0, 0.5), lie=f'"{lie}"', views=views)
    if count >= 3 and draw.random() < 0.25:
        fault("quit", [free.pop()], stall + span(-0.7, 0.1))
    # A quorum admits the first that restart. The next go so soon that the race needs those.
    spare = count - (count // 2 + 1 if count < 4 else (count + 3) // 2)
    at = stall + span(-0.6, 0.5)
    for wave in range(draw.choice([0, 1, 2, 2])):
        for seat in free[wave * spare :][: draw.choice([min(1, spare), spare])]:
            kind = draw.choice(["kill", "kill", "kill", "pause"])
            disk = draw.choice(['"keep"', '"empty"', '"old"'])
            lasts = None if wave and draw.random() < 0.3 else span(0.05, 0.5)
            fault(kind, [seat], at + span(0, 0.2), for_s=lasts, disk=disk)
        at += span(0.9, 2.2)
    return text


folder, seed = Path(sys.argv[1]), sys.argv[2]
folder.mkdir(parents=True, exist_ok=True)
for nth in range(int(sys.argv[3])):
    name = f"dense-{seed}-{nth}"
    (folder / f"{name}.toml").write_text(race(name, random.Random(name)))
