"""catch_up.py PATRONI.yml OTHER...: becomes Patroni, once this server can't be promoted with an old disk.

Patroni goes by etcd's word that a server was synchronous, and compares it only with those that happen to be up. So after
a power cut it would promote a disk that was restored from a snapshot, and rewind the others to match.
Here the server starts as a standby. Unless there is a primary, it waits for another, and copies the log of any that is ahead.
Each OTHER is `POSTGRES,PATRONI`, which are both `HOST:PORT`.
"""

import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from contextlib import closing, suppress
from http.client import HTTPException
from pathlib import Path
from typing import NamedTuple

import psycopg2
import yaml

# A standby takes connections before it has read all of its own log.
STATE = """SELECT NOT pg_is_in_recovery(), EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
    AND wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream'))"""

Logins = dict[str, dict[str, str]]


class Position(NamedTuple):
    is_primary: bool
    timeline: int
    offset: int


def position(server: str, password: str) -> Position | None:
    url = f"postgres://postgres:{password}@{server}/postgres?replication=database&connect_timeout=2"
    with suppress(psycopg2.Error), closing(psycopg2.connect(url, tcp_user_timeout=3000)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(STATE)
        [(is_primary, has_replayed)] = cursor.fetchall()
        cursor.execute("IDENTIFY_SYSTEM")
        [(_, timeline, offset, _)] = cursor.fetchall()
        high, low = (int(it, 16) for it in offset.split("/"))
        if is_primary or has_replayed:
            return Position(is_primary, int(timeline), high << 32 | low)
    return None


def position_if_empty(patroni: str) -> Position | None:
    with suppress(OSError, HTTPException), urllib.request.urlopen(f"http://{patroni}/patroni", timeout=2) as answer:
        if json.load(answer).get("role") == "uninitialized":
            return Position(False, 0, 0)
    return None


def follow(data: Path, server: str, logins: Logins) -> None:
    """A standby can be fed by a standby. Patroni writes the file anew."""
    url = f"postgres://replicator:{logins['replication']['password']}@{server}"
    file, lines = data / "postgresql.conf", f"\nprimary_conninfo = '{url}'\n"
    if not file.read_text().endswith(lines):
        with file.open("a") as end:
            end.write(lines)
        subprocess.run(["pg_ctl", "reload", "-D", data], check=False)


def may_go_on(data: Path, own: str, others: list[str], logins: Logins) -> bool:
    password, heard = logins["superuser"]["password"], {}
    for server, patroni in (it.split(",") for it in others):
        if its := position(server, password) or position_if_empty(patroni):
            heard[its] = server
    if any(it.is_primary for it in heard):
        return True
    mine = position(own, password)
    print(f"There is no primary. This server is at {mine}, and the others that answer at {[*heard]}.", flush=True)
    if not mine or not heard:
        return False
    if mine < max(heard):
        follow(data, heard[max(heard)], logins)
    return mine >= max(heard)


def owner(data: Path) -> str:
    """The process that last served it."""
    with suppress(OSError):
        return (data / "postmaster.pid").read_text().partition("\n")[0].lstrip("-")
    return "0"


def is_served(data: Path) -> bool:
    with suppress(OSError):
        return data.samefile(f"/proc/{owner(data)}/cwd")
    return False


def start_as_standby(data: Path, address: str) -> None:
    (data / "standby.signal").touch()
    host, _, port = address.rpartition(":")
    # What Patroni has written there is of the last start, and the server may have moved since.
    place = ["-h", host.strip("[]"), "-p", port, f"--hba-file={data}/pg_hba.conf", f"--ident-file={data}/pg_ident.conf"]
    # The old number may be another process's by now, and the variable tells PostgreSQL so.
    env = os.environ | {"PG_GRANDPARENT_PID": owner(data)}
    subprocess.run(["setsid", "--fork", "postgres", "-D", data, *place], env=env, check=True)


def main(config: str, *others: str) -> None:
    settings = yaml.safe_load(Path(config).read_text())["postgresql"]
    data, own = Path(settings["data_dir"]), settings["listen"]
    is_safe = is_served(data) or not (data / "global/pg_control").exists()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        while not is_safe:
            if not is_served(data):
                start_as_standby(data, own)
            time.sleep(1)
            is_safe = may_go_on(data, own, list(others), settings["authentication"])
    except SystemExit:
        if is_served(data):
            subprocess.run(["pg_ctl", "stop", "-D", data], check=False)
        raise
    os.execvp("patroni", ["patroni", config])


if __name__ == "__main__":
    main(*sys.argv[1:])
