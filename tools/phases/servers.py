"""The parts of the hosts that stay up. The league's own are started by tools/league/host.py."""

import ipaddress
import json
import os
import re
import shlex
import signal
import socket
import string
import subprocess
import sys
import time
from argparse import Namespace
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from job import HERE, PORTS, Host
from part import Part, round_trip_ms, until

# As the stack's Patroni waits, in deploy/templates/database.yml.
FAILOVER_SECONDS = 8
POOLS_SECONDS = 10


def network(part: Part) -> ipaddress.IPv4Network:
    """The smallest that has every host, of those whose names are known by now."""
    around = ipaddress.IPv4Network(f"{part.address}/24", strict=False)
    for host in part.job.hosts:
        with suppress(OSError):
            while ipaddress.IPv4Address(socket.gethostbyname(host.name)) not in around:
                around = around.supernet()
    return around


def league_host(part: Part, *words: object) -> str:
    job = part.job
    env = {
        "LEAGUE": part.programs / "skidline-league",
        "KEY": job.folder / "league.key",
        "PEM": job.folder / "proxy.pem",
        "SKIDLINE_RELAY_SECRET": job.relay_secret,
        "LOGS": part.out,
        "STATE": part.data,
        "PORT": PORTS.get(part.host.role, 0),
        # A standby copies its primary's settings.
        "LISTEN": "0.0.0.0" if part.host.role == "database" else part.address,
        "NETWORK": network(part),
    }
    own = {name: it for name, it in os.environ.items() if not name.lower().endswith("_proxy")}
    command = [sys.executable, "-B", str(HERE.parent / "league/host.py"), *map(str, words)]
    done = subprocess.run(
        command, env=own | {k: str(v) for k, v in env.items()}, stdout=subprocess.PIPE, text=True, check=True
    )
    return done.stdout.strip()


def ask(database: Host, text: str) -> str:
    """Nothing if it fails."""
    url = f"postgres://postgres@{database.at}/postgres?connect_timeout=2"
    return subprocess.run(
        ["psql", "-XAtq", "-c", text, url], capture_output=True, text=True, check=False
    ).stdout.strip()


def database(part: Part, given: Namespace) -> None:
    primary, *standbys = part.job.all("database")
    if part.host == primary:
        league_host(part, "primary", given.filled)
        ask(primary, "CREATE TABLE is_filled ()")
        league_host(part, "watch")
        signal.pause()
    until("the primary is filled", lambda: ask(primary, "SELECT count(*) FROM is_filled"))
    league_host(part, "standby", primary.at)
    for text in ("ALTER SYSTEM SET wal_receiver_timeout = '5s'", "SELECT pg_reload_conf()"):
        ask(part.host, text)
    league_host(part, "watch")
    if part.host != standbys[0]:
        keep_noting_pools(part, given)
    heard = time.monotonic()
    while time.monotonic() - heard < FAILOVER_SECONDS:
        heard = time.monotonic() if round_trip_ms(primary.at, 0.5) else heard
        time.sleep(0.25)
    (part.out / "failover.log").write_text(league_host(part, "succeed", ",".join(it.at for it in standbys)))
    signal.pause()


def keep_noting_pools(part: Part, given: Namespace) -> NoReturn:
    """Which copy has lately called how many races of each region and load, by whose player has the first seat."""
    job, loads = part.job, len(part.job.all("load"))
    regions = {job.prefix(it): it.region for it in job.all("home")}
    copies = {socket.gethostbyname(it.name): it.name for it in job.all("copy")}

    def pool(name: str) -> str:
        if found := re.fullmatch(r"Player (\d+)", name):
            return f"load{((int(found[1]) + 1) * loads - 1) // given.filled}"
        return regions.get(name.rstrip(string.digits), "a load's newcomers")

    with (part.out / "pools.jsonl").open("a", buffering=1) as file:
        while True:
            time.sleep(POOLS_SECONDS)
            now = time.time()
            since = f"{int(1000 * (now - POOLS_SECONDS)):011x}"
            text = f"""SELECT address, names::json ->> 0 FROM tickets JOIN copies ON copies.id = holder
                JOIN races ON races.id = race WHERE seat = 0 AND race > '{since}' AND races.id > '{since}'"""
            rows = (it.split("|") for it in ask(part.host, text).splitlines())
            calls = Counter((copies[address.partition(":")[0]], pool(name)) for address, name in rows)
            print(json.dumps({"at": now, "calls": [[*it, count] for it, count in calls.items()]}), file=file)


def copy(part: Part, given: Namespace) -> None:
    job, databases = part.job, part.job.all("database")
    following = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'"
    until("the standbys follow", lambda: ask(databases[0], following) == str(len(databases) - 1))
    flags = [f"--seconds={job.seconds}", *shlex.split(given.copy_flags)]
    flags += [f"--relay={it.region}=turn:{it.at}" for it in job.all("relay")]
    # So that `--pool-by-place` can share the loads out among the copies.
    flags += [f"--region=load{job.number(it)}" for it in job.all("load")]
    flags += [f"--introducer=http://{it.name}:{PORTS['introducer']}" for it in job.all("proxy")]
    league_host(part, "copy", job.list_of("database"), *flags)
    until("the copy listens", lambda: round_trip_ms(part.host.at))
    league_host(part, "watch")
    signal.pause()


def proxy(part: Part, _: Namespace) -> None:
    """It listens once every copy does. An introducer runs beside it."""
    (part.data / "page").mkdir(exist_ok=True)
    (part.data / "page/index.html").touch()
    serve = ["serve", "--listen", f"{part.address}:{PORTS['introducer']}", "--page", part.data / "page"]
    part.start([part.programs / "skidline-online", *serve], part.out / "introducer.log")
    until("the copies listen", lambda: all(round_trip_ms(it.at) for it in part.job.all("copy")))
    league_host(part, "proxy", part.job.list_of("copy"))
    signal.pause()


def relay(part: Part, _: Namespace) -> None:
    """With the settings that are shipped. But players may be on a private network, where those forbid them."""
    own = f"--static-auth-secret {part.job.relay_secret} -L {part.address} -E {part.address} --no-tls -l stdout"
    own += f" -m {min(os.cpu_count() or 1, 8)} --pidfile {part.data}/pid --db {part.data}/users"
    addresses = network(part)
    words = ["turnserver", "-c", HERE.parents[1] / "crates/webrtc/turnserver.conf", *own.split()]
    part.start([*words, f"--allowed-peer-ip={addresses[0]}-{addresses[-1]}"], part.data / "relay.log").wait()


def load(part: Part, given: Namespace) -> None:
    """Its results come from one race's length after the players begin, until their last races end."""
    job, number, count = part.job, part.job.number(part.host), len(part.job.all("load"))
    seconds = max(5, (given.races - 1) * job.seconds)
    flags = f"--rate={-(-given.rate // count)} --race={job.seconds} --ramp={given.ramp} --seconds={seconds} --regions=load{number}"
    flags += f" --players={given.filled * number // count}..{given.filled * (number + 1) // count}"
    url = f"https://{job.proxy_for(part.host).at}"
    until("the proxy listens", lambda: round_trip_ms(job.proxy_for(part.host).at))
    time.sleep(max(0, given.at - time.time()))
    league_host(part, "load", "load", url, job.list_of("database"), *flags.split(), *shlex.split(given.load_flags))
    status = Path("/proc", (part.data / "load.pid").read_text(), "stat")
    with suppress(OSError):
        while ") Z" not in status.read_text():
            time.sleep(0.5)
