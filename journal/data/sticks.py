"""Simulates races with a stick, 4 to 12 seats, and one kill, pause or cut of up to 8 s.

usage: sticks.py SKIDLINE FIRST_SEED RACES OUT_DIR

Each runs on the network of a public scenario. A race that is flagged stays in OUT_DIR as SEED.toml.
"""

import json
import os
import random
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"
NETWORKS = [
    "metro",
    "metro",
    "home",
    "world",
    "world",
    "jitter",
    "jitter",
    "edge",
    "beyond",
]


def draw(seed: int) -> tuple[str, str]:
    """The name and the text of a scenario."""
    dice = random.Random(seed)
    players, base = dice.randint(4, 12), dice.choice(NETWORKS)
    network = tomllib.loads((SCENARIOS / f"{base}.toml").read_text())["network"]
    network["region"] = [
        dice.randrange(len(network["delay_ms"])) for _ in range(players)
    ]
    kind, way = (
        dice.choice(["kill", "pause", "cut"]),
        dice.choice(["both", "both", "in", "out"]),
    )
    seat = dice.randrange(players)
    at_s, for_s = round(dice.uniform(0.5, 6), 2), round(dice.uniform(0.1, 8), 2)
    fault: dict[str, object] = {
        "kind": kind,
        "seats": [seat],
        "at_s": at_s,
        "for_s": for_s,
    }
    if kind == "cut":
        fault["direction"] = way
    game = {
        "stick_bits": dice.choice([8, 16, 16, 32]),
        "state_bytes": dice.choice([0, 0, 4000, 40000]),
    }
    name = " ".join(map(str, [base, players, *game.values(), *fault.values()]))
    text = f'name = "stick-{seed}"\nseconds = {round(at_s + for_s) + 9}\nplayers = {players}\n'
    for title, table in [
        ("[game]", game),
        ("[network]", network),
        ("[[fault]]", fault),
    ]:
        text += f"\n{title}\n" + "".join(
            f"{key} = {json.dumps(it)}\n" for key, it in table.items()
        )
    return name, text


def main() -> int:
    program, first, races, out = (
        sys.argv[1],
        int(sys.argv[2]),
        int(sys.argv[3]),
        Path(sys.argv[4]),
    )
    out.mkdir(parents=True, exist_ok=True)

    def is_flagged(seed: int) -> bool:
        (name, text), file = draw(seed), out / f"{seed}.toml"
        file.write_text(text)
        command = [program, "sim", str(file), "--seed", str(seed)]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        if run.returncode == 0:
            file.unlink()
            return False
        broken = [
            it.strip() for it in run.stdout.splitlines() if "race-0000:" in it
        ] or [run.stderr]
        print(f"{seed} {name}: {broken[0]} ({len(broken)})", flush=True)
        return True

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        flagged = sum(pool.map(is_flagged, range(first, first + races)))
    print(f"{flagged} of {races} flagged")
    return int(flagged > 0)


if __name__ == "__main__":
    sys.exit(main())
