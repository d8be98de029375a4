"""races.py SKIDLINE [CASE ...]: whole races of real bots in trouble, the service's tests on PostgreSQL, and kills under load."""

# mypy: allow-untyped-calls, allow-untyped-decorators

import asyncio
import os
import sys
import tomllib
from signal import SIGCONT, SIGSTOP
from typing import Any

from nacl.signing import SigningKey

from cases import CASES, ROOT, Player, alone, case, together, until
from rig import Copy, Key, Postgres, Rig

BUILD = f"karts {tomllib.loads((ROOT / 'Cargo.toml').read_text())['workspace']['package']['version']}"


async def passes(rig: Rig, *words: object, env: dict[str, str] | None = None) -> None:
    status, said = await rig.program(*words, env=env)
    print(said, end="")
    assert status == 0, words


@case
async def bots_on_sqlite(rig: Rig) -> None:
    """Eight race twice, and each race counts once."""
    await passes(rig, rig.binary, "league", "bots", "--races=2", "--seconds=5")


@case
async def bots_on_postgres(rig: Rig) -> None:
    """The same."""
    await passes(rig, rig.binary, "league", "bots", "--races=2", "--seconds=5", "--database", Postgres(rig).url())


@case
async def bots_twice_in_one_folder(rig: Rig) -> None:
    """The first league is moved aside."""
    for _ in range(2):
        await passes(rig, rig.binary, "league", "bots", "--races=1", "--seconds=5", "--bots=2", "--out=demo")


async def one_race(rig: Rig, seats: int, bots: int, seconds: int, *flags: str) -> tuple[Copy, list[Player]]:
    copy = await rig.copy("--seats", seats, "--fewest", seats, "--seconds", seconds, "--hearing", 3, *flags)
    return copy, [Player(rig, copy, f"bot-{it}").start() for it in range(bots)]


async def all_say(bots: list[Player], words: str) -> None:
    for bot in bots:
        await bot.says(words)


async def ends_justly(copy: Copy, rated: list[Player], alive: list[Player], state: str, no_show: str = "") -> None:
    async def board() -> Any:
        return (await copy.get("/v1/leaderboard"))[1]["players"]

    def statuses() -> set[int | None]:
        return {it.process and it.process.poll() for it in alive}

    await until(lambda: None not in statuses(), "a bot does not end", 140)
    assert statuses() == {0}, "a bot has failed"
    if state == "abandoned":
        await until(board, "nobody is rated")
    secrets = (SigningKey(bytes.fromhex((it.data / "player.key").read_text())) for it in rated)
    shown = await board()
    assert sorted((it["key"], it["races"]) for it in shown) == sorted((bytes(it.verify_key).hex(), 1) for it in secrets)
    winner = (await copy.get(f"/v1/players/{shown[0]['key']}"))[1]
    race = (await copy.get(f"/v1/races/{winner['placings'][0]['race']}"))[1]
    assert race["state"] == state, race
    for it in race["placings"]:
        assert it["fine"] == 0 and (it["note"] == "no_show" and it["place"] is None) == (it["key"] == no_show), it


@case
async def outage(rig: Rig) -> None:
    """The service is killed before the start, and is down until all the bots have their result."""
    async with asyncio.timeout(130):
        copy, bots = await one_race(rig, 4, 4, 5)
        await all_say(bots, "You have seat")
        copy.kill()
        await all_say(bots, "is kept until")
        await copy.start()
        await ends_justly(copy, bots, bots, "finished")


@case
async def no_show(rig: Rig) -> None:
    """One player is called, and never comes."""
    async with asyncio.timeout(130):
        (copy, bots), absent = await one_race(rig, 5, 4, 5), Key()
        assert await copy.queue(absent, build=BUILD)
        await ends_justly(copy, bots, bots, "finished", absent.hex)


@case
async def pulled_plugs(rig: Rig) -> None:
    """Half of the bots are killed in the race."""
    database = Postgres(rig).url()
    async with asyncio.timeout(140):
        copy, bots = await one_race(rig, 4, 4, 10, "--database", database)
        await all_say(bots, "Racing")
        await asyncio.sleep(4)
        for bot in bots[:2]:
            bot.stop()
        await ends_justly(copy, bots, bots[2:], "abandoned")


@case
async def service_on_postgres(rig: Rig) -> None:
    """All of crates/league/tests/service. SERVICE_TESTS may name their program, if it is built."""
    server = f"postgres://postgres@127.0.0.1:{Postgres(rig, '-c max_connections=500').port}"
    tests = os.environ.get("SERVICE_TESTS", "cargo test --locked --workspace --test service --")
    command = f'cd "$0" && exec {tests} --quiet --include-ignored --test-threads 4'
    await passes(rig, "sh", "-c", command, ROOT, env={"SKIDLINE_TEST_POSTGRES": server})


@case
async def kills_under_load(rig: Rig) -> None:
    """Copies on both databases are killed, one is paused, and PostgreSQL crashes. `league load` checks every receipt."""
    pg = Postgres(rig)
    first, second = [await rig.copy("--rate", 100000, "--database", pg.url(), data="shared") for _ in range(2)]
    single = await rig.copy("--rate", 100000, data="alone")

    async def hurt() -> None:
        await asyncio.sleep(4)
        first.kill()
        single.kill()
        await asyncio.sleep(1)
        await first.start()
        await single.start()
        await asyncio.sleep(2)
        second.process.send_signal(SIGSTOP)
        await asyncio.sleep(4)
        second.process.send_signal(SIGCONT)
        await asyncio.sleep(2)
        assert not await asyncio.to_thread(pg.run, "pg_ctl", "-m", "immediate", "stop")
        await asyncio.to_thread(pg.start)

    load = (rig.binary, "league", "load", "--rate=20", "--race=1", "--seconds=19", "--busy=4")
    await asyncio.gather(passes(rig, *load, first.url, second.url), passes(rig, *load, single.url), hurt())


async def main(binary: str, names: list[str]) -> Any:
    if names:
        return await (alone(binary, *names) if len(names) == 1 else together(binary, names))
    # The load comes last, so that the races don't share the machine with it.
    *races, load = (name for name, it in CASES.items() if it.__module__ == __name__)
    return await together(binary, races) | await together(binary, [load])


if __name__ == "__main__":
    sys.exit(asyncio.run(main(sys.argv[1], sys.argv[2:])))
