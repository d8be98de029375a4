"""What the trials of deploy/stack share: one machine's folder, and a crowd that records all that it is told."""

# mypy: allow-untyped-calls

import asyncio
import os
import random
import signal
import ssl
import subprocess
import time
import tomllib
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import aiohttp

from cases import ROOT, until
from rig import Copy, Key, Race, Rig, entry, identity, keys

SEATS = 4
FLAGS = f'league_flags = ["--seats", "{SEATS}", "--seconds", "5", "--rate", "100000"]'
BEGAN = time.time()


def say(text: str) -> None:
    print(f"{time.time() - BEGAN:4.0f} s  {text}", flush=True)


class Stack:
    """It is worked by the operator's own commands, and hurt from outside."""

    def __init__(self, rig: Rig, name: str, root: Path = ROOT, prefix: tuple[str, ...] = ()) -> None:
        self.rig, self.folder, self.log = rig, rig.work / name, rig.work / f"{name}.log"
        self.command = [*prefix, f"{root}/deploy/stack", f"--folder={self.folder}", f"--skidline={rig.binary}"]
        rig.work.chmod(0o1777)

    async def do(self, *words: str | Path) -> str:
        status, said = await self.rig.program(*self.command, *words)
        assert status == 0, (words, said)
        return str(said)

    def edit(self, old: str, new: str) -> None:
        path = self.folder / "settings.toml"
        assert old in path.read_text(), old
        path.write_text(path.read_text().replace(old, new))

    @property
    def settings(self) -> dict[str, Any]:
        return tomllib.loads((self.folder / "settings.toml").read_text())

    async def up(self, *words: str) -> None:
        with self.log.open("wb") as log:
            self.process = await asyncio.create_subprocess_exec(*self.command, *words, stdout=log, stderr=log)
        await until(lambda: self.process.returncode is not None or "All is up" in self.log.read_text(), "not up", 240)
        assert self.process.returncode is None, self.log.read_text()

    async def has_stopped(self) -> None:
        assert await self.process.wait() == 0, self.log.read_text()
        await until(lambda: not self.processes(""), "a part is left running")
        for server in self.folder.glob("data/database-*/postgres"):
            assert not (server / "postmaster.pid").exists(), f"{server} was not shut down"

    def processes(self, part: str) -> list[int]:
        """Each part works in a folder of its own."""
        home, found = self.folder / "data" / part.replace(":", "-"), []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (process / "cwd").readlink().is_relative_to(home):
                    found.append(int(process.name))
        return sorted(found)

    def signal(self, how: signal.Signals, *parts: str) -> None:
        done: set[int] = set()
        while rest := {pid for part in parts for pid in self.processes(part)} - done:
            for pid in sorted(rest):
                with suppress(ProcessLookupError):
                    os.kill(pid, how)
            done |= rest
            # A child may have been born meanwhile. After a kill, that is the part's next life.
            if how != signal.SIGSTOP:
                return

    async def cut_power(self, *parts: str) -> None:
        """They get no word of warning, and stay down."""
        self.signal(signal.SIGSTOP, *parts)
        self.signal(signal.SIGKILL, *(f"{it}/postgres" for it in parts))
        await asyncio.gather(*map(self.bury, parts))

    async def bury(self, part: str) -> None:
        async def is_stopping() -> bool:
            return "STOPPING" in (await self.rig.program(*self.command, "ctl", "status", part))[1]

        stopping = asyncio.create_task(self.do("ctl", "stop", part))
        await until(is_stopping, f"{part} is not being stopped")
        self.signal(signal.SIGKILL, part)
        await stopping

    async def databases(self, role: str) -> list[str]:
        """The labels of those that Patroni says are `primary` or `sync`."""

        async def has_role(server: dict[str, Any]) -> bool:
            with suppress(aiohttp.ClientError, TimeoutError):
                url = f"http://{server['address']}:{server['patroni_port']}/{role}"
                async with asyncio.timeout(1), self.rig.http.get(url) as answer:
                    return bool(answer.status == 200)
            return False

        return [label for label, server in self.settings["database"].items() if await has_role(server)]

    async def primary(self) -> str:
        """Its label, once all the others are synchronous."""
        found: list[str] = []

        async def is_whole() -> bool:
            found[:] = await self.databases("primary")
            return len(found) == 1 and len({*await self.databases("sync")} - {*found}) == 2

        await until(is_whole, "the databases do not come together", 180)
        return found[0]

    def promotions(self) -> list[float]:
        """When each was, by the file with which PostgreSQL begins a timeline."""
        times: dict[str, float] = {}
        for label in self.settings["database"]:
            with suppress(OSError):
                for file in self.folder.glob(f"data/database-{label}/postgres/pg_wal/*.history"):
                    times[file.name] = min(file.stat().st_mtime, times.get(file.name, time.time()))
        return [times[it] for it in sorted(times)]

    def show_logs(self) -> None:
        logs = [self.log, *sorted(self.folder.glob("logs/*.log")), *sorted(self.folder.glob("data/*/log/*"))]
        subprocess.run(["tail", "-n", "40", *logs], check=False)


class Proxy(Copy):
    """The league as its players reach it."""

    def __init__(self, stack: Stack) -> None:
        trust = ssl.create_default_context(cafile=stack.folder / "secrets/authority.pem")
        self.rig, self.url = stack.rig, "https://{host}:{port}".format(**stack.settings["proxy"])
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust, keepalive_timeout=10))

    async def send(self, *request: Any, **more: Any) -> Any:
        return await super().send(*request, **more | {"http": self.http})

    async def __aenter__(self) -> Self:
        self.key = (await self.read("/v1/league"))["key"]
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.http.close()

    async def read(self, path: str) -> Any:
        while (answer := await self.get(path))[0] in (None, 502, 503, 504):
            await asyncio.sleep(0.2)
        assert answer[0] == 200, (path, answer)
        return answer[1]


class Crowd:
    """Tables at which newcomers race again and again, and half as many of regulars.

    Only the newcomers are timed, since the matcher has regulars wait for seconds before it gives them the same rivals.
    """

    def __init__(self, proxy: Proxy, tables: int) -> None:
        self.proxy, self.is_over = proxy, False
        self.failed_at: list[float] = []
        self.confirmed: list[tuple[Race, list[int], dict[str, Any]]] = []
        # For each table, when each race began and ended that met no failure.
        self.smooth: list[list[tuple[float, float]]] = [[] for _ in range(tables)]
        regulars = (self.table([], keys(SEATS)) for _ in range(tables // 2))
        self.tables = asyncio.gather(*map(self.table, self.smooth), *regulars)

    async def post(self, key: Key, path: str, body: object) -> Any:
        """Asks until the answer is signed, and waits for each as long as a real client. A call that is missed is None."""
        while True:
            status, answer = await self.proxy.signed(key, "POST", path, body, patience=5 if "queue" in path else 15)
            if status == 200:
                return answer
            if status != 202:
                self.failed_at.append(time.time())
                word = answer.get("error") if isinstance(answer, dict) else None
                if word == "missed":
                    return None
                assert status in (None, 502, 503, 504) or word in ("stale", "replayed"), (path, status, answer)
                await asyncio.sleep(0.25)

    async def race(self, players: list[Key], build: str, **fields: object) -> Race | None:
        asking = [asyncio.create_task(self.post(it, "/v1/queue", entry(build=build, **fields))) for it in players]
        # A ticket may be gone by the end of an outage, and its player would then wait alone.
        await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
        answered, late = await asyncio.wait(asking, timeout=2)
        for task in late:
            task.cancel()
            self.failed_at.append(time.time())
        rosters = [self.proxy.opened("call", it.result())["roster"] for it in answered if it.result()]
        if not rosters:
            return None
        assert all(it == rosters[0] for it in rosters), f"one table has two rosters: {rosters}"
        race, ranking = Race(rosters[0], players), random.sample(range(SEATS), SEATS)
        result = race.start().finish(ranking)
        for signed in await asyncio.gather(*(self.post(it, f"/v1/races/{race.id}/result", result) for it in players)):
            receipt = self.proxy.opened("receipt", signed)
            assert (receipt["race"], receipt["state"], receipt["result"]) == (race.id, "finished", identity(result))
            self.confirmed.append((race, ranking, receipt))
        return race

    async def table(self, smooth: list[tuple[float, float]], regulars: list[Key] | None = None) -> None:
        while not self.is_over:
            began, failures = time.time(), len(self.failed_at)
            await self.race(regulars or keys(SEATS), os.urandom(4).hex())
            if failures == len(self.failed_at):
                smooth.append((began, time.time()))
                await asyncio.sleep(random.uniform(0, 0.4))

    async def normal(self, since: float = 0) -> float:
        """How long after `since` every table had had a whole new race with no failure, and the last failure was."""
        since = since or time.time()

        def firsts() -> list[float]:
            if self.tables.done():
                self.tables.result()
            return [next((end for start, end in table if start > since), 0) for table in self.smooth]

        await until(lambda: all(firsts()), "service does not come back", 120)
        return max(firsts() + self.failed_at) - since

    async def stop(self) -> None:
        self.is_over = True
        await self.tables

    async def audit(self) -> None:
        """Every receipt holds, and every race counts once."""
        rankings = {race: ranking for race, ranking, _ in self.confirmed}
        readers = asyncio.Semaphore(16)

        async def page_of(race: Race) -> tuple[Race, Any]:
            async with readers:
                return race, await self.proxy.read(f"/v1/races/{race.id}")

        pages = dict(await asyncio.gather(*map(page_of, rankings)))
        for race, _, receipt in self.confirmed:
            # One that was lost and counted anew would have another time.
            assert (pages[race]["state"], pages[race]["since"]) == ("finished", receipt["since"]), f"lost: {receipt}"
        for race, ranking in rankings.items():
            places = {it["key"]: it["place"] for it in pages[race]["placings"]}
            assert places == {race.keys[seat].hex: place for place, seat in enumerate(ranking, 1)}, pages[race]
        races = Counter(key.hex for race in rankings for key in race.keys)
        wins = Counter(race.keys[ranking[0]].hex for race, ranking in rankings.items())
        shown: dict[str, tuple[int, int]] = {}
        after = ""
        while True:
            page = await self.proxy.read(f"/v1/leaderboard?limit=1000{after}")
            shown |= {it["key"]: (it["races"], it["wins"]) for it in page["players"]}
            if not page.get("next"):
                break
            after = f"&after={page['next']}"
        for key, count in races.items():
            assert shown.get(key) == (count, wins[key]), f"{key} has {shown.get(key)}, not {count, wins[key]}"
        say(f"all {len(self.confirmed)} receipts of {len(rankings)} races hold, after {len(self.failed_at)} failures")
