"""grid.py SEED: `host --grid` and three `join`s with guests, and one blow. It runs as heats.py does."""

import asyncio
import json
import signal
import sys
import time
from random import Random

from world import LINK, OUT, SKIDLINE, TICKET, Program, host, network, player


async def main(seed: int) -> None:
    rng = Random(seed)
    guests = {it: rng.randrange(3) for it in ("host", "a", "b", "c")}
    flags = {it: [f"--guests={n}"] * bool(n) + [f"--pace={rng.choice(['full', 'half'])}"] for it, n in guests.items()}
    all_of = {"host": host("--players=4", "--grid=12", "--seconds=20", *flags["host"])}
    ticket, link = await all_of["host"].says(TICKET), await all_of["host"].says(LINK)
    ways = {"host": ticket, "a": ticket, "b": ticket, "c": link}
    all_of |= {it: player(it, "join", ways[it], *flags[it]) for it in "abc"}
    who, kind = ["host", "a", "c"][seed % 3], ["gone", "quit", "back", "frozen"][seed // 3 % 4]
    seat = int(await all_of[who].says(r"(?<=You have seat )\d+"))
    await all_of[who].says("Racing")
    await asyncio.sleep(rng.uniform(1, 14))
    hurt = all_of.pop(who)
    hurt.send_signal({"quit": signal.SIGINT, "frozen": signal.SIGSTOP}.get(kind, signal.SIGKILL))
    if kind == "back":
        hurt.wait()
        await asyncio.sleep(rng.choice([0.3, 4]))
        all_of[who] = player("again", "join", ways[who], *flags[who], data=who)
    end = time.time() + 90
    while time.time() < end and any(it.poll() is None for it in all_of.values()):
        await asyncio.sleep(0.5)
    paths = {it: path for it in all_of for path in OUT.glob(f"{it}/**/result.json")}
    [text] = {json.loads(it.read_text())["statement"] for it in paths.values()}
    said = json.loads(text)
    order, removed = said["order"], said["removed"]
    replays = [Program(f"replay-{it}", SKIDLINE, "replay", path.parent) for it, path in paths.items() if it != who]
    found = {
        "copies": len(paths) == len(all_of),
        "everyone": len({*order}) == len(order) == 12 and sum(it >= 100 for it in order) == 8 - sum(guests.values()),
        "seats": [it for it in order if it < 20] == said["ranking"],
        "removed": removed == [seat] * (kind != "back"),
        "last": not removed or all(it < 100 and it % 20 == seat for it in order[-1 - guests[who] :]),
        "replay": all(it.wait() == 0 for it in replays),
        "exits": all(it.poll() == 0 for it in all_of.values()),
        "calm": not any("panicked" in it.read_text() for it in OUT.glob("*.log")),
    }
    print(seed, kind, who, seat, order, removed, [it for it in found if not found[it]] or "held")


network()
asyncio.run(main(int(sys.argv[1])))
