"""peak.py SKIDLINE: a league at its peak on this machine, with a synchronous standby, and what each race costs it.

By default that is 2,500 races of a minute each second, among 5 million players, which takes 32 cores and 40 GB. It fails if
any answer is wrong, or any aim is missed.
"""

# mypy: allow-untyped-calls

import argparse
import asyncio
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from typing import NamedTuple

from rig import Copy, Postgres, Rig

# A copy does only a few batches of each at a time, so their times show when more copies are needed.
LANES = ("nonces", "entries", "matching", "filings")
SEATS, REPORT_S = 8, 5
THREADS = {"TOKIO_WORKER_THREADS": "5"}
# How long the league may take to be normal, once it has a database again.
BACK_WITHIN_S = {"promotion": 10, "outage": 30, "hang": 30, "kill": 5}
DOWN_S = {"promotion": 0, "outage": 60, "hang": 60, "kill": 0}
WATCHED_S = {"promotion": 25, "outage": 60, "hang": 60, "kill": 20}
FLAGS = "--behind-proxy --outage=90 --pool-by-place --region=eu --region=us --region=asia"
STATEMENTS = """SELECT left(regexp_replace(query, '\\s+', ' ', 'g'), 70), sum(calls), sum(total_exec_time), sum(wal_bytes)
    FROM pg_stat_statements GROUP BY 1 ORDER BY 3 DESC"""


class Span(NamedTuple):
    """Rates for each second, over all loads, and the worst load's p99 in ms."""

    rosters: int
    results: int
    retries: int
    pages: int
    to_roster: int
    to_receipt: int
    to_page: int

    def is_normal(self) -> bool:
        return self.rosters > 0 and not self.retries and max(self.to_roster, self.to_receipt) < 1000


def spans(outputs: list[str]) -> dict[int, Span]:
    """By the second at which each ends."""
    rows = defaultdict(list)
    for line in "\n".join(outputs).splitlines():
        if re.fullmatch(r"( +\d+){14}", line):
            second, *figures = map(int, line.split())
            rows[second].append(figures)
    columns = {second: list(zip(*each, strict=True)) for second, each in rows.items()}
    return {second: Span(*map(sum, it[:4]), *map(max, it[5::3])) for second, it in columns.items()}


def cpu_ms(pid: int) -> float:
    """With that of its children, living or not."""
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True, check=False).stdout.split()
    ticks = 0
    for each in (pid, *map(int, children)):
        with suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{each}/stat").read_text().rpartition(")")[2].split()[11:15]))
    return ticks * 1000 / os.sysconf("SC_CLK_TCK")


async def costs(copies: list[Copy], servers: dict[str, Postgres], loads: list[int]) -> dict[str, float]:
    """All so far."""
    spent = {
        "league, ms": sum(cpu_ms(it.process.pid) for it in copies if it.process),
        "load, ms": sum(map(cpu_ms, loads)),
    }
    for name, server in servers.items():
        spent[f"{name}, ms"] = cpu_ms(int((server.data / "pg/postmaster.pid").read_text().split()[0]))
    spent["WAL, kB"] = float(servers["primary"].select("SELECT pg_current_wal_lsn() - '0/0'")[0][0]) / 1000
    spent["statements"] = float(sum(it[1] for it in servers["primary"].select(STATEMENTS)))
    spent["commits"] = float(servers["primary"].select("SELECT pg_snapshot_xmax(pg_current_snapshot())::text")[0][0])
    counts: Counter[str] = Counter()
    for copy in copies:
        text = (await copy.get("/metrics"))[1]
        for name, count in re.findall(
            r'^league_(rated|verified|requests(?=_total\{route="/v1/))_total\S* (\d+)', text, re.MULTILINE
        ):
            counts[name] += int(count)
        for work, seconds in re.findall(r'^league_database_seconds_sum\{work="(\w+)"\} (\S+)', text, re.MULTILINE):
            if work in LANES:
                spent[f"{work}, ms"] = spent.get(f"{work}, ms", 0) + float(seconds) * 1000
    return spent | {"verified": counts["verified"], "requests": counts["requests"], "races": counts["rated"]}


def databases(rig: Rig, players: int) -> tuple[Postgres, Postgres]:
    settings = f"-c shared_buffers={max(128, players // 500)}MB -c max_wal_size=16GB -c autovacuum_naptime=10s"
    settings += " -c wal_compression=lz4 -c checkpoint_timeout=15min -c shared_preload_libraries=pg_stat_statements"
    return Postgres(rig, settings + " -c wal_keep_size=1GB"), Postgres(rig, settings)


async def replicate(primary: Postgres, standby: Postgres) -> None:
    standby.run("pg_ctl", "-m", "immediate", "stop")
    shutil.rmtree(standby.data / "pg")
    backup = ("pg_basebackup", "-d", primary.url(), "-D", f"{standby.data}/pg", "-R", "-c", "fast")
    assert not standby.run(*backup), "the standby can't be made"
    standby.start()
    primary.select("ALTER SYSTEM SET synchronous_standby_names = '*'")
    primary.select("SELECT pg_reload_conf()")
    async with asyncio.timeout(120):
        while primary.select("SELECT sync_state FROM pg_stat_replication") != [("sync",)]:
            await asyncio.sleep(0.1)


async def until_ranked(copies: list[Copy], server: Postgres) -> None:
    """A copy that has just started goes through all players once, for their ranks."""
    last = server.select("SELECT encode(key, 'hex') FROM players WHERE races > 0 ORDER BY mode, season, score LIMIT 1")
    async with asyncio.timeout(300):
        for copy in copies:
            while not (await copy.get(f"/v1/players/{last[0][0]}"))[1]["standing"]["rank"]:
                await asyncio.sleep(0.2)


def stop(loads: list[asyncio.subprocess.Process]) -> None:
    for load in loads:
        if load.returncode is None:
            load.kill()


async def run(rig: Rig, options: argparse.Namespace) -> list[str]:
    """Gives what was missed."""
    primary, standby = databases(rig, options.players)
    league = ("--key", await rig.found(primary.url()), "--database")
    status, said = await rig.program(rig.binary, "league", "fill", "--players", options.players, *league, primary.url())
    assert status == 0, said
    primary.select("CREATE EXTENSION pg_stat_statements")
    primary.select("VACUUM ANALYZE")
    await replicate(primary, standby)
    both = f"postgres://postgres@127.0.0.1:{primary.port},127.0.0.1:{standby.port}/postgres"
    flags = ("--rate", 10_000_000, "--seconds", options.race, *options.flags.split(), *league, both)
    copies = [await rig.copy(*flags, env=THREADS) for _ in range(options.copies)]
    await until_ranked(copies, primary)

    # A player has no receipt to check until its second race.
    steady_from = 2 * options.race + REPORT_S
    steady_to = steady_from + options.seconds
    end = steady_to + (DOWN_S[options.fault] + WATCHED_S[options.fault] if options.fault else 0)
    rate, share = options.rate // options.loads, options.players // options.loads
    command = [rig.binary, "league", "load", f"--rate={rate}", f"--race={options.race}", f"--stay={options.stay}"]
    command += [f"--seconds={end - options.race}", f"--pages={options.pages // options.loads}"]
    command += [f"--online={rate * SEATS * (options.race + 3)}", *options.load_flags.split(), *(it.url for it in copies)]
    env, logs, loads = os.environ | THREADS, [], []
    for at in range(options.loads):
        logs.append(rig.work / f"load-{at}.log")
        with logs[-1].open("w") as log:
            its = [*command, f"--players={at * share}..{(at + 1) * share}"]
            loads.append(await asyncio.create_subprocess_exec(*its, stdout=log, stderr=log, env=env))
    rig.cleanups.append(lambda: stop(loads))
    began = time.monotonic()
    spent: list[dict[str, float]] = []
    for second in (steady_from, steady_to):
        await asyncio.sleep(began + second - time.monotonic())
        if not spent:
            primary.select("SELECT pg_stat_statements_reset()")
        spent.append(await costs(copies, {"primary": primary, "standby": standby}, [it.pid for it in loads]))
    statements = primary.select(STATEMENTS)[:12]
    if options.fault:
        await asyncio.sleep(1)
    if options.fault in ("promotion", "outage"):
        primary.run("pg_ctl", "-m", "immediate", "stop")
        await asyncio.sleep(DOWN_S[options.fault])
        assert not standby.run("pg_ctl", "promote"), "the standby is not promoted"
    elif options.fault == "hang":
        primary.signal(SIGSTOP)
        await asyncio.sleep(DOWN_S[options.fault])
        primary.signal(SIGCONT)
    elif options.fault == "kill":
        copies[0].kill()
    back_at = time.monotonic() - began
    is_wrong = [await it.wait() for it in loads] != [0] * len(loads)

    outputs = [it.read_text() for it in logs]
    seen = spans(outputs)
    print("second", *Span._fields)
    for second, span in seen.items():
        if second > steady_from:
            print(f"{second:6}", *(f"{it:{len(name)}}" for name, it in span._asdict().items()))
    for output in outputs:
        print(output.partition("steady")[2].partition("\n")[2] or output, end="")
    used = {name: it - spent[0][name] for name, it in spent[1].items()}
    races = max(1, used.pop("races"))
    print("For each race:", "; ".join(f"{name} {it / races:.2f}" for name, it in used.items()))
    for text, calls, ms, wal in statements:
        print(f"{float(ms) / races:7.3f} ms {float(wal) / races:6.0f} B {float(calls) / races:6.3f} times  {text}")
    steady = [it for second, it in seen.items() if steady_from < second <= steady_to]
    aims = {
        "every answer is right": not is_wrong,
        "the rate is held": sum(it.results for it in steady) >= 0.98 * options.rate * len(steady),
        "rosters and receipts take under 1 s at p99": all(it.is_normal() for it in steady),
        "pages take under 50 ms at p99": all(it.to_page < 50 for it in steady),
    }
    if options.fault:
        took = max((second for second, it in seen.items() if not it.is_normal()), default=back_at) - back_at
        print(
            f"The fault ended at {back_at:.0f} s, and the last span that is not normal ends {took:.0f} s later"
        )
        aims[f"it is normal within {BACK_WITHIN_S[options.fault]} s"] = took <= BACK_WITHIN_S[options.fault]
    return [aim for aim, is_met in aims.items() if not is_met]


async def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("skidline")
    for name, default, meaning in [
        ("rate", 2500, "races a second"),
        ("pages", 5000, "pages read a second"),
        ("players", 5_000_000, "in the tables"),
        ("race", 60, "the seconds that a race lasts, in fives"),
        ("stay", 20, "the races that a player stays for, on average"),
        ("seconds", 30, "of steady load, in fives"),
        ("copies", 4, "of the league"),
        ("loads", 4, "processes that share the load"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=meaning)
    parser.add_argument("--flags", default=FLAGS, help="of each copy")
    parser.add_argument("--load-flags", default="--http2=4", help="of each load")
    faults = "then crash the primary and promote at once or in a minute, hang it for a minute, or kill a copy"
    parser.add_argument("--fault", choices=DOWN_S, help=faults)
    options = parser.parse_args()
    async with Rig(options.skidline) as rig:
        missed = await run(rig, options)
    print("Missed: " + "; ".join(missed) if missed else "Every aim is met")
    return bool(missed)


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
