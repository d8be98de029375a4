"""host.py VERB ...: one host's part in a trial of the league on separate hosts. Run it on each host, by any means.

  primary PLAYERS               a new database, filled with made-up players
  standby UPSTREAM              a copy of it that follows UPSTREAM, which then waits for one standby at each commit
  succeed STANDBYS              on one host only: once the primary has gone, the standby that has most is promoted, and the rest follow it
  copy DATABASES [FLAG...]      one copy of the league, in place of any earlier one
  proxy COPIES                  HAProxy with TLS, and the stack's own settings for the copies
  load NAME URL DATABASES FLAG... `league load`, in the background. Its output goes to LOGS/NAME.log
  mark NAME                     notes what this host has spent so far, and prints what it has since the mark `start`
  watch                         writes the same for every 5 s to LOGS/watch.log, in the background
  crash | promote | hang SECONDS | sql TEXT | end league|proxy|load|watch

Hosts are HOST:PORT, with commas between them. From the environment: LEAGUE (the program), KEY (its key's file), PEM (the proxy's
certificate and key), LOGS, STATE (a folder for data), PORT, LISTEN, NETWORK (which may connect to a database),
SHARED_BUFFERS and MAX_WAL_SIZE. A database's disk needs 1.5 times that, 1.3 kB for each player and 5 kB for each race.
"""

import json
import os
import re
import resource
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

ENV = os.environ
LOGS, STATE, PORT, LISTEN = Path(ENV["LOGS"]), Path(ENV["STATE"]), ENV["PORT"], ENV.get("LISTEN", "127.0.0.1")
PG_BIN, PG = ENV.get("PG_BIN", "/usr/lib/postgresql/15/bin"), STATE / "pg"
AS_OWNER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] if os.getuid() == 0 else []
HERE = f"127.0.0.1:{PORT}"
GAUGES = ("waiting", "unsaved", "unfiled")
SETTINGS = f"""
listen_addresses = '{LISTEN}'
unix_socket_directories = ''
max_connections = 600
shared_buffers = {ENV.get("SHARED_BUFFERS", "6GB")}
max_wal_size = {ENV.get("MAX_WAL_SIZE", "8GB")}
wal_keep_size = 2GB
wal_buffers = 128MB
wal_init_zero = off
wal_retrieve_retry_interval = 500ms
wal_compression = lz4
checkpoint_timeout = 15min
autovacuum_naptime = 10s
maintenance_work_mem = 1GB
shared_preload_libraries = pg_stat_statements
log_checkpoints = on
"""
STATEMENTS = r"""SELECT coalesce(json_object_agg(text, ms), '{}') FROM (SELECT left(regexp_replace(query, '\s+', ' ', 'g'), 60) AS text,
    sum(total_exec_time) AS ms FROM pg_stat_statements GROUP BY 1) AS it"""


def pg(program: str, *words: object) -> str:
    command = [*AS_OWNER, f"{PG_BIN}/{program}", *map(str, words)]
    done = subprocess.run(command, cwd="/", env=ENV | {"PGDATA": str(PG)}, check=True, stdout=subprocess.PIPE, text=True)
    return done.stdout.strip()


def url(hosts: str) -> str:
    return f"postgres://postgres@{hosts}/postgres?sslmode=disable"


def sql(text: str, at: str = HERE) -> str:
    return pg("psql", "-XAtq", "-c", text, url(at))


def configure(name: str, value: str, at: str = HERE) -> None:
    sql(f"ALTER SYSTEM SET {name} = '{value}'", at)
    sql("SELECT pg_reload_conf()", at)


def start() -> None:
    pg("pg_ctl", "-s", "-t", 200, "-l", STATE / "log", "-o", f"-p {PORT}", "start")


def primary(players: str) -> None:
    pg("initdb", "--no-sync", "-U", "postgres", "-A", "trust", "--locale=C", "-E", "UTF8")
    with (PG / "postgresql.conf").open("a") as file:
        file.write(SETTINGS)
    with (PG / "pg_hba.conf").open("a") as file:
        file.write(f"host all,replication all {ENV.get('NETWORK', 'samenet')} trust\n")
    start()
    league = ["--key", ENV["KEY"], "--database", url(HERE)]
    subprocess.run([ENV["LEAGUE"], "init", *league], check=True)
    subprocess.run([ENV["LEAGUE"], "fill", "--players", players, *league], check=True)
    for text in ("CREATE EXTENSION pg_stat_statements", "VACUUM ANALYZE", "CHECKPOINT"):
        sql(text)


def standby(upstream: str) -> None:
    pg("pg_basebackup", "-d", url(upstream), "-D", PG, "-R", "-c", "fast", "--no-manifest")
    start()
    # Here too, for when it is promoted.
    for at in (upstream, HERE):
        configure("synchronous_standby_names", "*", at)


def crash() -> float:
    pg("pg_ctl", "-s", "-m", "immediate", "stop")
    return time.time()


def promote() -> float:
    pg("pg_ctl", "-s", "-t", 200, "promote")
    return time.time()


def succeed(standbys: str) -> str:
    """One host chooses for all. If each chose for itself, it would see the others' choices half made."""
    each = standbys.split(",")
    while any(sql("SELECT count(*) FROM pg_stat_wal_receiver WHERE status = 'streaming'", it) != "0" for it in each):
        time.sleep(0.1)
    *rest, best = sorted(each, key=lambda it: float(sql("SELECT pg_last_wal_receive_lsn() - '0/0'", it)))
    chosen_at = time.time()
    for it in rest:
        configure("primary_conninfo", url(best), it)
    if sql("SELECT pg_promote(true, 200)", best) != "t":
        raise SystemExit(f"{best} was not promoted")
    return f"{best} was chosen at {chosen_at:.2f}, and promoted at {time.time():.2f}"


def family(name: str) -> list[int]:
    """That part's process, and its children."""
    with suppress(OSError):
        first = int((PG / "postmaster.pid" if name == "postgres" else STATE / f"{name}.pid").read_text().split()[0])
        return [first, *map(int, Path(f"/proc/{first}/task/{first}/children").read_text().split())]
    return []


def hang(seconds: str) -> float:
    os.kill(family("postgres")[0], signal.SIGSTOP)
    for how, pause in ((signal.SIGSTOP, int(seconds)), (signal.SIGCONT, 0)):
        for each in reversed(family("postgres")):
            with suppress(OSError):
                os.kill(each, how)
        time.sleep(pause)
    return time.time()


def end(name: str) -> float:
    for first in family(name)[:1]:
        os.kill(first, signal.SIGKILL)
    (STATE / f"{name}.pid").unlink(missing_ok=True)
    return time.time()


def spawn(name: str, command: list[str], log: str) -> None:
    if family(name):
        end(name)
        time.sleep(1)
    with (LOGS / log).open("a") as file:
        print(f"started at {time.time():.1f}", file=file, flush=True)
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file)
    (STATE / f"{name}.pid").write_text(str(process.pid))


def copy(databases: str, *flags: str) -> None:
    command = [ENV["LEAGUE"], "--listen", f"{LISTEN}:{PORT}", "--key", ENV["KEY"], "--database", url(databases)]
    spawn("league", [*command, f"--data={STATE}", "--rate=10000000", "--behind-proxy", *flags], "copy.log")


def proxy(copies: str) -> None:
    """The load's players share a few addresses and connections, so it lacks the stack's limits on each of those."""
    template = (Path(__file__).resolve().parents[2] / "deploy/templates/proxy.cfg").read_text()
    [defaults] = re.findall(r"^global.*?(?=^frontend)", template, re.DOTALL | re.MULTILINE)
    [backend] = re.findall(r"^cache books.*?(?=^{% for)", template, re.DOTALL | re.MULTILINE)
    frontend = f"""frontend players
    bind {LISTEN}:{PORT} ssl crt {ENV["PEM"]} ssl-min-ver TLSv1.2 alpn h2,http/1.1
    http-request set-header X-Forwarded-For %[src]
    default_backend league
"""
    servers = "".join(f"    server copy{at} {it}\n" for at, it in enumerate(copies.split(",")))
    text = defaults.replace("global\n", "global\n    tune.h2.max-concurrent-streams 5000\n") + frontend + backend + servers
    (STATE / "proxy.cfg").write_text(text.replace(" proto h2", "") if ENV.get("HTTP1") else text)
    spawn("proxy", [ENV.get("HAPROXY", "haproxy"), "-db", "-f", str(STATE / "proxy.cfg")], "proxy.log")


def load(name: str, at: str, databases: str, *flags: str) -> None:
    spawn("load", [ENV["LEAGUE"], "load", "--cert", ENV["PEM"], "--database", url(databases), *flags, at], f"{name}.log")


def spent() -> dict[str, float]:
    stat = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    now: Counter[str] = Counter()
    all_of = {"time": time.time(), "host": (sum(stat[:7]) - stat[3] - stat[4]) / 100, "stolen": stat[7] / 100}
    for name in ("league", "proxy", "load", "postgres"):
        for each in family(name):
            with suppress(OSError):
                now[name] += sum(map(int, Path(f"/proc/{each}/stat").read_text().rpartition(")")[2].split()[11:15]))
    all_of |= {name: it / 100 for name, it in now.items()}
    if family("league"):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://{LISTEN}:{PORT}/metrics", timeout=5).read().decode()
        kinds = "|".join(["rated|rosters|filings|verified|requests|database_(?:failures|seconds_sum|seconds_count)", *GAUGES])
        for name, it in re.findall(rf"^league_((?:{kinds})\S*) (\S+)", text, re.MULTILINE):
            all_of[re.sub(r'_total|database_|seconds_|\w+=|"', "", name)] = float(it)
    if family("postgres") and sql("SELECT pg_is_in_recovery()") == "f":
        all_of["WAL, MB"] = float(sql("SELECT pg_current_wal_lsn() - '0/0'")) / 1e6
        all_of["checkpoints"] = float(sql("SELECT checkpoints_timed + checkpoints_req FROM pg_stat_bgwriter"))
        all_of["commits"] = float(sql("SELECT pg_snapshot_xmax(pg_current_snapshot())"))
        all_of["statements"] = float(sql("SELECT sum(calls) FROM pg_stat_statements"))
        all_of |= {text: ms / 1000 for text, ms in json.loads(sql(STATEMENTS)).items()}
    return all_of


def between(then: dict[str, float], now: dict[str, float]) -> str:
    """For each second, so CPU is in cores."""
    seconds = now["time"] - then["time"] or 1
    rates = {name: it if name in GAUGES else (it - then.get(name, 0)) / seconds for name, it in now.items()}
    return "; ".join(f"{name} {it:.2f}" for name, it in rates.items() if it >= 0.02 and name != "time")


def mark(name: str) -> str:
    now = spent()
    (LOGS / f"mark-{name}.json").write_text(json.dumps(now))
    return between(json.loads((LOGS / "mark-start.json").read_text()), now)


def watch() -> None:
    spawn("watch", [sys.executable, "-u", __file__, "keep_watching"], "watch.log")


def keep_watching() -> None:
    then = spent()
    while True:
        time.sleep(5 - time.time() % 5)
        with suppress(OSError, subprocess.CalledProcessError):
            now = spent()
            print(f"{now['time']:.0f}", between(then, now))
            then = now


if __name__ == "__main__":
    for folder in (LOGS, STATE):
        folder.mkdir(parents=True, exist_ok=True)
    if AS_OWNER:
        os.chown(STATE, 65534, 65534)
    with suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (1 << 20, 1 << 20))
    verbs = (primary, standby, copy, proxy, load, mark, watch, keep_watching, crash, promote, succeed, hang, sql, end)
    if said := {it.__name__: it for it in verbs}[sys.argv[1]](*sys.argv[2:]):  # type: ignore[operator]
        print(said)
