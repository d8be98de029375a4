"""riders.py SKIDLINE sqlite|postgres SECONDS SEED: the races and faults of torture.py, by the routes that it leaves out.

Results, wild reports and checks of receipts ride on entries. Keys race in two modes, the season turns half way, cheaters
try to queue again, and pages come from the cache. Each board is then held to all of torture.py's checks.
"""

# mypy: allow-untyped-calls

import asyncio
import os
import re
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import product
from typing import Any

from rig import Copy, Key, Race, Rig, compact, entry
from torture import Trial

MODES, SEASONS = ("main", "other"), ("1", "next")


class Programmed(Rig):
    turn = 0

    async def copy(self, *flags: object, data: str = "league", env: Any = None) -> Any:
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.turn))
        return await super().copy("--mode=other", f"--season=next={start}", *flags, data=data, env=env)


class Riders(Trial):
    def __init__(self, rig: Programmed, kind: str, seconds: int, seed: int) -> None:
        super().__init__(rig, kind, seconds, seed)
        rig.turn = int(time.time()) + seconds // 2
        self.seen: Counter[str] = Counter()
        self.boards: dict[str, tuple[str, str]] = {}
        # By key: the result that waits for a ride, and the highest folio that it was given in each book.
        self.waiting: dict[str, tuple[Race, Any, asyncio.Event]] = {}
        self.folios: dict[str, dict[str, int]] = defaultdict(dict)
        self.confirmed_at: dict[str, float] = {}
        self.cheaters: list[Key] = []

    def keep(self, key: Key, folio: Any) -> None:
        books = self.folios[key.hex]
        books[folio["book"]] = max(folio["number"], books.get(folio["book"], 0))

    async def carry(self, copy: Copy, key: Key, path: str, body: Any) -> tuple[Any, Any]:
        """One request, with all of the key's errands."""
        rider, books = self.waiting.get(key.hex), dict(self.folios[key.hex])
        errands: dict[str, object] = {"books": list(books)}
        if rider:
            wild = {"frames": 1, "stalled_frames": 2**32 - 1, "desyncs": 2**32 - 1}
            errands["result"] = {"race": rider[0].id, "file": compact(rider[1])}
            errands["report"] = {"race": rider[0].id, "region": os.urandom(4).hex(), "summary": wild}
        status, answer = await copy.signed(key, "POST", path, body | {"errands": errands}, patience=6)
        done = answer["errands"] if status in (200, 202) else {}
        if reached := done.get("reached"):
            last = {it["book"]: it["number"] for it in reached["folios"]}
            self.found += [f"the folio {it} is gone" for it in books.items() if last.get(it[0], 0) < it[1]]
            self.seen["checks of receipts"] += 1
            if reached["cover"]:
                self.folios[key.hex] = {k: n for k, n in self.folios[key.hex].items() if books.get(k) != n}
                self.keep(key, reached["cover"])
        if rider and done.get("receipt"):
            race, paper, is_confirmed = rider
            self.receipts[race.id].append((paper, receipt := copy.opened("receipt", done["receipt"])))
            self.keep(key, receipt["folio"])
            self.confirmed_at.setdefault(race.id, time.time())
            self.seen[f"receipts by {path}"] += 1
            is_confirmed.set()
        return status, answer

    async def ask(self, key: Key, path: str, body: Any, until: float | None = None) -> Any:
        if not until:
            return await super().ask(key, path, body)
        # Eight newcomers must ask for one mode.
        mode = MODES[int(body["build" if body["build"].startswith("once") else "life"][-1], 16) % 2]
        while time.time() < until:
            copy = self.rng.choice(self.copies)
            status, answer = await self.carry(copy, key, path, body | {"mode": mode})
            self.answers[status] += 1
            if status == 200:
                call = copy.opened("call", answer)
                race = call["roster"]["race"]
                self.boards[race] = mode, SEASONS[int(race[:11], 16) >= self.rig.turn * 1000]
                if (call["mode"], call["season"]) != self.boards[race]:
                    self.found.append(f"{race} is not called for {self.boards[race]}")
                return copy, answer
            if status and 400 <= status < 500 and answer["error"] not in ("barred", "stale"):
                self.found += [] if answer["error"] == "missed" else [f"{path} is refused: {answer}"]
                break
            if status != 202:
                await asyncio.sleep(self.rng.uniform(0.1, 0.5))
        return None, None

    async def hand_in(self, race: Race, seat: int, paper: Any) -> None:
        key, is_confirmed = race.keys[seat], asyncio.Event()
        if "statement" in paper and key.hex not in self.waiting:
            self.waiting[key.hex] = race, paper, is_confirmed
            with suppress(TimeoutError):
                await asyncio.wait_for(is_confirmed.wait(), 0.5)
            if not is_confirmed.is_set():
                await self.carry(self.rng.choice(self.copies), key, "/v1/errands", {})
            del self.waiting[key.hex]
        if not is_confirmed.is_set():
            await super().hand_in(race, seat, paper)

    async def run(self, race: Race, build: str) -> None:
        copy = self.rng.choice(self.copies)
        await self.read(copy, race)
        await super().run(race, build)
        if self.plans[race.id][1] == "void":
            self.cheaters.append(cheater := race.keys[self.plans[race.id][3].index(len(race.seats))])
            await self.try_the_bar(cheater)
        await self.read(copy, race)
        await asyncio.sleep(1)
        await self.read(copy, race)

    async def read(self, copy: Copy, race: Race) -> None:
        age = time.time() - self.confirmed_at.get(race.id, float("inf"))
        status, page = await copy.get(f"/v1/races/{race.id}", patience=1)
        if status == 404 or status == 200 and page["state"] == "open" and age > 1:
            self.found.append(f"{age} s after its receipt, {race.id} is {page}")
        self.seen["old pages"] += status == 200 and page["state"] == "open" and age > 0

    async def try_the_bar(self, key: Key) -> None:
        for mode in MODES:
            status, answer = await self.rng.choice(self.copies).signed(key, "POST", "/v1/queue", entry(mode=mode))
            if status in (200, 202):
                self.found.append(f"the cheater {key.hex} may queue for {mode}")
            self.seen["bars"] += status == 403 and answer["error"] == "barred"

    async def crowd(self, copy: Copy) -> None:
        """Uses up the reads that are never cached, of which each process has a burst."""
        drained = None
        while time.time() < self.until:
            process = copy.process
            with suppress(OSError):
                reader, writer = await asyncio.open_connection("127.0.0.1", copy.port)
                request = b"GET /v1/players/- HTTP/1.1\r\nHost: league\r\n"
                writer.write((request + b"\r\n") * (20 if process is drained else 2100))
                writer.write(request + b"Connection: close\r\n\r\n")
                await reader.read()
                writer.close()
                drained = process
            await asyncio.sleep(0.02)

    async def newcomers(self) -> None:
        await asyncio.gather(super().newcomers(), *map(self.crowd, self.copies))
        for copy in self.copies:
            labels = re.findall(r'summaries_total{build="(.*?)",region="(.*?)"', (await copy.get("/metrics"))[1])
            self.found += [f"a player has made the label {it}" for it in labels if it != ("other", "other")]
            self.seen["series of reports"] += len(labels)

    async def board(self) -> Any:
        await asyncio.gather(*map(self.try_the_bar, self.cheaters))
        rows = defaultdict(list)
        for mode, season in product(MODES, SEASONS):
            after = ""
            while after is not None:
                path = f"/v1/leaderboard?mode={mode}&season={season}&limit=37{after}"
                status, page = await self.rng.choice(self.copies).get(path)
                if status == 200:
                    rows[mode, season].extend(page["players"])
                    after = page["next"] and f"&after={page['next']}"
        return rows

    def violations(self, select: Callable[[str], Any], board: Any) -> Iterator[str]:
        plans = dict(self.plans)
        for its in product(MODES, SEASONS):

            def on_the_board(sql: str, its: tuple[str, str] = its) -> Any:
                return select(sql.replace("FROM players", "FROM players WHERE (mode, season) = " + str(its)))

            self.plans = {race: plan for race, plan in plans.items() if self.boards[race] == its}
            self.seen[f"races of {'/'.join(its)}"] = len(self.plans)
            yield from super().violations(on_the_board, board[its])
        self.plans = plans
        print(dict(self.seen))


async def main(binary: str, kind: str, seconds: str, seed: str) -> Any:
    async with Programmed(binary) as rig:
        return await Riders(rig, kind, int(seconds), int(seed)).go()


if __name__ == "__main__":
    sys.exit(asyncio.run(main(*sys.argv[1:])))
