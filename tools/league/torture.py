"""torture.py SKIDLINE sqlite|postgres SECONDS SEED: a league under load and faults, held to what its clients were told.

Races finish, are void, are abandoned, get a late result, or get two. Copies are killed, paused and cut off from the database.
PostgreSQL runs with synchronous_commit off, and is killed and paused. SQLite's disk fills, fails to sync and loses power.
Every rating is then worked out again, with none of the league's code.
"""

import asyncio
import json
import math
import random
import shutil
import signal
import sqlite3
import sys
import time
import zlib
from collections import Counter, defaultdict

from rig import Line, Postgres, Race, Rig, entry, identity, keys

FRESH = dict(rating=25.0, uncertainty=25 / 3, fine=0.0, suspicion=0.1, races=0, wins=0)
CHANGED = ("rating", "uncertainty", "fine", "blame")


def unpacked(column: bytes) -> str:
    """The league packs all but the longest texts."""
    return zlib.decompress(column).decode()


def changes(forms, places):
    """As docs/league-rules.md and journal/ratings.md put it, for each seat: of rating and uncertainty."""
    out, spread = [], lambda it: math.hypot(it["uncertainty"], 3.5)
    for me, place in zip(forms, places):
        rivals = [(it, its) for it, its in zip(forms, places) if it is not me and place and its]
        weights = {step * 0.4: math.exp(-((step * 0.4) ** 2) / 2) for step in range(-10, 11)}
        for z in weights:
            for rival, its in rivals:
                lead = me["rating"] + z * spread(me) - (0.98 * rival["rating"] + 0.5)
                wins, won = 1 / (1 + math.exp(-1.81 * lead / spread(rival))), (place < its) + (place == its) / 2
                weights[z] *= wins**won * (1 - wins) ** (1 - won)
        mean = sum(z * it for z, it in weights.items()) / sum(weights.values())
        variance = sum((z - mean) ** 2 * it for z, it in weights.items()) / sum(weights.values())
        gain = me["uncertainty"] ** 2 / spread(me)
        shared = min(1, sum(it["uncertainty"] ** 2 for it, _ in rivals) / max(1, len(rivals)) / me["uncertainty"] ** 2)
        uncertainty = max(3, math.sqrt(me["uncertainty"] ** 2 - (1 - 0.92 * shared) * gain**2 * (1 - variance)))
        out.append(((1 - 0.75 * shared) * gain * mean, uncertainty - me["uncertainty"]) if rivals else (0, 0))
    return out


class Trial:
    def __init__(self, rig, kind, seconds, seed):
        self.rig, self.kind, self.rng, self.until = rig, kind, random.Random(seed), time.time() + seconds
        self.faults, self.answers, self.found = Counter(), Counter(), []
        self.keys, self.calls, self.rosters, self.plans, self.tasks = {}, defaultdict(list), {}, {}, []
        self.receipts, self.plain = defaultdict(list), set()

    async def ask(self, key, path, body, until=None):
        while not until or time.time() < until:
            copy = self.rng.choice(self.copies)
            status, answer = await copy.signed(key, "POST", path, body, patience=6)
            self.answers[status] += 1
            if status == 200:
                return copy, answer
            if status == 409 and answer["error"] == "missed":
                break
            if status and 400 <= status < 500 and answer["error"] not in ("barred", "stale"):
                self.found.append(f"{path} is refused: {answer}")
                break
            if status != 202:
                await asyncio.sleep(self.rng.uniform(0.1, 0.5))
        return None, None

    async def player(self, key, build):
        while time.time() < self.until:
            body = entry(build=build)
            copy, answer = await self.ask(key, "/v1/queue", body, self.until)
            if answer:
                roster = copy.opened("call", answer)["roster"]
                self.calls[key.hex, body["life"]].append(roster["race"])
                if roster["first_lives"][roster["keys"].index(key.hex)] != body["life"]:
                    self.found.append(f"{roster['race']} is for another life")
                if roster["race"] not in self.rosters:
                    race = Race(roster, [self.keys[it] for it in roster["keys"]])
                    self.tasks.append(asyncio.create_task(self.run(race, build)))
                if self.rosters.setdefault(roster["race"], roster) != roster:
                    self.found.append(f"{roster['race']} has two rosters")
                await asyncio.sleep(self.rng.uniform(0.1, 0.6))

    async def hand_in(self, race, seat, paper):
        path = f"/v1/races/{race.id}/{'result' if 'statement' in paper else 'abandonment'}"
        copy, answer = await self.ask(race.keys[seat], path, paper)
        if answer:
            self.receipts[race.id].append((paper, copy.opened("receipt", answer)))

    async def run(self, race, build):
        """The build says what becomes of its races. Those of `plain` are rated once, and those of `once` are a key's only one."""
        rng, seats = self.rng, race.seats
        ranking, older = rng.sample(seats, len(seats)), rng.sample(seats, len(seats))
        places = [ranking.index(seat) + 1 for seat in seats]
        kind = "finished" if build == "plain" else rng.choice(["abandoned", "overridden", "raced"])
        kind = (
            rng.choice(["abandoned", "overridden", "raced", "conflict", "void"]) if build.startswith("once") else kind
        )
        notary, half, jobs, state = race.start(), len(seats) // 2, [], "finished"
        if kind in ("abandoned", "overridden", "raced"):
            new, old = (
                notary.certificate(240, ranking if kind == "abandoned" else older),
                notary.certificate(120, older),
            )
            for seat in seats:
                paper = (
                    notary.record(seat, seats[:half], new) if seat < half else notary.record(seat, seats[half:], old)
                )
                jobs.append(self.later(rng.choice([0, 0, 0, 4]), race, seat, paper))
        if kind == "abandoned":
            state = "abandoned"
        elif kind == "void":
            proof, standings = notary.proof(ranking[-1]), {"frame": 120, "hash": "00" * 32, "ranking": ranking}
            result, state = notary.end({"void": {"cheater": ranking[-1]}}, standings).result(proof), "void"
            jobs += [self.later(0, race, seat, result) for seat in seats]
        else:
            result = race.start().finish(ranking)
            jobs += [
                self.later(rng.uniform(3, 5) if kind == "overridden" else 0, race, seat, result) for seat in seats[:4]
            ]
        if kind == "conflict":
            other = race.start(signers=seats[-len(notary.signers) :]).finish(ranking[::-1])
            jobs += [self.later(rng.choice([0, 1]), race, seat, other) for seat in seats[-2:]]
            state, places = "conflict", [None] * len(seats)
        self.plans[race.id] = (race, kind, state, places)
        await asyncio.gather(*jobs)

    async def later(self, seconds, *what):
        await asyncio.sleep(seconds)
        await self.hand_in(*what)

    async def newcomers(self):
        for n in range(10**6):
            if time.time() > self.until:
                return
            players = keys(8)
            self.keys |= {it.hex: it for it in players}

            async def once(players=players, build=f"once{n}"):
                bodies = [entry(build=build) for _ in players]
                asked = await asyncio.gather(
                    *(self.ask(k, "/v1/queue", b, self.until) for k, b in zip(players, bodies))
                )
                rosters = {it["race"]: it for it in (c.opened("call", a)["roster"] for c, a in asked if a)}
                for roster in rosters.values():
                    self.rosters[roster["race"]] = roster
                if len(rosters) == 1:
                    await self.run(Race(roster, [self.keys[it] for it in roster["keys"]]), build)

            self.tasks.append(asyncio.create_task(once()))
            await asyncio.sleep(0.4)

    async def restart(self, copy):
        while True:
            try:
                return await copy.start()
            except RuntimeError:
                copy.kill()
                await asyncio.sleep(0.3)

    async def lose_power(self):
        copy = self.copies[0]
        copy.kill()
        for file in copy.data.glob("league.sqlite*"):
            file.unlink()
        shutil.copytree(self.rig.work / "synced", copy.data, dirs_exist_ok=True)
        await self.restart(copy)

    async def crash_postgres(self):
        self.pg.signal(signal.SIGKILL)
        await asyncio.sleep(0.5)
        await asyncio.to_thread(self.pg.start)

    async def hurt(self):
        deck = "kill pause " + (
            "full bad power power" if self.kind == "sqlite" else "kill cut reset crash crash freeze empty"
        )
        while time.time() < self.until - 5:
            await asyncio.sleep(self.rng.uniform(1.5, 4))
            fault, at, seconds = (
                self.rng.choice(deck.split()),
                self.rng.randrange(len(self.copies)),
                self.rng.choice([1, 2, 5]),
            )
            copy = self.copies[at]
            self.faults[fault] += 1
            if fault in ("kill", "empty"):
                copy.kill()
                if fault == "empty":
                    shutil.rmtree(copy.data, ignore_errors=True)
                await self.restart(copy)
            elif fault == "pause":
                copy.process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(seconds)
                copy.process.send_signal(signal.SIGCONT)
            elif fault in ("full", "bad"):
                (self.rig.work / fault).touch()
                await asyncio.sleep(seconds / 2)
                (self.rig.work / fault).unlink()
                if self.rng.random() < 0.3:
                    await self.lose_power()
            elif fault == "power":
                await self.lose_power()
            elif fault in ("cut", "reset"):
                self.lines[at].up.clear()
                await asyncio.sleep(seconds * 2.3 if fault == "cut" else 0.05)
                if fault == "reset":
                    self.lines[at].reset()
                self.lines[at].up.set()
            elif fault == "crash":
                await self.crash_postgres()
            elif fault == "freeze":
                self.pg.signal(signal.SIGSTOP)
                await asyncio.sleep(seconds * 2.3)
                self.pg.signal(signal.SIGCONT)

    async def go(self):
        rig, flags = self.rig, "--rate 100000 --hearing 1 --seconds 1 --patience 3600".split()
        if self.kind == "sqlite":
            (rig.work / "synced").mkdir()
            self.copies = [await rig.copy(*flags, env=rig.disk() | {"DISK_SYNCED": str(rig.work / "synced")})]
        else:
            self.pg = Postgres(rig, "-c synchronous_commit=off -c wal_writer_delay=10s")
            key = await rig.found(self.pg.url())
            self.lines = [await Line(self.pg.port).open() for _ in range(3)]
            flags += ["--key", key, "--database"]
            self.copies = [await rig.copy(*flags, self.pg.url(it.port), data=f"{it.port}") for it in self.lines]
        regulars = [(key, build) for build, count in (("plain", 96), ("mixed", 40)) for key in keys(count)]
        self.keys |= {key.hex: key for key, _ in regulars}
        self.plain = {key.hex for key, build in regulars if build == "plain"}
        await asyncio.gather(self.hurt(), self.newcomers(), *(self.player(*it) for it in regulars))
        await asyncio.wait_for(asyncio.gather(*self.tasks), 120)
        await asyncio.sleep(5)
        await (self.lose_power() if self.kind == "sqlite" else self.crash_postgres())
        await asyncio.sleep(3)
        if self.kind == "sqlite":
            database = sqlite3.connect(self.copies[0].data / "league.sqlite")
            select = lambda sql: database.execute(sql).fetchall()  # noqa: E731
        else:
            select = self.pg.select
        self.found += self.violations(select, await self.board())
        if not self.faults or not any(self.receipts.values()):
            self.found.append("there was no fault, or no receipt, so nothing is shown")
        print(f"faults {dict(self.faults)}\nanswers {dict(self.answers)}")
        print(
            f"{len(self.rosters)} rosters, {sum(map(len, self.receipts.values()))} receipts,",
            dict(Counter(it[1] for it in self.plans.values())),
        )
        print(*self.found[:20] or ["nothing confirmed was lost or counted twice, and every rating adds up"], sep="\n")
        return bool(self.found)

    async def board(self):
        rows, after = [], ""
        while after is not None:
            status, page = await self.rng.choice(self.copies).get(f"/v1/leaderboard?limit=37{after}")
            if status == 200:
                rows, after = rows + page["players"], page["next"] and f"&after={page['next']}"
        return rows

    def violations(self, select, board):
        races = {it[0]: (*it[1:3], unpacked(it[3])) for it in select("SELECT id, state, result, roster FROM races")}
        papers = set(select("SELECT race, slot FROM papers"))
        gists = [(race, json.loads(gist)) for race, gist in select("SELECT race, gist FROM papers")]
        records = {(race, gist["record"]["id"]) for race, gist in gists if "record" in gist}
        placings = {
            (race, key): (it["change"]["place"], it["before"], *map(it["change"].get, CHANGED))
            for race, seats in select("SELECT race, seats FROM placings")
            for key, it in zip(json.loads(races[race][2])["keys"], json.loads(unpacked(seats)), strict=True)
        }
        stored = select(f"SELECT key, {', '.join(FRESH)} FROM players")
        players = {it[0].hex(): dict(zip(FRESH, it[1:])) for it in stored}
        seated = Counter(
            it for *_, text in races.values() for it in zip(*map(json.loads(text).get, ("keys", "first_lives")))
        )
        yield from (f"one ticket is in {n} rosters: {it}" for it, n in seated.items() if n > 1)
        yield from (
            f"the roster of {it} is lost"
            for it in self.rosters
            if it not in races or json.loads(races[it][2]) != self.rosters[it]
        )
        history, kinds, wins = defaultdict(list), defaultdict(set), Counter()
        for name, (race, kind, state, places) in self.plans.items():
            if races.get(name, [None])[0] != state:
                yield f"{name}, {kind}, is {races.get(name, [None])[0]}"
                continue
            for paper, receipt in self.receipts[name]:
                if receipt["paper"] != identity(paper):
                    yield f"{name}: a receipt is for another paper: {receipt}"
                elif "statement" in paper:
                    if (name, identity(paper)) not in papers or receipt["result"] != races[name][1]:
                        yield f"{name}: a confirmed result is lost: {receipt}"
                elif not receipt["result"] and (name, identity(paper)) not in records:
                    yield f"{name}: a confirmed record is lost: {receipt}"
            rows = [placings[name, key.hex] for key in race.keys]
            if [it[0] for it in rows] != places:
                yield f"{name}, {kind}, has the places {[it[0] for it in rows]}, not {places}"
            forms = [it[1] for it in rows]
            for key, row, form, due in zip(race.keys, rows, forms, changes(forms, places)):
                # A void with no finisher raises nobody.
                due = (min(due[0], 0), 0) if state == "void" else due
                if abs(row[2] - due[0]) + abs(row[3] - due[1]) > 1e-9 or (state == "finished" and row[4] + row[5]):
                    yield f"{name} changes {key.hex} by {row[2:]}, not {due}"
                history[key.hex].append((form, due, *row[:1], *row[4:]))
                kinds[key.hex].add(kind)
                wins[key.hex] += row[0] == 1 and row[5] < 0.5 and state != "void"
        for key, player in players.items():
            mine = sorted(history[key], key=lambda it: it[0]["races"])
            due = sum(bool(it[2]) for it in mine), wins[key]
            if (player["races"], player["wins"]) != due:
                yield f"{key} has {player}, and should have {due} races and wins"
            # A correction is an estimate if other races came between.
            if key in self.plain or len(mine) == 1:
                rating, uncertainty, fine = FRESH["rating"], FRESH["uncertainty"], 0
                for form, change, place, its_fine, _ in mine:
                    if abs(form["rating"] - rating) + abs(form["uncertainty"] - uncertainty) > 1e-9:
                        yield f"{key} came to a race as {form}, not {rating} and {uncertainty}"
                    rating, uncertainty, fine = rating + change[0], uncertainty + change[1], fine + its_fine
                if (
                    abs(player["rating"] - rating)
                    + abs(player["uncertainty"] - uncertainty)
                    + abs(player["fine"] - fine)
                    > 1e-9
                ):
                    yield f"{key}, of {kinds[key]}, is {player}, not {rating}, {uncertainty} and {fine}"
        score = {
            key: it["rating"] - 3 * it["uncertainty"] - it["fine"] for key, it in players.items() if it["races"] > 0
        }
        if sorted(it["key"] for it in board) != sorted(score) or [it["rank"] for it in board] != list(
            range(1, len(score) + 1)
        ):
            yield "the leaderboard has other players"
        elif any(
            score[a["key"]] < score[b["key"]] - 1e-9 or abs(a["score"] - score[a["key"]]) > 1e-9
            for a, b in zip(board, board[1:])
        ):
            yield "the leaderboard is out of order"


async def main(binary, kind, seconds, seed):
    async with Rig(binary) as rig:
        return await Trial(rig, kind, int(seconds), int(seed)).go()


if __name__ == "__main__":
    sys.exit(asyncio.run(main(*sys.argv[1:])))
