"""cases.py SKIDLINE [CASE ...]: the league's tests that take real processes, or a database to hurt. By default, all at once.

The rest are in crates/league/tests/service.
"""

import asyncio
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import zlib
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial

import psycopg2
from aiohttp import web
from rig import HERE, ZERO, Copy, Key, Line, Postgres, Race, Rig, compact, entry, identity, keys

CASES, QUICK, ORDER = {}, "--hearing 0 --seconds 1".split(), list(range(8))
ROOT = HERE.parent.parent


def case(function):
    CASES[function.__name__] = function
    return function


async def until(condition, what, patience=90):
    """The limit only turns a hang into a failure."""
    end = time.time() + patience
    while not (await it if asyncio.iscoroutine(it := condition()) else it):
        assert time.time() < end, what
        await asyncio.sleep(0.2)


async def insist(copy, race, paper, stales: int = 0):
    """It signs anew after so many `stales`."""
    while (receipt := await copy.hand_in(race, paper)).get("status", 0) in (None, 503):
        await asyncio.sleep(0.2)
    if stales and receipt.get("status") == 401 and receipt["answer"]["error"] == "stale":
        await asyncio.sleep(0.2)
        return await insist(copy, race, paper, stales - 1)
    assert "state" in receipt, receipt
    return receipt


async def finished(copy, count, stales: int = 0):
    async def one():
        race = await copy.race(keys(8))
        result = race.start().finish(ORDER)
        return race, result, await insist(copy, race, result, stales)

    return await asyncio.gather(*(one() for _ in range(count)))


async def is_in(copy, race, state):
    status, page = await copy.get(f"/v1/races/{race}")
    return status == 200 and page["state"] == state


async def is_healthy(copy):
    return (await copy.get("/health", patience=5))[0] == 200


async def on_the_path(copy, meddle, tls=None):
    """The URL of a proxy to `copy`, which gives the answer of `meddle(path)` if there is one."""

    async def handle(request):
        headers = {"Authorization": request.headers.get("Authorization", "")}
        body = await request.read()
        status, answer = meddle(request.path) or await copy.send(request.method, request.path, body, headers)
        return web.json_response(answer, status=status or 502)

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", handle)
    runner = web.AppRunner(app)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=tls).start()
    return f"{'https' if tls else 'http'}://127.0.0.1:{runner.addresses[0][1]}"


class Player:
    """The real `join --league`, and its folder."""

    def __init__(self, rig, copy, name, key=None):
        self.rig, self.copy, self.key, self.data = rig, copy, key, rig.work / name
        self.log, self.process = rig.work / f"{name}.log", None
        rig.cleanups.append(self.stop)
        if key:
            self.data.mkdir()
            (self.data / "player.key").write_text(bytes(key.secret).hex())

    def keep(self, race, name, paper):
        """Makes the folder that it would have after that race."""
        folder = self.data / f"league-{self.copy.key[:8]}" / race.id
        folder.mkdir(parents=True)
        for file, content in {name: paper, "call.json": race.call, "over": ""}.items():
            (folder / file).write_text(compact(content))
        return folder

    def start(self, url=None, env=None, races=1):
        self.stop()
        words = f"join --league {url or self.copy.url} --league-key {self.copy.key} --headless --no-relay".split()
        with open(self.log, "wb") as log:
            command = [self.rig.binary, *words, "--races", str(races), "--data", self.data]
            env = os.environ | (env or {})
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)
        return self

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    async def says(self, words):
        await until(lambda: words in self.log.read_text(), f"{self.data.name} never says {words!r}")

    async def gets_receipt(self, folder, kind="result"):
        path = folder / f"{kind}.receipt.json"
        await until(lambda: path.exists() and "signature" in path.read_text(), f"there is no signed {path}")
        receipt = self.copy.opened("receipt", json.loads(path.read_text()))
        assert receipt["paper"] == identity(json.loads((folder / f"{kind}.json").read_text()))
        return receipt


@case
async def friends_and_far(rig: Rig) -> None:
    """A party waits for its last member, who is refused without --far. All then race twice, and report it."""
    copy = await rig.copy(
        "--seats", 6, "--fewest", 6, "--patience", 1, "--seconds", 5, "--rate", 1000, "--region", "eu"
    )

    async def join(name: str, *flags: str) -> tuple[int, str]:
        words = f"join --league {copy.url} --league-key {copy.key} --headless --no-relay --races 2".split()
        status, said = await rig.program(rig.binary, *words, "--data", name, "--name", name, *flags)
        return status, said

    async def total(series: str) -> float:
        lines = (await copy.get("/metrics"))[1].splitlines()
        return sum(float(it.split()[-1]) for it in lines if re.match(f"league_{series}", it))

    async def are_six_waiting() -> bool:
        return await total("waiting ") == 6

    near, far = ("--delay", "eu=1", "--far"), ("--delay", "eu=111", "--friends", "hush=2")
    for flags, why in [(far, "--far"), ((*near, "--friends", "hush=3"), "1 to 2 players")]:
        status, said = await join("Bob", *flags)
        assert status and why in said, said
    players = [asyncio.create_task(join(f"Stranger{it}", *near)) for it in range(4)]
    players.append(asyncio.create_task(join("Ann", *near, "--friends", "hush=2")))
    # It would make a nearer sixth, but its own friend never comes.
    alone = asyncio.create_task(join("Cy", *near, "--friends", "another=2"))
    await until(are_six_waiting, "they never all wait", 120)
    for status, said in await asyncio.wait_for(asyncio.gather(*players, join("Bob", *far, "--far")), 300):
        assert status == 0 and said.count("has counted the result") == 2, said
    assert not alone.done()
    names = sorted(it["name"] for it in (await copy.get("/v1/leaderboard"))[1]["players"])
    assert names == ["Ann", "Bob", *(f"Stranger{it}" for it in range(4))], names
    assert await total('summaries_total{build="karts.*region="eu"') == 12
    assert await total("race_lag_frames_sum") > 12
    print(f"{await total('requests_total.*/result')} of 12 results took a request of their own")


# Backups


async def as_documented(rig, title, env):
    """Runs the block of docs/league.md that begins with this comment."""
    block = re.search(rf"```sh\n(# {title}.*?)```", (ROOT / "docs/league.md").read_text(), re.S)[1]
    status, said = await rig.program("bash", "-ec", block, env=env)
    assert status == 0, said


async def backup_and_restore(rig, kind):
    pg = kind == "PostgreSQL" and Postgres(rig)
    env = {"SKIDLINE_DATABASE": pg.url()} if pg else {}
    copy = await rig.copy("--rate", 100000, *(["--key", await rig.found(pg.url())] if pg else []), env=env)
    ann, bob, cy = (Player(rig, copy, name, Key()) for name in ("ann", "bob", "cy"))
    confirmed, is_loading = [], True

    async def load():
        while is_loading:
            confirmed.extend(await finished(copy, 1))

    loads = asyncio.gather(*(load() for _ in range(8)))
    running = await copy.race([cy.key, *keys(7)])
    await until(lambda: len(confirmed) >= 40 or loads.done(), "there is no load")
    before = list(confirmed)
    await as_documented(rig, f"Back up {kind}", env)

    # What is confirmed from here on is in no backup. Ann stays in the queue all through, and the others go away.
    later = [await copy.race([it.key, *keys(7)]) for it in (ann, bob)]
    for player, race in zip((ann, bob, cy), (*later, running)):
        folder = player.keep(race, "result.json", race.start().finish(ORDER))
        await player.start().gets_receipt(folder)
    bob.stop(), cy.stop()
    is_loading = False
    await loads
    copy.kill()

    if pg:
        pg.select("CREATE DATABASE restored")
        env["SKIDLINE_DATABASE"] = pg.url(name="restored")
    else:
        for file in copy.data.glob("league.sqlite*"):
            file.unlink()
    copy.spawn()
    await until(lambda: copy.process.poll() is not None, "a copy serves an empty database")
    assert "is empty" in copy.log.read_text()
    await as_documented(rig, f"Restore {kind}", env)
    await copy.start()

    for race, result, receipt in before:
        status, kept = await copy.get(f"/v1/races/{race.id}/result")
        assert status == 200 and kept["statement"] == result["statement"], f"{receipt} is not in the backup"
        assert (await copy.standing(race.keys[0]))["wins"] == 1
    assert await is_in(copy, running.id, "open") and not await is_in(copy, later[1].id, "finished")
    await insist(copy, running, running.start().finish(ORDER[::-1]))
    bob.start(), cy.start()
    for race in later:
        await until(lambda: is_in(copy, race.id, "finished"), "a confirmed result is not handed in again")
    await cy.says("has two results of this race")
    assert await is_in(copy, running.id, "conflict") and "the database is older" in copy.log.read_text()
    print(f"{len(before)} receipts before the backup, and {len(confirmed) - len(before) + 3} after")


@case
async def backup_of_sqlite(rig):
    """The documented backup has every receipt from before it, and players hand in the rest after a restore."""
    await backup_and_restore(rig, "SQLite")


@case
async def backup_of_postgres(rig):
    """The same on PostgreSQL."""
    await backup_and_restore(rig, "PostgreSQL")


@case
async def backups_again(rig):
    """The documented commands work a second time, and destroy nothing. With no database named, there is no dump."""
    (await rig.copy()).kill()
    for title in ["Back up SQLite", "Restore SQLite"] * 2:
        await as_documented(rig, title, {})
    assert len(list(rig.work.glob("*/league.sqlite"))) == 5
    elsewhere = dict(PGHOST="127.0.0.1", PGPORT=str(Postgres(rig).port), PGUSER="postgres", SKIDLINE_DATABASE="")
    with suppress(AssertionError):
        await as_documented(rig, "Back up PostgreSQL", elsewhere)
    assert not (rig.work / "league.dump").exists(), "another database's dump is taken for the league's"
    named = dict(SKIDLINE_DATABASE=f"postgres://postgres@127.0.0.1:{elsewhere['PGPORT']}/postgres")
    with suppress(AssertionError):
        await as_documented(rig, "Back up PostgreSQL", named)
    assert not (rig.work / "league.dump").exists(), "an empty database's dump is taken for the league's"


async def restore_a_race_under_way(rig, kind):
    pg = kind == "PostgreSQL" and Postgres(rig)
    env = {"SKIDLINE_DATABASE": pg.url()} if pg else {}
    key = ["--key", await rig.found(pg.url())] if pg else []
    copy = await rig.copy("--seats", 4, *QUICK, *key, env=env)
    race = await copy.race(keys(4))
    notary = race.start()
    record = notary.record(3, [], notary.certificate(120, ORDER[:4]))
    await as_documented(rig, f"Back up {kind}", env)
    await insist(copy, race, notary.finish(ORDER[:4]))
    copy.kill()
    if pg:
        pg.select("CREATE DATABASE restored")
        env["SKIDLINE_DATABASE"] = pg.url(name="restored")
    await as_documented(rig, f"Restore {kind}", env)
    await copy.start()
    await copy.signed(race.keys[3], "POST", f"/v1/races/{race.id}/abandonment", record)
    assert await copy.until(race, "abandoned", 90)
    assert not any(it and it["fine"] for it in await copy.placings(race)), "the signers of a result are fined"


@case
async def restore_of_sqlite_fines_nobody(rig):
    """One who was cut off comes back first, to a league that has lost the others' result."""
    await restore_a_race_under_way(rig, "SQLite")


@case
async def restore_of_postgres_fines_nobody(rig):
    """The same on PostgreSQL."""
    await restore_a_race_under_way(rig, "PostgreSQL")


@case
async def old_disk_fines_nobody(rig):
    """The same if the database goes back and nobody says so."""
    copy = await rig.copy("--seats", 4, *QUICK)
    race = await copy.race(keys(4))
    notary = race.start()
    record = notary.record(3, [], notary.certificate(120, ORDER[:4]))
    await as_documented(rig, "Back up SQLite", {})
    await insist(copy, race, notary.finish(ORDER[:4]))
    copy.kill()
    shutil.rmtree(copy.data)
    (rig.work / "backup").rename(copy.data)
    await asyncio.sleep(4)
    await copy.start()
    await insist(copy, race, record)
    assert await copy.until(race, "abandoned", 90)
    assert not any(it["fine"] or it["place"] for it in await copy.placings(race)), "it goes by one seat's record"


@case
async def reloaded_postgres(rig):
    """What is confirmed is on the disk, though `synchronous_commit` is turned off under a running copy."""
    pg = Postgres(rig, "-c wal_writer_delay=10s")
    copy = await rig.copy("--rate", 100000, "--database", pg.url())
    races = await asyncio.gather(*(copy.race(keys(8)) for _ in range(5)))
    pg.select("ALTER SYSTEM SET synchronous_commit = off")
    pg.select("SELECT pg_reload_conf()")
    await until(lambda: pg.select("SHOW synchronous_commit") == [("off",)], "it is not reloaded")
    for race in races:
        await insist(copy, race, race.start().finish(ORDER))
    pg.run("pg_ctl", "-m", "immediate", "stop")
    pg.start()
    assert pg.select("SELECT count(*) FROM races WHERE state = 'finished'") == [(5,)], "a confirmed result is lost"


@case
async def stopped_league(rig):
    """After SIGTERM, the league's two files have all that was confirmed."""
    copy = await rig.copy("--rate", 100000)
    done = await finished(copy, 20)
    copy.kill(signal.SIGTERM)
    (rig.work / "restored").mkdir()
    for name in ("league.key", "league.sqlite"):
        shutil.copy(copy.data / name, rig.work / "restored")
    again = await rig.copy("--rate", 100000, data="restored")
    assert all([await is_in(again, race.id, "finished") for race, *_ in done])


@case
async def swapped_database(rig):
    """A running copy does not answer from another league's database, when that takes the place of its own."""
    ours, theirs = Postgres(rig), Postgres(rig)
    line = await Line(ours.port).open()
    copy = await rig.copy("--rate", 100000, "--database", ours.url(line.port))
    await rig.found(theirs.url())
    line.to = theirs.port
    line.reset()
    for _ in range(6):
        assert {it[0] for it in await asyncio.gather(copy.get("/health"), copy.get("/v1/leaderboard"))} == {503}


@case
async def full_disk_at_first(rig):
    """A first start that finds the disk full can be repeated."""
    command = f"trap '' XFSZ; ulimit -f 0; exec {rig.binary} league --listen 127.0.0.1:0 --data league"
    assert (await rig.program("bash", "-c", command))[0] != 0
    await rig.copy()


# Failover


async def replicated(rig):
    """A primary, its synchronous standby, the line that stands for their address, and a copy."""
    primary = Postgres(rig)
    standby, line = Postgres(rig, standby_of=primary), await Line(primary.port).open()
    primary.select("ALTER SYSTEM SET synchronous_standby_names = '*'"), primary.select("SELECT pg_reload_conf()")
    await until(lambda: primary.select("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"), "no standby")
    return primary, standby, line, await rig.copy("--rate", 100000, "--database", primary.url(line.port))


@case
async def cancelled_wait(rig):
    """The standby goes down as a result is filed, and every wait for it is cancelled. No seat gets a receipt."""
    primary, standby, _, copy = await replicated(rig)
    race = await copy.race(keys(8))
    result = race.start().finish(ORDER)
    with closing(psycopg2.connect(primary.url())) as holder:
        holder.cursor().execute("LOCK TABLE placings IN SHARE MODE")
        receipts = [asyncio.create_task(insist(copy, race, result)) for _ in range(3)]
        filing = "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'placings'::regclass"
        await until(lambda: primary.select(filing), "it is not filed")
        standby.run("pg_ctl", "-m", "immediate", "stop")
    for _ in range(50):
        primary.select("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
        await asyncio.sleep(0.1)
    assert not any(it.done() for it in receipts), "it confirms what the standby lacks"
    standby.start()
    await asyncio.gather(*receipts)


@case
async def replaced_primary(rig):
    """The standby is promoted, and a copy's open connections stay with the old primary. It denies no race of the new one."""
    primary, standby, line, copy = await replicated(rig)
    await asyncio.gather(*(copy.get("/") for _ in range(20)))
    assert standby.run("pg_ctl", "promote") == 0
    line.to = standby.port
    [(race, *_)] = await finished(await rig.copy("--rate", 100000, "--database", standby.url()), 1)

    async def knows_it():
        statuses = {it[0] for it in await asyncio.gather(*(copy.get(f"/v1/races/{race.id}") for _ in range(8)))}
        assert 404 not in statuses, "it answers from the old primary"
        return statuses == {200}

    await until(knows_it, "it does not find the new primary")


@case
async def standby_down(rig):
    """Readers give up on a copy whose every commit waits. The sessions that it drops for them don't pile up."""
    primary, standby, _, copy = await replicated(rig)
    standby.run("pg_ctl", "-m", "immediate", "stop")
    waiting, seen = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'", set()

    async def has_replaced_many():
        await asyncio.gather(*(copy.get(it, patience=1) for it in ["/health", *["/"] * 8]))
        seen.update(now := primary.select(waiting))
        assert len(now) <= 17, f"one copy holds {len(now)} connections"
        return len(seen) > 24

    await until(has_replaced_many, "it stops trying", 300)
    standby.start()
    await until(lambda: is_healthy(copy), "it does not serve again")


@case
async def lagging_replica(rig):
    """The database goes back by a moment under a running copy. No request is good twice, and no silent quorum is rated."""
    primary = Postgres(rig)
    line = await Line(primary.port).open()
    copy = await rig.copy("--seats", 4, "--seconds", 3600, "--hearing", 0, "--database", primary.url(line.port))
    race = await copy.race(keys(4))
    await insist(copy, race, race.start().record(3, [], race.start().certificate(120, [3, 0, 1, 2])))
    replica = await asyncio.to_thread(Postgres, rig, "-c primary_conninfo=", primary)
    assert await asyncio.to_thread(replica.run, "pg_ctl", "promote") == 0
    await insist(copy, race, race.start().finish(ORDER[:4]))
    leave = "DELETE", "/v1/queue", b"", copy.credentials(Key(), "DELETE", "/v1/queue", b"")
    await copy.send(*leave)
    line.to = replica.port
    line.reset()
    while (status := (await copy.send(*leave))[0]) in (None, 503):
        await asyncio.sleep(0.2)
    replica.select(f"UPDATE races SET due = {int(time.time() * 1000) + 1000}")
    assert await copy.until(race, "abandoned", 90)
    places = [it["place"] for it in await copy.placings(race)]
    assert (status, places) == (401, [None] * 4), (status, places)


@case
async def dead_proxy(rig):
    """Only a balancer's checks reach the league, for longer than a hearing. That time is no evidence against anyone."""
    copy = await rig.copy("--seats", 4, "--seconds", 1, "--hearing", 36)
    quit, heard = [await copy.race(keys(4)) for _ in range(2)]
    for race, seat in [*((heard, it) for it in heard.seats), (quit, 3)]:
        await insist(copy, race, race.start().record(seat, [], race.start().certificate(120, [3, 0, 1, 2])))
    for _ in range(40):
        await asyncio.gather(is_healthy(copy), asyncio.sleep(1))

    async def rated():
        return re.findall(r'state="abandoned"} (\d+)', (await copy.get("/metrics"))[1])

    await until(rated, "a race whose every seat has been heard is not rated")
    assert await rated() == ["1"], "a hearing has ended while nobody could be heard"
    assert await copy.until(quit, "abandoned", 90)
    assert not any(it["place"] for it in await copy.placings(quit)), "it goes by the quitter's record"


@case
async def narrow_encoding(rig):
    """A database that can't hold every name is refused at the start."""
    pg = Postgres(rig)
    pg.select("CREATE DATABASE narrow ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
    status, said = await rig.program(rig.binary, "league", "init", "--database", pg.url(name="narrow"))
    assert status != 0 and "UTF8" in said, said


# Handing in


@case
async def rivals_receipt(rig):
    """A rival on the path can't pass its own receipt off as one for the player's record."""
    copy = await rig.copy("--seats", 2, *QUICK)
    race = await copy.race(keys(2))
    notary, ann = race.start(), Player(rig, copy, "ann", race.keys[0])
    theirs = notary.record(1, [], notary.certificate(120, [1, 0]))
    answer = await copy.signed(race.keys[1], "POST", f"/v1/races/{race.id}/abandonment", theirs)
    folder = ann.keep(race, "abandonment.json", notary.record(0, [], notary.certificate(3000, [0, 1])))
    await ann.start(await on_the_path(copy, lambda path: path.endswith("/abandonment") and answer)).says(
        "not confirmed"
    )
    await ann.start().gets_receipt(folder, "abandonment")
    assert await copy.until(race, "abandoned", 90) and (await copy.placings(race))[0]["place"] == 1


@case
async def link_without_a_paper(rig):
    """The league lacks the link of an earlier race, of which the player has no paper. Its next start brings that back."""
    copy = await rig.copy("--seats", 2, *QUICK)
    race, link = await copy.race(keys(2)), {"kind": "replay", "url": "https://ann.example/replay"}
    ann = Player(rig, copy, "ann", race.keys[0])
    ann.keep(race, "replay-link.json", link)
    ann.start()

    async def has_it():
        return (await copy.get(f"/v1/races/{race.id}"))[1].get("links") == [[0, link]]

    await until(has_it, "the link does not come back")


@case
async def bad_races_in_the_outbox(rig):
    """Neither a race that the league fails on nor a damaged file keeps a later result back. The player is told of both."""
    copy = await rig.copy("--seats", 2, *QUICK)
    ann = Player(rig, copy, "ann", Key())
    races = [await copy.race([ann.key, Key()]) for _ in range(3)]
    _, damaged, sound = (ann.keep(it, "result.json", it.start().finish([0, 1])) for it in races)
    (damaged / "result.json").write_text('{"statem')
    failure = 503, {"error": "unavailable", "message": "try again"}
    await ann.start(await on_the_path(copy, lambda path: races[0].id in path and failure)).gets_receipt(sound)
    await ann.says("result.json can't be read")
    await ann.says("is kept until")


@case
async def players_full_disk(rig):
    """A player whose disk takes nothing more still hands in what is on it."""
    copy = await rig.copy("--seats", 2)
    race = await copy.race(keys(2))
    Player(rig, copy, "ann", race.keys[0]).keep(race, "result.json", race.start().finish([0, 1]))
    words = f"join --league {copy.url} --league-key {copy.key} --headless --no-relay --data ann"
    joined = asyncio.create_task(rig.program("bash", "-c", f"trap '' XFSZ; ulimit -f 0; exec {rig.binary} {words}"))
    await until(lambda: joined.done() or is_in(copy, race.id, "finished"), "it is not handed in")
    assert not joined.done(), joined.result()


@case
async def players_stuck_disk(rig):
    """A player whose old papers can't be read in any time is still called to a race."""
    copy = await rig.copy("--seats", 2)
    race = await copy.race(keys(2))
    ann, result = Player(rig, copy, "ann", Key()), race.start().finish([0, 1])
    for number in range(30):
        race.id = f"{number:02}"
        ann.keep(race, "result.json", result)
    source = HERE / "stuck.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.work / "stuck.so", source, "-ldl"], check=True)
    ann.start(env={"LD_PRELOAD": str(rig.work / "stuck.so")})
    Player(rig, copy, "bob", Key()).start()
    await ann.says("You have seat")


@case
async def unsaved_result(rig):
    """A result that no player's disk takes is handed in all the same."""
    copy = await rig.copy("--seats", 2, "--seconds", 3)

    async def race_on_a_full_disk(name):
        Player(rig, copy, name, Key())
        words = f"join --league {copy.url} --league-key {copy.key} --headless --no-relay --data {name}"
        return str(await rig.program("bash", "-c", f"trap '' XFSZ; ulimit -f 0; exec {rig.binary} {words}"))

    for said in await asyncio.gather(*map(race_on_a_full_disk, ["ann", "bob"])):
        assert "the result is not saved" in said and "The league has counted the result" in said, said


@case
async def first_join(rig):
    """A first `join` waits out an outage, and trusts the league's own certificate but no other. Bad input ends it."""
    copy = await rig.copy()
    for name in ("own", "other"):
        files = f"-keyout {name}.key -out {name}.pem -subj /CN=league -addext subjectAltName=IP:127.0.0.1"
        assert not (await rig.program(*f"openssl req -x509 -newkey ed25519 -nodes {files}".split()))[0]
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(rig.work / "own.pem", rig.work / "own.key")
    outage, refusal = [(502, "down")] * 2, (403, {"error": "not_admitted", "message": "it got through"})
    url = await on_the_path(copy, lambda path: outage.pop() if outage else path == "/v1/queue" and refusal, tls)

    def join(url, certificate):
        return f"{rig.binary} join --league {url} --league-cert {certificate} --headless --no-relay --data ann"

    for words, due in {
        join(url, "own.pem"): "it got through",
        join(url, "own.key"): "has no certificate",
        join(url.removeprefix("https://"), "own.pem"): "URL",
    }.items():
        status, said = await rig.program("timeout", "60", *words.split())
        assert status == 2 and due in said, said
    process = await asyncio.create_subprocess_exec(*join(url, "other.pem").split(), cwd=rig.work, stdout=-1, stderr=-2)
    try:
        await asyncio.wait_for(process.stdout.readuntil(b"invalid peer certificate"), 90)
    finally:
        process.kill()
        await process.wait()


@case
async def refused_player(rig):
    """A player whom the league will not queue still hands in all that it has saved."""
    copy = await rig.copy("--seats", 2, "--rate", 100000)
    ann = Player(rig, copy, "ann", Key())
    races = []
    for _ in range(3):
        races.append(await copy.race([ann.key, Key()]))
        ann.keep(races[-1], "result.json", result := races[-1].start().finish([0, 1]))
        # Or the key would not be called again.
        await insist(copy, races[-1], result)
    refusal = 403, {"error": "not_admitted", "message": "your token has expired"}
    ann.start(await on_the_path(copy, lambda path: path == "/v1/queue" and refusal))
    await ann.says("your token has expired")
    assert len(list(ann.data.glob("*/*/result.receipt.json"))) == 3, "it ends before it has handed in"


@case
async def late_paper(rig):
    """A paper that the disk takes only after its race is over is handed in while the player queues again."""
    copy = await rig.copy("--seats", 2)
    ann, rival = Player(rig, copy, "ann", Key()).start(races=2), Key()
    version = re.search(r'^version = "(.*)"', (ROOT / "Cargo.toml").read_text(), re.M)[1]
    race = Race((await copy.queue(rival, build=f"karts {version}"))["roster"], [ann.key, rival])
    folder = ann.data / f"league-{copy.key[:8]}" / race.id
    await until((folder / "over").exists, "its race is never called off")
    # Long enough for the player to have looked for papers, and found none.
    await asyncio.sleep(2)
    (folder / "late").write_text(compact(race.start().finish([0, 1])))
    (folder / "late").rename(folder / "result.json")
    await ann.gets_receipt(folder)


@case
async def late_proof(rig):
    """`join` hands in a proof that lies beside a result, and again after a restore that loses the proof alone."""
    copy, ann = await rig.copy("--rate", 100000), Key()
    race = await copy.race([ann, *keys(7)])
    player, cheater = Player(rig, copy, "ann", ann), (race.seat(ann) + 1) % 8
    folder = player.keep(race, "result.json", race.start().finish(ORDER))
    await player.start().gets_receipt(folder)
    ratings = [(await copy.standing(it))["rating"] for it in race.keys]
    await as_documented(rig, "Back up SQLite", {})
    (folder / "proof.json").write_text(compact(race.start().late_proof(cheater)))
    await player.start().says("has your proof")
    for is_restored in (False, True):
        if is_restored:
            copy.kill()
            await as_documented(rig, "Restore SQLite", {})
            await copy.start()

        async def is_fined():
            return (await copy.standing(race.keys[cheater]))["fine"] > 0

        await until(is_fined, "the cheater is not fined")
        assert [(await copy.standing(it))["rating"] for it in race.keys] == ratings
        assert await is_in(copy, race.id, "finished")
    await player.says("has lost race")


@case
async def power_cut_at_a_start(rig):
    """The database's machine loses power before its first word to a copy, or in the migrations. The copy ends."""
    pg = Postgres(rig)
    key, lines = await rig.found(pg.url()), [await Line(pg.port).open() for _ in range(2)]
    copies = [Copy(rig, rig.work / "none", "--key", key, "--database", pg.url(it.port)) for it in lines]
    lines[0].is_swallowing = True
    with closing(psycopg2.connect(pg.url())) as holder:
        holder.cursor().execute("LOCK TABLE _sqlx_migrations")
        for copy in copies:
            copy.spawn()
        await until(lambda: pg.select("SELECT pid FROM pg_locks WHERE NOT granted"), "it does not wait")
        lines[1].forget()
    await until(lambda: all(it.process.poll() for it in copies), "a copy neither serves nor ends")


async def copy_on_old_tables(rig: Rig, pg: Postgres, version: int) -> Copy:
    """It is not running."""
    copy: Copy = await rig.copy("--database", pg.url())
    copy.kill()
    [(key,)] = pg.select("SELECT owner FROM league")
    [(tables,)] = pg.select("SELECT string_agg(relname, ',') FROM pg_stat_user_tables WHERE relname !~ 'sqlx'")
    pg.select(f"DROP TABLE {tables}; DROP FUNCTION hex, unhex; DELETE FROM _sqlx_migrations WHERE version > {version}")
    for migration in sorted((ROOT / "crates/league/migrations").iterdir())[:version]:
        pg.select(migration.read_text())
    pg.select(f"INSERT INTO league VALUES (1, '{key}')")
    return copy


@case
async def long_upgrade(rig: Rig) -> None:
    """While the tables are rewritten nobody can hand in, so an older copy can't note that the league is up."""
    pg = Postgres(rig)
    copy = await copy_on_old_tables(rig, pg, 8)
    with closing(psycopg2.connect(pg.url())) as filing:
        filing.cursor().execute("SELECT * FROM races FOR UPDATE")
        copy.spawn()
        await until(lambda: pg.select("SELECT pid FROM pg_locks WHERE NOT granted"), "it does not wait")
        filing.cursor().execute("SELECT * FROM players, papers, placings, handouts FOR UPDATE NOWAIT")
        with suppress(psycopg2.errors.LockNotAvailable):
            pg.select("SET lock_timeout = 100; UPDATE league SET up_at = 1")
        assert pg.select("SELECT up_at FROM league") == [(0,)]
    await until(lambda: is_healthy(copy), "it does not start")


@case
async def upgrade_beside_a_filing(rig):
    """A copy that brings the tables up to date does not deadlock with an older one, which locks races and then players."""
    pg = Postgres(rig)
    copy = await copy_on_old_tables(rig, pg, 1)
    with closing(psycopg2.connect(pg.url())) as filing:
        filing.cursor().execute("SELECT * FROM races FOR UPDATE")
        copy.spawn()
        await until(lambda: pg.select("SELECT pid FROM pg_locks WHERE NOT granted"), "it does not wait")
        filing.cursor().execute("SELECT * FROM players FOR UPDATE NOWAIT")
    await until(lambda: is_healthy(copy), "it does not start")


@case
async def upgraded_player(rig):
    """A player who crashed in a race of protocol 3, and then upgraded, hands in all that it saved, and can queue."""
    shutil.copytree(ROOT / "fixtures/protocol-3/league", rig.work / "league", copy_function=shutil.copyfile)
    copy = await rig.copy()
    player = Player(rig, copy, "league/player")
    *old, last = sorted(player.data.glob("league-*/*"))
    crashed = last.with_name(last.name + "0")
    crashed.mkdir()
    shutil.copyfile(last / "call.json", crashed / "call.json")
    await player.start().says("Waiting for rivals")
    await player.says("can't rejoin your last race")
    kinds = ["result", "result", "abandonment", "result"]
    states = [(await player.gets_receipt(*it))["state"] for it in zip([*old, last], kinds, strict=True)]
    assert states == ["finished", "finished", "abandoned", "finished"] and player.process.poll() is None


# Holding up the rest


@case
async def silent_database(rig):
    """The database's machine hangs for 30 s, and is switched off and on. A copy serves again."""
    pg = Postgres(rig)
    line = await Line(pg.port).open()
    copy = await rig.copy("--rate", 100000, "--database", pg.url(line.port))
    races = await asyncio.gather(*(copy.race(keys(8)) for _ in range(40)))
    papers = [it.start().finish(ORDER) for it in races]

    async def player(n):
        while True:
            await copy.signed(Key(), "POST", "/v1/queue", entry(build=str(n)))
            await copy.hand_in(races[n], papers[n])
            await copy.get("/health")
            await asyncio.sleep(0.2)

    load = [asyncio.create_task(player(n)) for n in range(30)]
    await asyncio.gather(asyncio.sleep(6), *(copy.get("/") for _ in range(40)))
    # Its kernel still acknowledges what is sent, so nothing is left for the copy's to send again.
    line.is_swallowing = True
    await asyncio.sleep(30)
    assert (await copy.get("/health"))[0] == 503
    line.forget()
    [it.cancel() for it in load]
    until, seen = time.time() + 40, None
    while seen != ("finished", 200):
        assert time.time() < until, f"a result and /health are answered {seen}"
        receipt = await copy.hand_in(races[-1], papers[-1])
        seen = receipt.get("state") or receipt["status"], (await copy.get("/health"))[0]


async def by_leases(copies: list[Copy]) -> list[Copy]:
    """The one that has the most players first."""
    metrics = {it: (await it.get("/metrics"))[1] for it in copies}
    return sorted(copies, key=lambda it: -int(re.findall(r"^league_leases (\d+)", metrics[it], re.M)[0]))


@case
async def paused_matcher(rig):
    """The copy at which a pool waits is paused. The other goes on making races, of that pool's players too."""
    pg, players = Postgres(rig), keys(8)
    # On its Unix socket the server has no limit on a write that is not read.
    copies = [await rig.copy("--rate", 100000, "--database", f"{pg.url()}?host={pg.data}") for _ in range(2)]
    await asyncio.gather(*(copies[0].queue(key, patience=1) for key in players[1:]))
    paused, other = await by_leases(copies)
    paused.process.send_signal(signal.SIGSTOP)
    began = time.time()
    calls = await asyncio.gather(*(other.queue(key, patience=60) for key in players))
    print(f"after {time.time() - began:.0f} s, {sum(map(bool, calls))} of 8 are called")
    assert all(calls) and await is_healthy(other)


@case
async def paused_caller(rig: Rig) -> None:
    """A copy is paused as it makes a race. Another makes races meanwhile, and soon has that copy's players too."""
    pg, stuck = Postgres(rig), keys(8)
    copies = [await rig.copy("--rate", 100000, "--database", pg.url()) for _ in range(2)]
    with closing(psycopg2.connect(pg.url())) as holder:
        holder.cursor().execute("LOCK TABLE races IN SHARE MODE")
        asking = asyncio.create_task(copies[0].race(stuck))
        await until(lambda: pg.select("SELECT pid FROM pg_locks WHERE NOT granted"), "it makes no race")
        paused, other = await by_leases(copies)
        paused.process.send_signal(signal.SIGSTOP)
        asking.cancel()
        # Its threads may run on for a moment, and make the race.
        os.waitpid(paused.process.pid, os.WUNTRACED)
    await asyncio.wait_for(asyncio.gather(other.race(keys(8)), other.race(stuck)), 60)


@case
async def held_rows(rig: Rig) -> None:
    """Some players' rows and their race's are held, as by a copy that hangs. Nobody else is refused meanwhile."""
    pg, stuck = Postgres(rig), keys(8)
    copy = await rig.copy("--rate", 100000, "--database", pg.url())

    async def finish(race: Race) -> bool:
        return bool((await copy.hand_in(race, race.start().finish(ORDER))).get("state") == "finished")

    async def pester(ask: Callable[[], Awaitable[object]]) -> None:
        while True:
            await asyncio.gather(ask(), asyncio.sleep(0.2))

    assert await finish(await copy.race(stuck))
    waiting = [await copy.race(stuck), await copy.race(keys(8))]
    # The copy has their leases. One of them has waited longest at each call, and so would be in its race.
    oldest = keys(5)
    await asyncio.gather(*(copy.signed(it, "POST", "/v1/queue", entry(build=it.hex)) for it in oldest))
    # No time-out frees these. So a batch that waited for one would fail as a whole, however fast this machine is.
    with closing(psycopg2.connect(pg.url())) as holder:
        holder.cursor().execute("UPDATE tickets SET expires = expires; UPDATE players SET wins = wins")
        holder.cursor().execute(f"UPDATE races SET due = due WHERE id = '{waiting[1].id}'")
        asks = [partial(finish, it) for it in waiting]
        asks += [partial(copy.signed, key, "POST", "/v1/queue", entry(build="stuck")) for key in stuck[:4]]
        asks += [partial(copy.signed, key, "DELETE", "/v1/queue") for key in stuck[4:]]
        blocked = f"SELECT query FROM pg_stat_activity WHERE {holder.info.backend_pid} = ANY (pg_blocking_pids(pid))"
        pestering = [asyncio.create_task(pester(it)) for it in asks]
        for key in oldest:
            ask = partial(copy.signed, key, "POST", "/v1/queue", entry(build="held"))
            await ask()
            pestering.append(asyncio.create_task(pester(ask)))
            assert not pg.select(blocked), "a batch waits"
            assert await finish(await asyncio.wait_for(copy.race(keys(8), build="held"), 60))
        for it in pestering:
            it.cancel()
    assert await finish(waiting[0]) and await finish(waiting[1])
    assert pg.select("SELECT sum(races), max(races) FROM players") == [(8 * 8, 2)]


@case
async def load_through_outages(rig: Rig) -> None:
    """Three copies with an --outage are under load. The database hangs and crashes, and copies die and are paused, also meanwhile."""
    pg = Postgres(rig)
    flags = ("--rate", 100000, "--seconds", 5, "--outage", 30, "--key", await rig.found(pg.url()), "--database", pg.url())
    copies = [await rig.copy(*flags, data=f"copy-{at}") for at in range(3)]
    await until(lambda: len(pg.select(f"SELECT id FROM copies WHERE heir <> '{'0' * 16}'")) == 3, "a copy has no heir")
    words = ("--rate=10", "--race=3", "--seconds=32", "--busy=8", "--online=400", *(it.url for it in copies))
    load = asyncio.create_task(rig.program(rig.binary, "league", "load", *words, env={"TOKIO_WORKER_THREADS": "2"}))
    await until(lambda: len(pg.select("SELECT race FROM placings")) >= 20, "no race is counted")
    caller = (await by_leases(copies))[0]
    pg.signal(signal.SIGSTOP)
    await asyncio.sleep(5)
    await until(lambda: any((caller.data / "calls").iterdir()), "it calls nobody without the database")
    caller.kill()
    await asyncio.sleep(1)
    pg.signal(signal.SIGCONT)
    await asyncio.sleep(4)
    await caller.start()
    await asyncio.sleep(3)
    paused = (await by_leases(copies))[0]
    paused.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(4)
    paused.process.send_signal(signal.SIGCONT)
    await asyncio.sleep(3)
    await asyncio.to_thread(pg.run, "pg_ctl", "-m", "immediate", "stop")
    await asyncio.sleep(2)
    await asyncio.to_thread(pg.start)
    status, said = await load
    assert status == 0, said


@case
async def paused_start(rig):
    """A copy that is paused as it starts keeps no other from starting."""
    pg = Postgres(rig)
    paused = await rig.copy("--database", pg.url())
    paused.kill()
    await until(lambda: not pg.select("SELECT pid FROM pg_locks WHERE locktype = 'advisory'"), "it holds a lock")
    # This is sqlx's lock on the migrations. The copy waits for it, and is given it once it has been paused.
    with closing(psycopg2.connect(pg.url())) as holder:
        holder.cursor().execute("SELECT pg_advisory_lock(%s)", [0x3D32AD9E * zlib.crc32(b"postgres")])
        paused.spawn()
        waiting = "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
        await until(lambda: pg.select(waiting), "it does not wait")
        paused.process.send_signal(signal.SIGSTOP)
    other = Copy(rig, paused.data, "--database", pg.url())
    other.spawn()
    await until(lambda: is_healthy(other), "the other copy never serves")


@case
async def switched_postgres(rig):
    """The database's address leads for a while to a server that only reads, as in a planned switch. A copy soon serves again."""
    old, new = Postgres(rig), Postgres(rig)
    line = await Line(old.port).open()
    copy = await rig.copy("--rate", 100000, "--database", old.url(line.port))
    await finished(copy, 4)
    for is_restarted in (True, False):
        old.run("pg_ctl", "-m", "fast", "stop"), new.run("pg_ctl", "-m", "immediate", "stop")
        shutil.rmtree(new.data / "pg")
        subprocess.run(["cp", "-a", old.data / "pg", new.data / "pg"], check=True)
        if is_restarted:
            (old.data / "pg/standby.signal").touch()
        await asyncio.gather(*(asyncio.to_thread(it.start) for it in (old, new)))
        if not is_restarted:
            await until(lambda: is_healthy(copy), "it does not find the old primary")
            old.select("ALTER SYSTEM SET default_transaction_read_only = on"), old.select("SELECT pg_reload_conf()")
        await asyncio.sleep(3)
        assert not await is_healthy(copy)
        line.to, old, new = new.port, new, old

        async def is_always_healthy():
            return all([await is_healthy(copy) for _ in range(40)])

        await until(is_always_healthy, "it keeps connections that only read", 30)
        # The new server lacks the old one's last notes. A request that is on its way as the copy finds that out is stale.
        # Two of its chores can find that.
        await finished(copy, 4, stales=2)


async def promotion(rig: Rig, fault: str) -> None:
    old, new = Postgres(rig), Postgres(rig)
    new.run("pg_ctl", "-m", "immediate", "stop")
    shutil.rmtree(new.data / "pg")
    assert not new.run("pg_basebackup", "-d", old.url(), "-D", f"{new.data}/pg", "-R", "-c", "fast", "--no-sync")
    new.start()
    old.select("ALTER SYSTEM SET synchronous_standby_names = '*'")
    old.select("SELECT pg_reload_conf()")
    await until(lambda: old.select("SELECT sync_state FROM pg_stat_replication") == [("sync",)], "no standby")
    both = f"postgres://postgres@127.0.0.1:{new.port},127.0.0.1:{old.port}/postgres"
    copy = await rig.copy("--rate", 100000, "--database", both)
    races = await asyncio.gather(*(copy.race(keys(8)) for _ in range(12)))
    # A request that is on its way as the copy meets the new server is stale, once.
    receipts = [asyncio.create_task(insist(copy, it, it.start().finish(ORDER), stales=1)) for it in races]
    await asyncio.wait(receipts, return_when=asyncio.FIRST_COMPLETED)
    is_noted = f"SELECT id FROM league WHERE down_until >= {int(time.time() * 1000)}"
    if fault == "silent":
        old.signal(signal.SIGSTOP)
    else:
        await asyncio.to_thread(old.run, "pg_ctl", "-m", fault, "stop")
    try:
        assert not await asyncio.to_thread(new.run, "pg_ctl", "promote")
        began = time.time()
        await asyncio.wait_for(asyncio.gather(finished(copy, 1, stales=1), *receipts), 90)
        print(f"a whole race {time.time() - began:.1f} s after the promotion")
        await until(lambda: new.select(is_noted), "it counts as no outage")
    finally:
        if fault == "silent":
            old.signal(signal.SIGCONT)
    # The old primary comes back, and would confirm whatever it is sent.
    if fault != "silent":
        await asyncio.to_thread(old.start)
    old.select("ALTER SYSTEM RESET synchronous_standby_names")
    old.select("SELECT pg_reload_conf()")
    await asyncio.sleep(2)
    for it in (copy, await rig.copy("--rate", 100000, "--database", both)):
        await finished(it, 1)
    assert new.select("SELECT count(*) FROM races WHERE state = 'finished'") == [(15,)], "a confirmed result is lost"
    assert new.select("SELECT sum(races), max(races) FROM players") == [(15 * 8, 1)], "one counts twice"


@case
async def promotion_as_planned(rig: Rig) -> None:
    """A copy finds the new primary among its hosts, loses no receipt, and never goes back to the old one."""
    await promotion(rig, "fast")


@case
async def promotion_after_a_crash(rig: Rig) -> None:
    """The same if the old primary crashes."""
    await promotion(rig, "immediate")


@case
async def promotion_after_silence(rig: Rig) -> None:
    """The same if it hangs."""
    await promotion(rig, "silent")


@case
async def crowd_in_an_outage(rig: Rig) -> None:
    """While its database is down, a copy turns a crowd away before it checks their signatures. Then it serves again."""
    pg = Postgres(rig)
    copy = await rig.copy("--rate", 100000, "--database", pg.url())
    pg.run("pg_ctl", "-m", "immediate", "stop")

    async def is_unchecked() -> bool:
        for_another = copy.credentials(Key(), "POST", "/v1/queue", b"")
        return (await copy.send("POST", "/v1/queue", b"{}", for_another))[0] == 503

    assert not await is_unchecked()
    crowd = asyncio.create_task(finished(copy, 30))
    await until(is_unchecked, "it checks every signature", 60)
    await asyncio.to_thread(pg.start)
    await crowd


@case
async def crowd_takes_the_files(rig):
    """More players come than a copy may open files, while PostgreSQL is down. The copy finds it again though they stay."""
    pg = Postgres(rig)
    copy = Copy(rig, rig.work / "league", "--rate", 100000, "--database", pg.url())
    copy.prefix = ["prlimit", "--nofile=300"]
    await copy.start()
    pg.run("pg_ctl", "-m", "immediate", "stop")
    # The balancer keeps this connection.
    assert (await copy.get("/health"))[0] == 503
    crowd = [await asyncio.open_connection("127.0.0.1", copy.port) for _ in range(400)]
    await asyncio.sleep(1)
    starting = asyncio.create_task(asyncio.to_thread(pg.start))
    # Or it would drop its idle connection during a slow start, and its next would wait behind the crowd.
    while not starting.done():
        await asyncio.gather(copy.get("/health"), asyncio.sleep(1))
    await starting
    # The league lets a silent connection go after 30 s.
    await until(lambda: is_healthy(copy), "it can't connect to its database", 15)
    [writer.close() for _, writer in crowd]
    await finished(copy, 1)


@case
async def slow_pages(rig):
    """Pages that hold every connection of theirs don't have a copy taken out of service."""
    pg = Postgres(rig)
    copy = await rig.copy("--rate", 100000, "--database", pg.url())
    with closing(psycopg2.connect(pg.url())) as holder:
        holder.cursor().execute("LOCK TABLE links, names")
        # The front page's readers share one connection, and each search takes its own.
        pages = asyncio.gather(*(copy.get(it) for it in ("/", "/players?q=ann") * 40))
        await until(lambda: len(pg.select("SELECT pid FROM pg_locks WHERE NOT granted")) >= 4, "no page waits")
        assert await is_healthy(copy)
    await pages


@case
async def check_that_a_page_suggests(rig):
    """Whatever became of a race, the files that its page offers pass the commands that it gives."""
    copy = await rig.copy("--rate", 100000, *QUICK)
    endings = dict(
        finished=lambda it: [
            it.start().finish(ORDER),
            it.start().late_proof(3),
            it.start().record(0, [], None, it.start().proof(4)),
        ],
        void=lambda it: [it.start().end({"void": {"cheater": 3}}).result(it.start().proof(3))],
        abandoned=lambda it: [it.start().record(seat, [], it.start().certificate(120, ORDER)) for seat in (0, 1)],
        conflict=lambda it: [it.start().finish(ORDER), it.start().finish(ORDER[::-1])],
    )
    for state, ending in endings.items():
        race = await copy.race(keys(8))
        papers = ending(race)
        for paper in papers:
            await insist(copy, race, paper)
        await until(lambda: is_in(copy, race.id, state), f"it is not {state}")
        page = (await copy.get(f"/races/{race.id}"))[1]
        for link, name in re.findall(r'href="\.\.([^"]*)" download="([^"]*)"', page):
            async with rig.http.get(copy.url + link) as answer:
                (rig.work / name).write_bytes(await answer.read())
        commands = re.findall(r"skidline (verify .*)", page)
        assert len(commands) == len(papers), page
        for command in commands:
            status, said = await rig.program(rig.binary, *command.split())
            assert status == 0, (state, command, said)


@case
async def odd_input(rig):
    """Forged, replayed, mangled, long and slow requests are refused, and hurt nothing."""
    copy, rng, wrong = await rig.copy("--rate", 100000, *QUICK), random.Random(1), []

    def expect(what, status, *good):
        wrong.extend([] if status in good else [(what, status)])

    async def raw(request, patience=20):
        reader, writer = await asyncio.open_connection("127.0.0.1", copy.port)
        writer.write(request)
        try:
            return int((await asyncio.wait_for(reader.read(12), patience))[9:] or 0)
        except (asyncio.TimeoutError, OSError) as error:
            return type(error).__name__
        finally:
            writer.close()

    slow = asyncio.gather(
        raw(b"GET / HTTP/1.1\r\n", 60), raw(b"POST /v1/queue HTTP/1.1\r\nContent-Length: 9\r\n\r\n{", 60)
    )
    names = [
        "<script>alert(1)</script>",
        "'); DROP TABLE players;--",
        '"\\u0000$1',
        "IN LIST($1)",
        "\u202e\U0001f600",
        "",
        "null",
        "1e5",
    ]
    players = keys(8)
    calls = await asyncio.gather(
        *(copy.queue(key, name=name, address=name, build="'\"") for key, name in zip(players, names))
    )
    race = Race(calls[0]["roster"], players)
    path, result = f"/v1/races/{race.id}", race.start().finish(ORDER)
    for url in (
        "javascript:alert(1)",
        " javascript:alert(1)",
        "data:text/html,x",
        "//x",
        "file:///etc/passwd",
        "https://x/" + "é" * 900,
    ):
        expect(url, (await copy.signed(players[0], "POST", path + "/links", {"kind": "replay", "url": url}))[0], 400)
    await copy.signed(
        players[0], "POST", path + "/links", {"kind": "replay", "url": 'https://x/\0"><script>#\'"<script>'}
    )
    body = compact(result).encode()
    header = copy.credentials(players[0], "POST", path + "/result", body)
    for other in (path + "/abandonment", path.upper().replace("/V1/RACES", "/v1/races") + "/result"):
        expect("another path", (await copy.send("POST", other, body, header))[0], 401)
    posed = {"Authorization": header["Authorization"].replace(players[0].hex, players[1].hex)}
    expect("another key", (await copy.send("POST", path + "/result", body, posed))[0], 401)
    expect("no seat", (await copy.hand_in(race, result, Key())).get("status"), 403)

    def mangle(value):
        if isinstance(value, (dict, list)) and value and rng.random() < 0.9:
            at, value = rng.choice(list(value) if isinstance(value, dict) else range(len(value))), value.copy()
            value[at] = mangle(value[at])
            return value
        odd = [None, -1, 7, 8, 255, 2**31, 2**64, 1e308, "", "\0", "\ud800", [], {}, [[]] * 9, "ff" * 64]
        return rng.choice(odd + ([value * 2, value[::-1], value[1:]] * 3 if isinstance(value, (list, str)) else []))

    notary, statuses = race.start(), Counter()
    papers = [notary.record(0, [1], notary.certificate(120, ORDER), notary.proof(3)), result]
    papers.append(race.start().end({"void": {"cheater": 3}}).result(notary.proof(3)))
    for n in range(6000):
        what = ["/abandonment", "/result", "/result", "queue"][n % 4]
        target, paper = (
            ("/v1/queue", entry(delays={"a": 1}, region="a", token="a")) if n % 4 == 3 else (path + what, papers[n % 4])
        )
        status = (await copy.signed(players[0], "POST", target, mangle(paper), patience=0.1 if n % 4 == 3 else 30))[0]
        statuses[status] += 1
        expect(what, status, 200, 400, 422, *([None, 202, 403] if n % 4 == 3 else [409]))
    # What a quorum of liars can sign.
    for ranking in ([], [0] * 300, [0] * 255 + [1], [7] * 9, ORDER[:3]):
        theirs = await copy.race(keys(8))
        notary = theirs.start()
        notary.end({"void": {"cheater": 3}}, {"frame": -(2**31), "hash": ZERO, "ranking": ranking})
        expect("a void", (await copy.hand_in(theirs, notary.result(notary.proof(3)))).get("status"), None, 422)
    theirs = await copy.race(keys(8))
    decisions = [dict(seat=it, change="remove", frame=1, why="left") for it in ORDER]
    await copy.hand_in(
        theirs, theirs.start().rule({"record": {"frame": 1, "decisions": decisions, "finishers": []}}).record(0, [])
    )
    expect("nobody is left", bool(await copy.until(theirs, "abandoned")), True)

    for target in ("/../league.key", "/races/..%2f..%2fleague.key", "/v1/races/%00", "/players/%ff", "/?limit=-1", "/?after=<script>",
                   "/v1/leaderboard?after=1_NaN_" + ZERO, "/v1/races/'or'1", "/" + "a" * 100_000):  # fmt: skip
        expect(
            target[:40],
            await raw(f"GET {target} HTTP/1.1\r\n\r\n".encode()),
            400,
            404,
            414,
            431,
            "ConnectionResetError",
        )
    expect("cursor", (await copy.get(f"/?after=4294967295_1e308_{ZERO}&limit=4294967295"))[0], 200)
    expect("long", await raw(f"POST {path}/result HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n".encode()), 413)
    expect(
        "chunks",
        await raw(b"POST /v1/queue HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n4000\r\n" + b"a" * 0x4000 + b"\r\n"),
        413,
    )
    expect("deep", (await copy.signed(players[0], "POST", path + "/result", b'{"x":' + b"[" * 400_000))[0], 400)
    header = copy.credentials(players[0], "POST", path + "/result", body)
    twice = await asyncio.gather(*(copy.send("POST", path + "/result", body, header) for _ in range(20)))
    expect("replays", sorted(it[0] for it in twice), [200] + [409] * 19)
    pages = [await copy.get(it) for it in ("/", f"/races/{race.id}", *(f"/players/{key.hex}" for key in players))]
    expect("pages", any(status != 200 or "<script" in text for status, text in pages), False)
    expect("names", sorted((await copy.get(path))[1]["names"]), sorted(names))
    expect("slow", await slow, [0, 408], [408, 408])
    secret = (copy.data / "league.key").read_text().strip()
    expect("log", any(it in copy.log.read_text() for it in (secret, "panic", "failed")), False)
    print(dict(statuses), {it.name: oct(it.stat().st_mode)[-3:] for it in copy.data.iterdir()}, *wrong[:20], sep="\n")
    assert not wrong and await finished(copy, 1)


async def alone(binary, name):
    async with Rig(binary) as rig:
        try:
            await CASES[name](rig)
        except BaseException:
            print(*(f"---- {it.name}\n{it.read_text()[-2000:]}" for it in rig.work.glob("**/*.log")), sep="\n")
            raise


async def together(binary, names):
    """Each in a process of its own, since some of what a case does blocks."""

    async def run(name):
        began = time.time()
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-B", sys.argv[0], binary, name, stdout=-1, stderr=-2
        )
        said = (await process.communicate())[0].decode()
        print(
            f"{'FAILED' if process.returncode else 'ok'}: {name}, in {time.time() - began:.0f} s\n{said}",
            end="",
            flush=True,
        )
        return process.returncode

    return any(await asyncio.gather(*map(run, names)))


if __name__ == "__main__":
    _, binary, *names = sys.argv
    sys.exit(asyncio.run(alone(binary, *names) if len(names) == 1 else together(binary, names or CASES)))
