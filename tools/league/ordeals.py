"""ordeals.py SKIDLINE [CASE ...]: real players through faults and a restore, and upgrades that are cut short. They take minutes."""

# mypy: allow-untyped-calls

import asyncio
import json
import random
import shutil
import sqlite3
import sys
import time
from collections import Counter
from contextlib import closing
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any

import psycopg2
from psycopg2.extras import execute_values

from cases import CASES, ROOT, Player, alone, as_documented, copy_on_old_tables, together, until
from rig import Copy, Postgres, Rig, identity

CLONES = 10000


async def members(rig: Rig, kind: str) -> None:
    """Six `join`s race in a mode across a season's turn, beside a load, while all parts fail. Then the database goes back."""
    pg, rng = Postgres(rig) if kind == "PostgreSQL" else None, random.Random(1)
    env = {"SKIDLINE_DATABASE": pg.url()} if pg else {}
    turn = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 50))
    flags = ["--rate=100000", "--patience=1", "--mode=trio:seats=3,seconds=3", f"--season=next={turn}"]
    copy = await rig.copy(*flags, *(["--key", await rig.found(pg.url())] if pg else []), env=env)
    url = f"{copy.url} --mode trio"
    bots = [Player(rig, copy, f"bot-{it}").start(url, races=1000) for it in range(6)]
    load = asyncio.create_task(
        rig.program(rig.binary, "league", "load", "--rate=10", "--race=1", "--seconds=90", copy.url)
    )

    def results() -> list[Path]:
        return [*rig.work.glob("bot-*/league-*/*/result.json")]

    def unconfirmed() -> list[Path]:
        return [it for it in results() if not it.with_suffix(".receipt.json").exists()]

    await until(results, "no race ends")
    await as_documented(rig, f"Back up {kind}", env)
    faults, end = Counter[str](), time.time() + 90
    while time.time() < end:
        await asyncio.sleep(rng.uniform(3, 7))
        faults[fault := rng.choice(["kill", "pause", "player", *(["crash", "freeze"] if pg else [])])] += 1
        if fault == "kill":
            copy.kill()
            await copy.start()
        elif fault == "player":
            while not (waiting := unconfirmed()) and time.time() < end:
                await asyncio.sleep(0.02)
            for bot in (it for it in bots if any(it.data in path.parents for path in waiting)):
                bot.start(url, races=1000)
        elif fault == "crash" and pg:
            pg.signal(SIGKILL)
            await asyncio.to_thread(pg.start)
        else:
            send = pg.signal if fault == "freeze" and pg else copy.process.send_signal
            send(SIGSTOP)
            await asyncio.sleep(rng.choice([1, 4, 7]))
            send(SIGCONT)
    await load

    async def audit() -> None:
        """Each comes back to a mode in which too few wait for a race."""
        for bot in bots:
            bot.start(f"{copy.url} --mode idle")
        papers = {it.parent: identity(json.loads(it.read_text())) for it in results()}
        due = Counter[tuple[str, str]]()
        for folder, paper in papers.items():

            async def is_kept(race: str = folder.name, paper: str = paper) -> bool:
                status, kept = await copy.get(f"/v1/races/{race}/result")
                return bool(status == 200 and identity(kept) == paper)

            await until(is_kept, f"{folder} is not counted")
            await bots[0].gets_receipt(folder)
        for folder in {it.name: it for it in papers}.values():
            call = copy.opened("call", json.loads((folder / "call.json").read_text()))
            page = (await copy.get(f"/v1/races/{folder.name}"))[1]
            due.update((call["season"], it["key"]) for it in page["placings"] if it["place"])
        assert {season for season, _ in due} == {"1", "next"}
        for (season, key), races in due.items():
            page = (await copy.get(f"/v1/players/{key}?mode=trio&season={season}"))[1]
            rated = [it["race"] for it in page["placings"] if it["place"]]
            assert page["standing"]["races"] == len(rated) and len({it.name for it in papers} & {*rated}) == races, page
        print(f"{len(papers)} results of {len({it.name for it in papers})} races count once, each in its season")

    copy.kill()
    copy.flags.append("--mode=idle:seats=8,fewest=8")
    await copy.start()
    await audit()
    copy.kill()
    if pg:
        pg.select("CREATE DATABASE restored")
        env["SKIDLINE_DATABASE"] = pg.url(name="restored")
    await as_documented(rig, f"Restore {kind}", env)
    await copy.start()
    await audit()
    assert "the database is older" in copy.log.read_text()
    print(f"faults {dict(faults)}")


def grow(database: sqlite3.Connection) -> None:
    """Each race gets many twins, which differ in the end of their names."""
    for table in ("races", "papers", "placings"):
        rows = database.execute(f"SELECT * FROM {table}").fetchall()
        twins = [(f"{race[:11]}{n:016x}", *rest) for race, *rest in rows for n in range(CLONES)]
        database.executemany(f"INSERT INTO {table} VALUES ({','.join('?' * len(rows[0]))})", twins)
    database.commit()


async def cut_upgrade(rig: Rig, kind: str, fixture: str) -> None:
    """The copy that rewrites an old release's tables is killed, or PostgreSQL is, ever later until it gets through."""
    shutil.copytree(ROOT / "fixtures" / fixture / "league", rig.work / "league")
    with closing(sqlite3.connect(rig.work / "league/league.sqlite")) as old:
        grow(old)
        names = [it for (it,) in old.execute("SELECT name FROM sqlite_master WHERE type = 'table'")]
        tables = {it: old.execute(f"SELECT * FROM {it}").fetchall() for it in names}
    version, pg = len(tables.pop("_sqlx_migrations")), Postgres(rig) if kind == "PostgreSQL" else None
    if pg:
        await rig.program(rig.binary, "league", "init", "--key=league/league.key", "--database", pg.url())
    copy = await copy_on_old_tables(rig, pg, version) if pg else Copy(rig, rig.work / "league")
    copy.flags.append("--rate=100000")
    if pg:
        pg.select("DELETE FROM league")
        with closing(psycopg2.connect(pg.url())) as connection, connection:
            for table, rows in tables.items():
                execute_values(connection.cursor(), f"INSERT INTO {table} VALUES %s", rows)
    kills = 0
    while True:
        copy.spawn()
        await asyncio.sleep(seconds := 0.05 * 1.3**kills)
        # It takes connections before it has its tables.
        if (await copy.get("/v1/league", patience=0.05))[0] == 200:
            break
        assert copy.process and copy.process.poll() is None and seconds < 120, "it can't upgrade"
        kills += 1
        if pg and kills % 2:
            pg.signal(SIGKILL)
            await asyncio.to_thread(pg.start)
        copy.kill()
    assert kills > 3, "it was never cut short"

    async def read(path: str) -> Any:
        status, page = await copy.get(f"/v1/{path}")
        assert status == 200, (path, page)
        return page

    for key, name, rating, uncertainty, fine, _, _, races, wins, barred_until, *_ in tables["players"]:
        page = await read(f"players/{key}")
        now = [
            page["standing"][it] for it in ("name", "races", "wins", "barred_until", "rating", "uncertainty", "fine")
        ]
        assert now == [name, races, wins, barred_until, rating, uncertainty, fine], page
        latest = sorted((it[0] for it in tables["placings"] if it[1] == key), reverse=True)[:50]
        assert [it["race"] for it in page["placings"]] == latest
    for race, slot, file, _ in tables["papers"][::23]:
        assert await read(f"races/{race}/papers/{slot}") == json.loads(file)
    for race, key, place, _, note, _, change, *_ in tables["placings"][::97]:
        [its] = [it for it in (await read(f"races/{race}"))["placings"] if it["key"] == key]
        assert (its["place"], its["note"]) == (place, note) and abs(its["change"] - change) < 1e-12
    with closing(sqlite3.connect(rig.work / "league/league.sqlite")) as new:
        for table in ("players", "races", "papers", "placings"):
            sql = f"SELECT count(*) FROM {table}"
            due = len({it[0] for it in tables[table]}) if table == "placings" else len(tables[table])
            assert (pg.select(sql) if pg else new.execute(sql).fetchall()) == [(due,)], table
    print(f"{len(tables['races'])} races are whole after {kills} kills, and a last start of {seconds:.1f} s")


ORDEALS = {}
for database in ("SQLite", "PostgreSQL"):
    ORDEALS[f"members_{database}"] = partial(members, kind=database)
    for release in ("protocol-3", "saved-by-96d1da74", "saved-by-5b4cea25", "saved-by-054b4d11/sqlite"):
        ORDEALS[f"{release.partition('/')[0]}_{database}"] = partial(cut_upgrade, kind=database, fixture=release)

if __name__ == "__main__":
    CASES.update(ORDEALS)
    _, binary, *chosen = sys.argv
    sys.exit(asyncio.run(alone(binary, *chosen) if len(chosen) == 1 else together(binary, chosen or ORDEALS)))
