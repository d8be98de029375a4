"""Draws restarts in turn beside links that are cut or slow one way: `restarts.py SKIDLINE RACES SEED FOLDER`. Odd races stay in FOLDER."""

import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path


def draw(dice: random.Random) -> str:
    players, within, faults = dice.choice([3, 3, 4, 4, 4, 5, 5, 6, 6, 8, 12]), dice.uniform, []
    at = within(1.0, 1.5)
    for _ in range(dice.randint(1, 3)):
        seat, *rest = dice.sample(range(players), players)
        others, way = rest[: dice.choice([1, players // 2, players - 2, players - 1])], dice.choice(["in", "out", "out", "both"])
        kind = dice.choice(['"cut"', '"cut"', f'"delay", ms = {dice.randint(80, 340)}'])
        faults.append(f'kind = {kind}, seats = [{seat}], others = {others}, direction = "{way}", at_s = {at + within(-0.4, 0.8):.2f}, for_s = {within(0.1, 2):.2f}')
    at += within(0, 0.8)
    for seat in dice.sample(range(players), dice.randint(2, max(2, players // 2 + 1))):
        back = f', for_s = {within(0.02, 0.3):.2f}, disk = "empty"' if dice.random() < 0.9 else ""
        faults.append(f'kind = "kill", seats = [{seat}], at_s = {at:.2f}{back}')
        at += within(0.3, 1.5)
    network = f"delay_ms = [[{dice.choice([5, 15, 30, 70, 120])}]], jitter_ms = {dice.randint(0, 15)}, loss = {dice.choice([0, 0.02])}, uplink_kbit = 2000"
    rows = "".join(f"{{ {fault} }},\n" for fault in faults)
    return f"players = {players}\nseconds = {int(at) + 2}\nnetwork = {{ {network} }}\nfault = [\n{rows}]\n"


skidline, races, seed, folder = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), Path(sys.argv[4])
for index in range(races):
    race_seed = seed * 10_000 + index
    text = draw(random.Random(race_seed))
    with tempfile.TemporaryDirectory() as work:
        Path(work, "race.toml").write_text(text)
        done = subprocess.run([skidline, "sim", "race.toml", "--seed", str(race_seed), "--out", "out"], check=False, cwd=work, capture_output=True, text=True)
        assert done.returncode < 2, done.stderr
        results = {re.search(r'"statement":\s*"(.*?[^\\])"', it.read_text())[1] for it in Path(work).glob("out/*/*.result.json")}
    is_undone = "promise 2  held" not in done.stdout
    verdict = "TWO-RESULTS" if len(results) > 1 else "UNDONE" if is_undone else "result" if results else "no-result"
    print(index, text.split()[2], "restarts", verdict, "flagged" if done.returncode else "-", flush=True)
    if done.returncode or verdict.isupper():
        (folder / f"race-{index:04}.toml").write_text(f"# seed {race_seed}\n{text}")
        (folder / f"race-{index:04}.txt").write_text(done.stdout)
