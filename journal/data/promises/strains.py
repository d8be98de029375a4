"""strains.py SEED COUNT OUT: scenarios among 2 to 12 with a liar, a hung game, a thin line or half pace, and a restart.

Run it with tools/audit on PYTHONPATH.
"""

import sys
from pathlib import Path
from random import Random

from audit import draw
from audit.log import QUORUM


def strain(seed: int, index: int) -> dict[str, object]:
    rng, players = Random(f"{seed} {index}"), 2 + index % 11
    order, spare = rng.sample(range(players), players), players - QUORUM[players]
    name = ["hang", "liar", "thin", "hang_at_the_line", "liar"][index % 5]
    network, faults, tables = draw.network(rng, 12), [], []
    if name == "hang":
        at_s, for_s = round(rng.uniform(1, 6), 2), rng.choice([0.5, 3.0, 8.0, 14.0])
        faults.append({"kind": "hitch", "seats": order[:1], "at_s": at_s, "for_s": for_s})
    elif name == "hang_at_the_line":
        at_s, for_s = round(rng.uniform(17, 22), 2), rng.choice([3.0, 8.0, 25.0])
        faults.append({"kind": "hitch", "seats": order[:1], "at_s": at_s, "for_s": for_s})
    elif name == "liar":
        liars = order[: rng.randint(1, max(1, spare - 1))]
        lie = rng.choice([it for it in draw.LIES if it != "flood"])
        liars = liars[:1] if lie in ("equivocate", "double_vote") else liars
        faults.append({"kind": "lie", "lie": lie, "seats": liars, **draw.when(rng, 10)})
    elif players <= 8 and rng.random() < 0.5:
        network["uplink_kbit"] = 256
    else:
        tables.append({"seat": order[0], "uplink_kbit": 128 if players <= 8 else 256})
    if spare > 1 or spare and name == "thin":
        down = {"at_s": round(rng.uniform(4, 10), 2), "for_s": rng.choice([0.3, 2.0, 6.0])}
        faults.append({"kind": "kill", "seats": order[-1:], **down, **draw.disk(rng)})
    drawn = {"name": f"{name}-{index}", "seconds": 22, "players": players, "network": network}
    drawn |= {"config": {"pace": rng.choice(["full", "half"])}, "game": {"display_hz": 60}}
    return drawn | {"fault": faults, "seat": tables}


for number in range(int(sys.argv[2])):
    (Path(sys.argv[3]) / f"{number}.toml").write_text(draw.toml(strain(int(sys.argv[1]), number)))
