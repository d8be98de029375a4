"""Draws races in which seats restart in turn beside a cut: `draw.py SEED COUNT FOLDER`."""

import random
import sys
from pathlib import Path

rng, folder = random.Random(int(sys.argv[1])), Path(sys.argv[3])
folder.mkdir(parents=True, exist_ok=True)
for index in range(int(sys.argv[2])):
    players = rng.choice([3, 4, 4, 5, 5, 6, 7, 8])
    cut, *dying = rng.sample(range(players), players)
    at, span = rng.uniform(1.0, 1.5), rng.uniform(0.1, 1.5)
    others = dying if rng.random() < 0.7 else rng.sample(dying, rng.randint(1, len(dying)))
    way = rng.choice(["out", "out", "both"])
    faults = [f'kind = "cut", seats = [{cut}], at_s = {at:.2f}, for_s = {span:.2f}, direction = "{way}", others = {others}']
    at += rng.uniform(0, span)
    for seat in dying[: rng.choice([2, 2, 3])]:
        faults.append(f'kind = "kill", seats = [{seat}], at_s = {at:.2f}, for_s = {rng.uniform(0.05, 0.3):.2f}, disk = "empty"')
        at += rng.uniform(0.6, 2.5)
    network = f"delay_ms = [[{rng.choice([10, 30, 70, 120])}]], jitter_ms = {rng.randint(0, 15)}, loss = 0.02"
    rows = "".join(f"{{ {fault} }},\n" for fault in faults)
    text = f'name = "d{index:04}"\nplayers = {players}\nseconds = {int(at)}\nnetwork = {{ {network} }}\nfault = [\n{rows}]\n'
    (folder / f"d{index:04}.toml").write_text(text)
