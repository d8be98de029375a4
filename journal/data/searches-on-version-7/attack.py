"""Draws faults round the finish, and judges each race by its draw and its signed results: `attack.py SKIDLINE RACES SEED FOLDER`.

One seat is gone for good, or is back in time. Up to three rivals lie, restart, leave, hang or blink. Odd races stay in FOLDER.
"""

import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

FINISH = 10.4
LIES = ["no_votes", "abstain", "withhold", "accuse", "double_vote", "bad_hash", "black_hole", "late_votes", "last_gasp"]
LIES += ["frame_ahead", "frame_behind", "false_holds", "deny_holds", "waver", "echo", "stale_snapshot", "bad_result"]


def fault(kind: str, seat: int, at: float, span: float | None = None, more: str = "") -> str:
    return f'{{ kind = "{kind}", seats = [{seat}], at_s = {at:.2f}{f", for_s = {span:.2f}" if span else ""}{more} }},\n'


def draw(dice: random.Random) -> tuple[str, str, int, list[int]]:
    """The scenario, the victim's fate, the victim, and the seats that nothing befalls."""
    seats, within = dice.choice([2, 3, 3, 4, 4, 4, 8, 8, 12]), dice.uniform
    victim, *rest = dice.sample(range(seats), seats)
    fate, span = dice.choice(["hangs", "dies", "quits", "returns", "returns"]), within(1, 8)
    disk = f', disk = "{dice.choice(["keep", "old", "empty"])}"'
    faults = {
        "hangs": fault("hitch", victim, within(2, 5), 200),
        "dies": fault("kill", victim, within(3, 8)),
        "quits": fault("cut", victim, (at := within(2, 6)), span) + fault("quit", victim, at + within(0, 2)),
        "returns": fault(dice.choice(["hitch", "cut", "kill", "pause"]), victim, FINISH - within(0.5, span), span, disk),
    }[fate]
    for rival in [rest.pop() for _ in range(dice.randint(1, max(1, min(3, (seats - 1) // 2))))]:
        at = FINISH + dice.choice([within(-3, 1), within(0, 12)])
        faults += dice.choice(
            [
                fault("lie", rival, within(1, 10), None, f', lie = "{dice.choice(LIES)}", others = [{dice.choice([victim, *rest])}]'),
                fault("kill", rival, at, within(0.1, 2), disk),
                fault("quit", rival, at),
                fault("hitch", rival, at, dice.choice([within(1, 6), 200])),
                fault("cut", rival, at, within(0.3, 3), f', direction = "{dice.choice(["in", "out", "both"])}"'),
            ]
        )
    network = f"delay_ms = [[{dice.choice([15, 70, 110])}]], jitter_ms = 10, loss = 0.02, uplink_kbit = 2000"
    return f"players = {seats}\nseconds = 10\nnetwork = {{ {network} }}\nfault = [\n{faults}]\n", fate, victim, rest


def judge(race: Path, fate: str, victim: int, steady: list[int]) -> str:
    statements = {json.loads(it.read_text())["statement"] for it in race.glob("*.result.json")}
    if len(statements) != 1:
        return "TWO-RESULTS" if statements else "no-result"
    result = json.loads(statements.pop())
    if result["outcome"] != "finished":
        return "void"
    if set(result["removed"]) & {*steady, *[victim] * (fate == "returns")}:
        return "REMOVED"
    is_kept = any(result["places"][victim] <= result["places"][it] for it in steady)
    return "KEPT" if fate != "returns" and is_kept else "right"


skidline, races, seed, folder = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), Path(sys.argv[4])
for index in range(races):
    race_seed = seed * 10_000 + index
    text, *drawn = draw(random.Random(race_seed))
    with tempfile.TemporaryDirectory() as work:
        Path(work, "race.toml").write_text(text)
        done = subprocess.run([skidline, "sim", "race.toml", "--seed", str(race_seed), "--out", "out"], check=False, cwd=work, capture_output=True, text=True)
        assert done.returncode < 2, done.stderr
        verdict = judge(Path(work, "out/race-0000"), *drawn)
    print(index, text.split()[2], drawn[0], verdict, "flagged" if done.returncode else "-", flush=True)
    if done.returncode or verdict.isupper():
        (folder / f"race-{index:04}.toml").write_text(f"# seed {race_seed}\n{text}")
        (folder / f"race-{index:04}.txt").write_text(done.stdout)
