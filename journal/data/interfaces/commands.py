"""commands.py SKIDLINE WORK: milliseconds of CPU in three runs of each command, and its peak memory."""

import os
import subprocess
import sys
from pathlib import Path

skidline, work = sys.argv[1:]
for seats, size, seconds in [(2, 0, 10), (12, 0, 10), (2, 0, 300), (12, 0, 300), (2, 1 << 20, 10), (12, 1 << 20, 60)]:
    out = f"{work}/{seats}-{size}-{seconds}"
    if not os.path.exists(out):
        Path(out + ".toml").write_text(f"players={seats}\nseconds={seconds}\ngame.state_bytes={size}\nnetwork.uplink_kbit=20000\nfault=[{{kind='glitch',seats=[1],at_s={seconds / 2}}}]")
        subprocess.run([skidline, "sim", out + ".toml", "--out", out], capture_output=True, check=False)
    race, row = out + "/race-0000", []
    for command in [f"verify {race}/seat-0.result.json --roster {race}/roster.json", f"replay {race}/seat-0.replay", f"replay {race}", f"desync {race}", f"check {out}", f"report {out}"]:
        runs = [os.wait4(subprocess.Popen([skidline, *command.split()], stdout=subprocess.DEVNULL).pid, 0) for _ in range(3)]
        row.append(" ".join(f"{1000 * (it.ru_utime + it.ru_stime):.0f}" for *_, it in runs) + f" ({runs[0][2].ru_maxrss >> 10} MB, exit {runs[0][1] >> 8})")
    print(seats, size, seconds, *row, f"load {os.getloadavg()[0]:.0f}", sep=" | ", flush=True)
