"""annals.py SKIDLINE sqlite|postgres SECONDS SEED [OPTIONS]: records a league's clients through faults, for annals_check.py.

Real players race beside a notary's, of 2 to 12 seats, across a season's turn. Copies are killed, stopped, paused, cut off and given
empty disks. PostgreSQL is frozen, killed and failed over, and SQLite's disk fills and loses power. The archive is then cut short
until it gets through, and the same keys race on. It takes minutes, so CI does not run it.
"""

# mypy: allow-untyped-calls

import argparse
import asyncio
import json
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Coroutine
from contextlib import closing, suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

import aiohttp

from annals_check import Books, Checker, Plan, Receipt, Record, called_at
from cases import Player, as_documented, is_healthy, until
from rig import PROTOCOL, ZERO, Copy, Key, Line, Notary, Postgres, Race, Rig, compact, entry, now_ms

SECONDS = 4
# The seats of each mode, and how many players it has of each build.
MODES = {"main": (4, 16), "duel": (2, 8), "five": (5, 10), "eight": (8, 24), "dozen": (12, 24)}
# What may become of the races of each build. A player of `once` races once.
KINDS = {"plain": "finished", "mixed": "finished abandoned overridden raced proof no_show"}
KINDS["once"] = "abandoned overridden raced conflict void proof no_show"
AHEAD = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 3 * 86400;
    return failed;
}"""


class Balancer(Line):
    def __init__(self, ports: list[int]) -> None:
        super().__init__(ports[0])
        self.ports = ports

    async def serve(self, reader: Any, writer: Any) -> None:
        self.to = random.choice(self.ports)
        await super().serve(reader, writer)


class Wide(Notary):
    """For up to twelve seats, of which one may be `absent`."""

    def __init__(self, race: Race, absent: int | None = None, signers: list[int] | None = None) -> None:
        self.lives = [life if seat != absent else None for seat, life in enumerate(race.roster["first_lives"])]
        super().__init__(race, [it for it in race.seats if it != absent], signers)

    def rule(self, ruling: Any, round: int = 0) -> Any:
        if "start" in ruling:
            ruling["start"]["lives"] = per_seat(self.lives)
        return super().rule(ruling, round)

    def certificate(self, frame: int, ranking: list[int]) -> Any:
        body = super().certificate(frame, ranking)["body"] | {"standings": per_seat(ranking)}
        vote = {"checkpoint": body, "height": (height := len(self.entries)), "fair": True}
        votes = [[it, [height, True, self.sign("checkpoint", it, vote)]] for it in self.signers]
        return {"body": body, "signatures": votes}

    def record(self, seat: int, in_touch: Any, certificate: Any = None, proof: Any = None) -> Any:
        paper = super().record(seat, in_touch, certificate, proof)
        text = compact(json.loads(paper["abandonment"]) | {"protocol": self.race.roster["protocol"]})
        return paper | {"abandonment": text, "signature": self.race.keys[seat].sign(text.encode())}

    def late_proof(self, seat: int) -> Any:
        return super().late_proof(seat) | {"protocol": self.race.roster["protocol"]}


def per_seat(values: list[Any]) -> list[Any]:
    """Eight values, and after those up to the last that is not blank."""
    return (values + [None] * 8)[: max(8, *(at + 1 for at, it in enumerate(values) if it is not None))]


class Annals:
    def __init__(self, rig: Rig, options: argparse.Namespace) -> None:
        self.rig, self.options, self.record = rig, options, Record(SECONDS * 1.2)
        self.dice, self.rng = random.Random(options.seed), random.Random(-options.seed)
        self.keys: dict[str, Key] = {}
        self.homes: dict[str, tuple[str, Copy]] = {}
        self.races: dict[str, Race] = {}
        self.held: list[Receipt] = []
        self.tasks: set[asyncio.Task[None]] = set()
        self.is_open, self.end, self.protocol = asyncio.Event(), 0.0, 6 if options.old else PROTOCOL
        self.pg: Any = None
        self.standby: Any = None
        self.database, self.env = "postgres", dict[str, str]()
        self.copies: list[Copy] = []
        self.lines: list[list[Line]] = []
        self.doors: list[Line] = []
        self.backups: list[tuple[Path, float]] = []
        self.checker = Checker(self.record)

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        self.tasks.add(asyncio.create_task(work))

    async def send(self, key: Key, path: str, body: Any) -> tuple[Any, Any, float]:
        """Signs as a real client does, by its home if it has one. Some requests are sent again."""
        await self.is_open.wait()
        home, copy = self.homes.get(key.hex, ("", None))
        copy = copy if copy and self.rng.random() < 0.8 else self.rng.choice(self.copies)
        text, stamp, tail = compact(body).encode(), [str(now_ms()), os.urandom(8).hex()], home and f".{home}"
        lines = f"skidline league request\n{copy.key}\nPOST {path}\n{stamp[0]}\n{stamp[1]}{tail}\n"
        headers = {"Authorization": f"Skidline {key.hex}.{'.'.join(stamp)}.{key.sign(lines.encode() + text)}{tail}"}
        asked, status, answer = time.time(), None, {}
        with suppress(aiohttp.ClientError, TimeoutError, OSError):
            patience = aiohttp.ClientTimeout(total=6)
            async with self.rig.http.post(copy.url + path, data=text, headers=headers, timeout=patience) as it:
                answer, status = await it.json(content_type=None), it.status
                if named := it.headers.get("Skidline-Home"):
                    self.homes[key.hex] = named, copy
        error = answer["error"] if status and status >= 400 else None
        if error == "misdirected":
            self.homes.pop(key.hex, None)
        self.record.requests.append((asked, time.time(), key.hex, copy.port, path, status, error))
        if status in (200, 202) and self.rng.random() < 0.03:
            self.spawn(self.replay(path, text, headers))
        if status not in (200, 202):
            await asyncio.sleep(self.rng.uniform(0.2, 0.8))
        return error or status, answer, asked

    async def replay(self, path: str, text: bytes, headers: dict[str, str]) -> None:
        await asyncio.sleep(seconds := self.rng.choice([0, 2, 8]))
        status, _ = await self.rng.choice(self.copies).send("POST", path, text, headers, 5)
        self.checker.hold("P52: a request is good once", status not in (200, 202), f"{headers} after {seconds} s")

    async def player(self, key: Key, fields: dict[str, Any]) -> Key:
        """It asks for the next race at once, and some lives ask again as if their answer were lost."""
        while time.time() < self.end:
            if fields["mode"] != "main" and self.protocol < PROTOCOL:
                await asyncio.sleep(0.5)
                continue
            self.keys[key.hex], self.record.entries[key.hex] = key, fields
            body, began, calls = entry(**fields, choice=os.urandom(3).hex(), protocol=self.protocol), None, 0
            while time.time() < self.end:
                waited = max(1, int((time.time() - began) * 1000)) if began else 0
                began = began or time.time()
                status, answer, _ = await self.send(key, "/v1/queue", body | {"waited_ms": waited})
                if status == 200:
                    self.called(key, body, answer)
                    calls += 1
                    if self.rng.random() < 0.9:
                        break
                    await asyncio.sleep(self.rng.choice([0, 1, 5]))
                elif status in ("missed", "barred", "other_version"):
                    break
            if status == "barred" or calls and fields["build"] == "once":
                key = Key()
        return key

    def called(self, key: Key, body: Any, answer: Any) -> None:
        signed = {it: answer[it] for it in ("text", "signature")}
        call = self.copies[0].opened("call", signed)
        self.record.calls.append((time.time(), key.hex, body, call))
        if (roster := call["roster"])["race"] not in self.races:
            self.races[roster["race"]] = race = Race(roster, [self.keys[it] for it in roster["keys"]], signed)
            self.spawn(self.race(race, body["build"]))

    async def race(self, race: Race, build: str) -> None:
        rng, seats, size = self.rng, race.seats, len(race.seats)
        await asyncio.sleep(rng.choice([0.2, 0.5, 1, 3]))
        kind, ranking, older = rng.choice(KINDS[build].split()), rng.sample(seats, size), rng.sample(seats, size)
        if size < 4 and kind == "no_show":
            kind = "finished"
        plan, papers = Plan(kind, "finished", [ranking.index(it) + 1 for it in seats]), list[tuple[float, int, Any]]()
        notary, last = Wide(race), ranking[-1]
        if kind in ("abandoned", "overridden", "raced"):
            new, half = notary.certificate(240, ranking if kind == "abandoned" else older), size // 2
            sides = [(seats[:half], new), (seats[half:], notary.certificate(120, older))]
            papers += [(rng.choice([0, 0, 0, 8]), it, notary.record(it, *sides[it >= half])) for it in seats]
        if kind == "abandoned":
            plan.state = kind
        elif kind == "void":
            proof, plan.state, plan.cheaters = notary.proof(last), kind, {last}
            notary.end({"void": {"cheater": last}}, {"frame": 120, "hash": ZERO, "ranking": ranking})
            papers += [(0, it, notary.result(proof)) for it in ranking[:2]]
        elif kind == "no_show":
            plan.places[last] = None
            papers.append((0, ranking[0], Wide(race, last).finish(ranking)))
        else:
            tied = 1 << ranking[1] if kind == "finished" and rng.random() < 0.2 else 0
            plan.places[ranking[1]] = 1 if tied else 2
            # Each copy has other signatures.
            for seat in ranking[:3]:
                result = (
                    Wide(race, signers=sorted(rng.sample(seats, len(notary.signers))))
                    if build == "plain"
                    else Wide(race)
                )
                papers.append(
                    (8 if kind == "overridden" else rng.choice([0, 0, 1]), seat, result.finish(ranking, tied=tied))
                )
        if kind == "conflict":
            signers = seats[-len(notary.signers) :]
            plan.state, plan.places, plan.cheaters = kind, [None] * size, {*signers} & {*notary.signers}
            papers.append((rng.choice([0, 1, 4]), seats[-1], Wide(race, signers=signers).finish(ranking[::-1])))
        elif kind == "proof":
            plan.cheaters = {ranking[0]}
            papers.append((rng.choice([0, 2]), last, notary.late_proof(ranking[0])))
        self.record.plans[race.id] = plan
        if rng.random() < 0.1:
            forged = Wide(race).finish(older, round=1, frame=3601)
            forged["log"][-1]["signatures"][0][1] = "00" * 64
            status, _, _ = await self.send(race.keys[0], f"/v1/races/{race.id}/result", forged)
            self.checker.hold("P52: a forged result is refused", status != 200, race.id)
        await asyncio.gather(*(self.hand_in(race, *it) for it in papers))
        await asyncio.gather(*(self.try_the_bar(race, it) for it in plan.cheaters))

    async def try_the_bar(self, race: Race, seat: int) -> None:
        """A 202 shows nothing, since a copy that can't look in time gives that too."""
        body, status, end = entry(mode="duel", build="barred"), None, time.time() + 150
        while status not in (200, "barred") and time.time() < end:
            status, _, _ = await self.send(race.keys[seat], "/v1/queue", body | {"protocol": self.protocol})
            if self.record.went_back(called_at(race.id), time.time()):
                return
        self.checker.hold("P55, P121: a cheater is barred", status == "barred", f"{race.id}, seat {seat}: {status}")

    async def hand_in(self, race: Race, wait: float, seat: int, paper: Any) -> None:
        await asyncio.sleep(wait)
        key, kind = (
            race.keys[seat],
            "result" if "statement" in paper else "proof" if "forks" in paper else "abandonment",
        )
        if kind == "result":
            self.record.ended.setdefault(race.id, time.time())
        while True:
            status, answer, asked = await self.send(key, f"/v1/races/{race.id}/{kind}", paper)
            if status == 200:
                break
            if status == "unknown":
                at, (status, _, _) = time.time(), await self.send(key, "/v1/races", race.call)
                self.record.unknown.append((at, race.id))
            if status == "archived":
                self.record.too_late.add(race.id)
            if status in ("archived", "invalid", "malformed", "enough", "no_seat"):
                return self.checker.hold("P50: a true paper is taken", status == "archived", f"{race.id}: {answer}")
        receipt = Receipt(asked, time.time(), seat, paper, answer, self.copies[0].opened("receipt", answer))
        self.record.receipts.append(receipt)
        self.held.append(receipt)
        if self.rng.random() < 0.2:
            await asyncio.sleep(1.05)
            status, page = await self.rng.choice(self.copies).get(f"/v1/races/{race.id}", patience=2)
            if status and not self.record.went_back(asked, time.time()) and not self.record.has_archived:
                is_old = status == 404 or status == 200 and page["state"] == "open"
                self.checker.hold("P123: a page is at most a second old", not is_old, f"{race.id}: {status}")

    async def renew(self) -> int | None:
        """Step 6 of docs/league-api.md, for all the notary's players. It gives how many receipts were in doubt."""
        await self.is_open.wait()
        held, reached = list(self.held), dict[str, int]()
        books = sorted({it.said["folio"]["book"] for it in held})
        for at in range(0, len(books), 64):
            status, page = await self.rng.choice(self.copies).get(
                "/v1/books/" + ",".join(books[at : at + 64]), patience=3
            )
            if status != 200:
                return None
            reached |= {it["book"]: it["number"] for it in page["folios"]}
        doubted = [it for it in held if reached.get(it.said["folio"]["book"], 0) < it.said["folio"]["number"]]
        for receipt in doubted:
            is_due = self.record.went_back(receipt.asked, time.time())
            self.checker.hold("P51: only a restore puts a receipt in doubt", is_due, receipt.said)

        async def again(receipt: Receipt) -> None:
            race = self.races[receipt.said["race"]]
            await asyncio.sleep(self.rng.uniform(0, 4))
            while (await self.send(race.keys[receipt.seat], "/v1/receipts", [receipt.signed]))[0] != 200:
                pass
            await self.hand_in(race, 0, receipt.seat, receipt.paper)

        gone = {id(it) for it in doubted}
        self.held = [it for it in self.held if id(it) not in gone]
        for receipt in doubted:
            self.spawn(again(receipt))
        return len(doubted)

    def url(self, at: int | None = None) -> str:
        hosts = [self.pg.port] if at is None else [it.port for it in self.lines[at]]
        return f"postgres://postgres@{','.join(f'127.0.0.1:{it}' for it in hosts)}/{self.database}"

    async def start(self, copy: Copy) -> None:
        copy.flags = self.flags(at := self.copies.index(copy))
        copy.env |= {"SKIDLINE_DATABASE": self.url(at)} if self.pg else {}
        for _ in range(100):
            with suppress(RuntimeError):
                await copy.start()
                return
            copy.kill()
            await asyncio.sleep(0.3)
        raise RuntimeError(copy.log.read_text()[-1000:])

    def flags(self, at: int) -> list[str]:
        flags = f"--rate 100000 --hearing=1 --seats 4 --seconds {SECONDS} --patience 3600".split()
        flags += ["--key", str(self.key)] if self.pg else []
        if self.protocol == PROTOCOL:
            flags += [f"--mode={name}:seats={it},fewest={it}" for name, (it, _) in MODES.items() if name != "main"]
            turn = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.record.turn))
            flags += ["--mode=idle:seats=12,fewest=12", f"--season=next={turn}", f"--outage={self.options.outage}"]
            flags.append(f"--copy-address=127.0.0.1:{self.doors[at].port}")
        return flags

    async def operate(self, *words: object, env: dict[str, str] | None = None) -> Any:
        where = ["--key", self.key, "--database", self.url()] if self.pg else ["--data", "league"]
        command = map(str, [self.rig.binary, "league", *words, *where])
        quiet = subprocess.DEVNULL
        return await asyncio.create_subprocess_exec(
            *command, cwd=self.rig.work, env=os.environ | (env or {}), stdout=quiet
        )

    def select(self, sql: str) -> Any:
        if self.pg:
            return self.pg.select(sql, self.database)
        with closing(sqlite3.connect(f"file:{self.rig.work}/league/league.sqlite?mode=ro", uri=True, timeout=20)) as it:
            return it.execute(sql).fetchall()

    def books(self) -> Books | None:
        is_lean = self.select("SELECT max(version) FROM _sqlx_migrations")[0][0] >= 9
        return Books(self.select, self.rig.work / "archive") if is_lean else None

    async def new_standby(self) -> None:
        self.standby = await asyncio.to_thread(Postgres, self.rig, standby_of=self.pg)
        self.pg.select("ALTER SYSTEM SET synchronous_standby_names = '*'")
        self.pg.select("SELECT pg_reload_conf()")
        await until(lambda: self.pg.select("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"), "no standby")
        for lines in self.lines:
            for line in (it for it in lines if it.to != self.pg.port):
                line.to = self.standby.port

    async def fail_over(self, seconds: float, lives_on: bool) -> None:
        """A primary that `lives_on` has lost its standby, and takes connections for a while yet."""
        old, self.pg = self.pg, self.standby
        if not lives_on:
            old.signal(SIGKILL)
            await asyncio.sleep(seconds)
        assert not await asyncio.to_thread(self.pg.run, "pg_ctl", "promote")
        for lines in self.lines:
            if len(lines) == 1:
                lines[0].to = self.pg.port
        if lives_on:
            await asyncio.sleep(seconds)
            old.signal(SIGKILL)
        await self.new_standby()

    async def back_up(self) -> None:
        began, kept = time.time(), self.rig.work / f"backup-{len(self.backups)}"
        env = {"SKIDLINE_DATABASE": self.url()} if self.pg else {}
        await as_documented(self.rig, "Back up " + ("PostgreSQL" if self.pg else "SQLite"), env)
        self.backups.append(((self.rig.work / ("league.dump" if self.pg else "backup")).rename(kept), began))

    async def restore(self) -> None:
        for copy in self.copies:
            await asyncio.to_thread(copy.kill, self.dice.choice([SIGKILL, SIGTERM]))
        await asyncio.sleep(0.2)
        self.checker.has_confirmed("P51", self.books(), time.time(), not self.options.outage)
        kept, began = self.dice.choice(self.backups[-3:])
        if self.pg:
            self.database = f"restored{len(self.record.restores)}"
            self.pg.select(f"CREATE DATABASE {self.database}")
            shutil.copy(kept, self.rig.work / "league.dump")
        else:
            shutil.copytree(kept, self.rig.work / "backup")
        env = {"SKIDLINE_DATABASE": self.url()} if self.pg else {}
        await as_documented(self.rig, "Restore " + ("PostgreSQL" if self.pg else "SQLite"), env)
        if not self.pg:
            shutil.rmtree(self.rig.work / "backup")
        self.checker.has_confirmed("P99", self.books(), began, not self.options.outage)
        self.record.restores.append(time.time())
        for copy in self.copies:
            await self.start(copy)

    async def upgrade(self) -> None:
        """No client gets through until the new tables have been held against the old."""
        self.is_open.clear()
        self.balancer.up.clear()
        for copy in self.copies:
            await asyncio.to_thread(copy.kill, self.dice.choice([SIGKILL, SIGTERM]))
        await asyncio.sleep(0.5)
        sql = "SELECT key, name, rating, uncertainty, fine, races, wins, barred_until FROM players"
        before, races = {*self.select(sql)}, {*self.select("SELECT id, state, result FROM races")}
        self.rig.binary, self.protocol, first = os.path.abspath(self.options.binary), PROTOCOL, self.copies[0]
        # The start that gets through must end no hearing.
        first.flags, kills = [it.replace("--hearing=1", "--hearing=3600") for it in self.flags(0)], 0
        while not self.books():
            first.spawn()
            await asyncio.sleep(0.9 + 0.02 * 1.4**kills)
            if self.pg and kills % 3 == 2:
                await self.crash()
            first.kill()
            await asyncio.sleep(0.3)
            kills += 1
        changed = sorted(races ^ {*self.select("SELECT id, state, result FROM races")}, key=str)
        changed += sorted(before ^ {(key.hex(), *rest) for key, *rest in self.select(sql)})
        self.checker.hold("P102, P120: an upgrade keeps every player and race", not changed, changed)
        print(f"{len(races)} races and {len(before)} players were upgraded, in {kills} starts")
        where = ["--key", self.key, "--database", self.url()] if self.pg else []
        older = self.rig.program(self.options.old, "league", "--listen=127.0.0.1:0", *where)
        self.checker.hold("P102: no older copy starts", (await asyncio.wait_for(older, 40))[0] != 0, "it did")
        for copy in self.copies:
            await self.start(copy)
        self.is_open.set()
        self.balancer.up.set()
        await until(lambda: all(it.process.poll() is not None for it in self.bots), "an old player is not turned away")
        for bot in self.bots:
            self.checker.hold("P102: an old player is told", "version" in (said := bot.log.read_text()[-300:]), said)
            self.launch(bot)

    async def crash(self) -> None:
        self.pg.signal(SIGKILL)
        await asyncio.sleep(0.5)
        await asyncio.to_thread(self.pg.start)

    def launch(self, bot: Any, mode: str = "") -> None:
        bot.start(f"http://127.0.0.1:{self.balancer.port} {mode}", {"SKIDLINE_LOCKS": str(self.rig.work)}, 10000)

    async def hurt(self, parts: set[str], at: int, seconds: float) -> None:
        """The parts of one fault come together."""
        copy, work = self.copies[at], self.rig.work
        cut = (self.lines[at] if parts & {"cut", "reset"} else []) + ([self.doors[at]] if "deaf" in parts else [])
        if "freeze" in parts:
            self.pg.signal(SIGSTOP)
        if "alone" in parts:
            self.standby.signal(SIGSTOP)
        for line in cut:
            line.up.clear()
        for flaw in parts & {"full", "bad"}:
            (work / flaw).touch()
        if parts & {"freeze", "alone"}:
            await asyncio.sleep(0.2)
            since = time.time()
            self.checker.hold(
                "P95: /health fails with the database", (await copy.get("/health", patience=1))[0] != 200, since
            )
        if parts & {"freeze", "alone", "cut", "deaf", "full", "bad"}:
            await asyncio.sleep(seconds)
        dead = list(self.copies) if "all" in parts else [copy] if parts & {"kill", "empty", "term", "power"} else []
        for it in dead:
            await asyncio.to_thread(it.kill, SIGTERM if "term" in parts else SIGKILL)
            if "empty" in parts:
                shutil.rmtree(it.data, ignore_errors=True)
        if parts >= {"all", "empty"} and self.options.outage:
            self.record.wiped.append(time.time())
        if "power" in parts:
            for file in copy.data.glob("league.sqlite*"):
                file.unlink()
            shutil.copytree(work / "synced", copy.data, dirs_exist_ok=True)
        paused = [copy.process] if "pause" in parts and copy.process else []
        for process in paused:
            process.send_signal(SIGSTOP)
        if parts & {"freeze", "alone"}:
            self.record.frozen.append((since, time.time()))
            (self.pg if "freeze" in parts else self.standby).signal(SIGCONT)
        for line in cut:
            if "reset" in parts:
                line.reset()
            line.up.set()
        for flaw in parts & {"full", "bad"}:
            (work / flaw).unlink()
        if parts & {"failover", "usurp"}:
            await self.fail_over(seconds, "usurp" in parts)
        if "crash" in parts:
            await self.crash()
        for process in paused:
            await asyncio.sleep(seconds)
            process.send_signal(SIGCONT)
        for it in dead:
            await self.start(it)
        if "player" in parts:
            self.launch(self.dice.choice(self.bots))
        if "close" in parts:
            assert await (await self.operate("build", "mixed", "--close", "Not now.")).wait() == 0
            since = time.time() + 7
            await asyncio.sleep(9)
            self.record.closed.append((since, time.time()))
            assert await (await self.operate("build", "mixed", "--open")).wait() == 0
        if "restore" in parts:
            await self.restore()

    async def faults(self, may_restore: bool) -> None:
        names = "kill term pause player"
        if self.pg:
            names += " empty cut reset deaf cut+deaf cut+kill deaf+freeze freeze freeze+kill freeze+empty freeze+pause"
            names += " freeze+term freeze+all freeze+all+empty alone alone+kill crash"
            names += " failover usurp failover+kill alone+failover" if not self.options.old else " failover"
        else:
            names += " full bad full+power bad+power" * (not self.options.old) + " power" * (not self.options.restores)
        deck: list[str] = []
        while time.time() < self.end - 5:
            await asyncio.sleep(self.dice.uniform(2, 4))
            if not deck:
                deck = names.split() + ["close"] * (self.protocol == PROTOCOL)
                deck = [it for it in deck if "power" not in it or not self.options.restores and not self.options.old]
                self.dice.shuffle(deck)
            fault = "restore" if may_restore and self.backups and self.dice.random() < 0.3 else deck.pop()
            at, seconds = self.dice.randrange(len(self.copies)), self.dice.choice([1, 3, 7])
            self.record.faults.append((time.time(), fault, self.copies[at].port, seconds))
            await self.hurt({*fault.split("+")}, at, seconds)
            if self.options.restores and (not self.backups or self.dice.random() < 0.4):
                await self.back_up()

    async def load(self, players: list[tuple[Key, Any]], seconds: float, is_first: bool) -> list[tuple[Key, Any]]:
        """Gives the players as they then are."""
        began, self.end = time.time(), time.time() + seconds
        racing = asyncio.gather(*(self.player(*it) for it in players))
        for bot in self.bots:
            self.launch(bot)

        async def renewing() -> None:
            while time.time() < self.end:
                await asyncio.sleep(5)
                await self.renew()

        self.spawn(renewing())
        if self.options.crowd:
            words = f"league load --rate={self.options.crowd} --race=1 --seconds={int(seconds)}".split()
            crowd = asyncio.create_task(self.rig.program(self.rig.binary, *words, *(it.url for it in self.copies)))
        if self.protocol < PROTOCOL:
            await asyncio.sleep(seconds / 6)
            await self.back_up()
            await asyncio.sleep(seconds / 6)
            await self.upgrade()
            self.end = max(self.end, time.time() + seconds / 2)
        await self.faults(self.options.restores and is_first)
        keys = await racing
        for bot in self.bots:
            self.launch(bot, "--mode idle")
        if self.options.crowd:
            status, said = await crowd
            self.checker.hold("P50, P51: the crowd's own audit holds", status == 0, said[-400:])
            print(said.splitlines()[-1])
        await self.settle()
        print(f"it has settled, after {time.time() - began:.0f} s")
        return [(key, fields) for key, (_, fields) in zip(keys, players)]

    async def settle(self) -> None:
        """Until every paper has a receipt that holds, and every hearing is over."""

        async def has_receipts() -> bool:
            for task in [it for it in self.tasks if it.done()]:
                self.tasks.remove(task)
                task.result()
            return not self.tasks and await self.renew() == 0

        await until(has_receipts, "P53: a paper gets no receipt", 180)

        async def is_quiet() -> bool:
            await self.copies[0].get("/v1/league")
            reached, self.record.real = dict(self.select("SELECT book, number FROM books")), []
            for paper in self.rig.work.glob("bot-*/league-*/*/result.json"):
                said = None
                with suppress(OSError, ValueError):
                    said = self.copies[0].opened("receipt", json.loads(paper.with_suffix(".receipt.json").read_text()))
                self.record.real.append((paper.parent.name, json.loads(paper.read_text()), said))
            is_held = [
                it and reached.get(it["folio"]["book"], 0) >= it["folio"]["number"] for *_, it in self.record.real
            ]
            names = [it for it, *_ in self.record.real]
            archived = Books.filed(self.rig.work / "archive") if not all(is_held) else {}
            self.waiting = [it for it, holds in zip(names, is_held) if not holds and it not in archived]
            self.waiting += [it for (it,) in self.select("SELECT id FROM races WHERE state = 'reported'")]
            return not self.waiting

        with suppress(AssertionError):
            await until(is_quiet, "", 100)
        self.checker.hold("P53, P100: real players get receipts, and hearings end", not self.waiting, self.waiting)
        for copy in self.copies:
            await until(lambda copy=copy: is_healthy(copy), "P95: it does not serve again")

    async def archive(self) -> None:
        """Its clock is three days ahead."""
        ahead, day = self.rig.work / "ahead.so", time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400))
        ahead.with_suffix(".c").write_text(AHEAD)
        assert await self.rig.program("cc", "-shared", "-fPIC", "ahead.c", "-o", ahead) == (0, "")
        self.record.has_archived, status, kills = True, -SIGKILL, 0
        while status == -SIGKILL:
            words = "archive", "--before", day, "--to", "archive"
            both = [await self.operate(*words, env={"LD_PRELOAD": str(ahead)}) for _ in range(2)]
            await asyncio.sleep(0.02 * 1.2**kills)
            for process in both:
                with suppress(ProcessLookupError):
                    process.kill()
            status, kills = min([await it.wait() for it in both]), kills + 1
        self.checker.hold("P136: the archive gets through", status == 0, status)
        print(f"{len(Books.filed(self.rig.work / 'archive'))} races are archived, in {kills} starts of two at once")

    async def read(self, path: str) -> Any:
        for _ in range(100):
            status, page = await self.rng.choice(self.copies).get(path)
            if status == 200:
                return page
            await asyncio.sleep(0.2)
        raise AssertionError(f"{path}: {page}")

    async def judge(self) -> None:
        # Or a page could be from the cache.
        await asyncio.sleep(1.1)
        books, boards, pages = Books(self.select, self.rig.work / "archive"), dict[tuple[str, str], Any](), {}
        for mode, season in {it[1:] for it in books.players}:
            rows, after = list[Any](), ""
            while after is not None:
                page = await self.read(f"/v1/leaderboard?mode={mode}&season={season}&limit=1000{after}")
                rows, after = rows + page["players"], page["next"] and f"&after={page['next']}"
            boards[mode, season] = rows
        for key, mode, season in [it for it, player in books.players.items() if player["races"] > 1][:600]:
            pages[key, mode, season] = await self.read(f"/v1/players/{key}?mode={mode}&season={season}")
        self.checker.adds_up(books, boards)
        self.checker.lists(books, pages)

    async def go(self) -> None:
        rig, options = self.rig, self.options
        # The crowd's own audit knows only one season.
        self.record.turn = int(time.time() + (86400 if options.crowd else options.seconds * 0.7))
        env = {}
        if options.database == "postgres":
            self.pg = Postgres(rig, "-c synchronous_commit=off")
            self.key = await rig.found(self.pg.url())
            # With an even seed a copy is given both servers, and otherwise one address that moves.
            hosts = [self.pg.port, 0][: 1 if options.seed % 2 or options.old else 2]
            self.lines = [[await Line(it).open() for it in hosts] for _ in range(3)]
            await self.new_standby()
        elif not options.old:
            (rig.work / "synced").mkdir()
            env = rig.disk() | {"DISK_SYNCED": str(rig.work / "synced")}
        self.copies = [Copy(rig, rig.work / it, env=dict(env)) for it in (["a", "b", "c"] if self.pg else ["league"])]
        self.doors = [await Line(it.port).open() for it in self.copies]
        for copy in self.copies:
            await self.start(copy)
        self.balancer = await Balancer([it.port for it in self.copies]).open()
        self.bots: list[Any] = [Player(rig, self.copies[0], f"bot-{it}") for it in range(4)]
        fields: list[Any] = [
            {"mode": mode, "build": build} for mode, (_, n) in MODES.items() for build in KINDS for _ in range(n)
        ]
        fields += [{"mode": "eight", "build": "plain", "party": {"code": it, "size": 3}} for it in "aaabbb"]
        for near, far, goes_far in [("east", "west", False), ("west", "east", False), ("west", "east", True)] * 3:
            fields.append({"mode": "duel", "build": "plain", "delays": {near: 5, far: 150}, "goes_far": goes_far})
        self.is_open.set()
        players = await self.load([(Key(), it) for it in fields], options.seconds, True)
        await self.judge()
        if options.restores and options.seed % 2:
            # The archive then runs before the notary's players are back.
            await self.restore()
        await self.archive()
        for receipt in self.rng.choices(self.held, k=100):
            self.spawn(self.hand_in(self.races[receipt.said["race"]], 0, receipt.seat, receipt.paper))
        await self.load(players, options.seconds / 5, False)
        await self.judge()
        self.checker.clients()


async def main(options: argparse.Namespace) -> bool:
    async with Rig(options.old or options.binary) as rig:
        annals = Annals(rig, options)
        record, broken = annals.record, annals.checker.broken
        try:
            await annals.go()
        except BaseException:
            broken["it ran to its end"].append("no")
            raise
        finally:
            print("faults", dict(Counter(it[1] for it in record.faults)))
            print("answers", dict(Counter(it[6] or it[5] for it in record.requests)))
            print(
                "races",
                dict(Counter(it.kind for it in record.plans.values())),
                f"and {len({it[0] for it in record.real})} real",
            )
            print(
                f"{len(record.receipts)} receipts, {len(record.restores)} restores, {len(record.unknown)} times `unknown`"
            )
            annals.checker.report()
            if options.keep:
                shutil.copytree(rig.work, options.keep, dirs_exist_ok=True, ignore_dangling_symlinks=True)
                Path(options.keep, "record.json").write_text(record.as_json())
                if annals.pg:
                    await rig.program("pg_dump", "-Fc", "-f", Path(options.keep, "last.dump").resolve(), annals.url())
        return bool(broken)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("binary")
    parser.add_argument("database", choices=["sqlite", "postgres"])
    parser.add_argument("seconds", type=int)
    parser.add_argument("seed", type=int)
    parser.add_argument("--outage", type=int, default=0, help="as the league's")
    parser.add_argument("--restores", action="store_true", help="backups are made, and restored in any order")
    parser.add_argument("--old", help="the program of protocol 6, which serves and races for the first third")
    parser.add_argument("--crowd", type=int, help="races a second of `league load`, beside the rest")
    parser.add_argument("--keep", help="a folder for the record, the logs and the database")
    sys.exit(asyncio.run(main(parser.parse_args())))
