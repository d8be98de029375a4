"""heats.py SEED: three heats of `host` and three `join`s, with one blow. It runs as a test of .ci/strangers does, on its world.py."""

import asyncio
import json
import signal
import sys
import time
from collections import defaultdict
from random import Random

from world import LINK, OUT, TICKET, host, network, player


async def main(seed: int) -> None:
    rng = Random(seed)
    all_of = {"host": host("--players=4", f"--seats={rng.choice([4, 6])}", "--seconds=6", "--races=3")}
    ticket, link = await all_of["host"].says(TICKET), await all_of["host"].says(LINK)
    ways = {"host": ticket, "a": ticket, "b": ticket, "c": link}
    all_of |= {it: player(it, "join", ways[it], "--races=3") for it in "abc"}
    who, kind = ["host", "a", "c"][seed % 3], ["kill", "pause"][seed // 3 % 2]
    moment = ["You have seat", "Racing", r"Result verified[\s\S]*In the lobby"][seed // 6 % 3]
    await all_of[who].says(moment)
    all_of[who].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
    await asyncio.sleep(length := rng.choice([0.3, 4, 13]))
    if kind == "kill":
        all_of[who].wait()
        all_of[who] = player("again", "join", ways[who], "--races=3", data=who)
    else:
        all_of[who].send_signal(signal.SIGCONT)
    end = time.time() + 100
    while time.time() < end and any(it.poll() is None for it in all_of.values()):
        await asyncio.sleep(0.5)
    found, lives = defaultdict(lambda: ([], [])), defaultdict(set)
    for path in OUT.glob("*/**/heat-*/roster.json"):
        found[path.parent.name][0].append(path.read_text())
        for life in json.loads(path.read_text())["first_lives"]:
            lives[life].add(path.parent.name)
    for path in OUT.glob("*/**/heat-*/result.json"):
        found[path.parent.name][1].append(json.loads(path.read_text())["statement"])
    held = all(len(set(it)) <= 1 for it in [*lives.values(), *(it for both in found.values() for it in both)])
    held &= not any("panicked" in it.read_text() for it in OUT.glob("*.log"))
    copies = [tuple(map(len, both)) for _, both in sorted(found.items())]
    print(seed, kind, who, length, moment[-12:], "held" if held else "BROKEN", copies, [it.poll() for it in all_of.values()])


network()
asyncio.run(main(int(sys.argv[1])))
