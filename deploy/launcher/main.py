"""Runs a whole league, or this machine's share of one. See docs/operating.md."""

import argparse
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import machine
from folder import DEPLOY, Folder, call
from settings import Part, Problem, Settings

REMIND_SECONDS = 30


def arguments() -> argparse.Namespace:
    home = Path("/var/lib/skidline") if os.geteuid() == 0 else Path.home() / ".local/share/skidline-stack"
    built = Path(os.environ.get("CARGO_TARGET_DIR", DEPLOY.parent / "target")) / "release/skidline"
    parser = argparse.ArgumentParser(prog="deploy/stack", description=__doc__)
    parser.add_argument("--folder", type=Path, default=home, help=f"for settings, secrets, data and logs [{home}]")
    parser.add_argument(
        "--skidline", type=Path, default=built, help=f"the program, with its others beside it [{built}]"
    )
    parser.set_defaults(words=[])
    commands = parser.add_subparsers(dest="command", metavar="COMMAND")
    for name, count, words, about in (
        ("up", "*", "PART", "run these parts, or all, until Ctrl-C. This is the default"),
        ("down", None, "", "stop them, and wait until they have stopped"),
        ("init", None, "", "only make a new league's settings and secrets"),
        ("ctl", argparse.REMAINDER, "WORD", "Supervisor's status, stop, start, restart, signal or tail"),
        ("with", argparse.PARSER, "PROGRAM", "run patronictl, etcdctl or pg_dump with this league's logins"),
        ("league", argparse.PARSER, "COMMAND", "run that of `skidline league` on this league, such as `build`"),
        ("replace", 1, "PART", "have a member of etcd that has lost its disk join anew"),
    ):
        command = commands.add_parser(name, help=about, description=about)
        if count:
            command.add_argument("words", nargs=count, metavar=words)
    return parser.parse_args()


def up(folder: Folder, names: list[str], skidline: Path) -> int:
    lock = folder.lock()
    if not folder.secrets.exists():
        if names:
            raise Problem(f"there is no {folder.secrets}. Copy the league's, or begin a new league with `init`")
        folder.create(skidline)
    settings = folder.settings()
    parts = settings.named(names)
    machine.demand_programs(parts)
    machine.demand_ports(parts)
    folder.prepare(settings, parts, skidline)

    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    supervisor = subprocess.Popen(
        ["setpriv", "--pdeathsig=TERM", "supervisord", "-c", folder.run / "supervisord.conf"],
        env={"PATH": os.environ["PATH"], "LANG": "C.UTF-8"},
        stdin=subprocess.DEVNULL,
        pass_fds=[lock],
        start_new_session=True,
    )
    for stop in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop, lambda *_: supervisor.terminate())
    print(f"Starting {' '.join(it.name for it in parts)}.\nTheir logs are in {folder.logs}.")
    remind_at = time.monotonic() + REMIND_SECONDS
    while supervisor.poll() is None:
        awaited = [it.name for it in parts if not machine.is_ready(it)]
        if not awaited:
            announce(folder, settings, parts)
            break
        if time.monotonic() > remind_at:
            print(f"Still waiting for {' '.join(awaited)}.")
            remind_at += REMIND_SECONDS
        time.sleep(0.5)
    status = supervisor.wait()
    for server in folder.data.glob("database-*/postgres"):
        machine.stop_orphan(server)
    return status


def announce(folder: Folder, settings: Settings, parts: list[Part]) -> None:
    url = f"https://{settings.all('proxy')[0].public()}"
    trust = "" if settings.certificate else f" --league-cert {folder.secrets}/authority.pem"
    unbuilt = "" if (folder.run / "page").exists() else ", once you have run `cargo page` and started again"
    lines = {
        "proxy": f"Players join with: skidline join --league {url}{trust}\nThe leaderboard is at {url}",
        "introducer": f"The page is at {url}/play/{unbuilt}\nA tab queues at {url}/play/#league={url}",
        "prometheus": f"Prometheus is at http://{settings.all('prometheus')[0].at()}",
    }
    kinds = {it.kind for it in parts}
    print(*(line for kind, line in lines.items() if kind in kinds), "All is up. Ctrl-C stops it.", sep="\n")


def supervisorctl(folder: Folder) -> list[str]:
    command = ["supervisorctl", "-c", str(folder.run / "supervisord.conf")]
    if subprocess.run([*command, "pid"], capture_output=True, check=False).returncode:
        raise Problem(f"{folder.path} is not running")
    return command


def logins(folder: Folder) -> dict[str, str]:
    settings = folder.settings()
    return {
        **os.environ,
        "SKIDLINE_DATABASE": folder.database_url(settings),
        "PGTARGETSESSIONATTRS": "read-write",
        "PATRONICTL_CONFIG_FILE": str(min(folder.run.glob("database-*.yml"), default="")),
        "ETCDCTL_ENDPOINTS": ",".join(f"https://{it.at()}" for it in settings.all("etcd")),
        "ETCDCTL_CACERT": str(folder.run / "authority.pem"),
        "ETCDCTL_CERT": str(folder.run / "inner.pem"),
        "ETCDCTL_KEY": str(folder.run / "inner.pem.key"),
    }


def replace(folder: Folder, name: str) -> None:
    """It has forgotten its votes, so it may come back only as another member. The rest must have a quorum without it."""
    part, *more = folder.settings().named([name])
    if part.kind != "etcd" or more or not (folder.run / f"{part.slug}.yml").exists():
        raise Problem(f"{name} is not one member of etcd on this machine")
    control, env, peer = supervisorctl(folder), logins(folder), f"https://{part.at(part.peer_port)}"
    call(*control, "stop", name)
    try:
        call("etcdctl", "get", "only a quorum can answer this", env=env)
        for member in call("etcdctl", "member", "list", env=env).splitlines():
            if peer in member.split(", "):
                call("etcdctl", "member", "remove", member.split(",")[0], env=env)
        shutil.rmtree(folder.data / part.slug / "member", ignore_errors=True)
        # It takes a heartbeat for the other members to learn of that.
        time.sleep(2)
        call("etcdctl", "member", "add", part.slug, f"--peer-urls={peer}", env=env)
        config = folder.run / f"{part.slug}.yml"
        config.write_text(config.read_text().replace("cluster-state: new", "cluster-state: existing"))
    finally:
        call(*control, "start", name)
    print(f"{name} has joined anew.")


def main() -> int:
    given = arguments()
    os.umask(0o077)
    os.environ["PATH"] = machine.search_path()
    folder, skidline = Folder(given.folder), given.skidline.resolve()
    match given.command:
        case "init":
            folder.lock()
            if folder.secrets.exists():
                raise Problem(f"{folder.path} has a league already")
            folder.create(skidline)
            print(f"Now edit {folder.settings_file}, and keep a copy of {folder.secrets}.")
        case "down":
            call(*supervisorctl(folder), "shutdown")
            folder.lock(wait=True)
        case "ctl":
            os.execvp("supervisorctl", supervisorctl(folder) + given.words)
        case "with":
            if not shutil.which(given.words[0]):
                raise Problem(f"there is no program {given.words[0]}")
            os.execvpe(given.words[0], given.words, logins(folder))
        case "league":
            env, key = logins(folder), f"--key={folder.secrets}/league.key"
            if not (folder.run / "skidline").exists():
                raise Problem("run this on a machine that has a copy of the league")
            # A newer build than the copies' would bring the tables up to date under them.
            os.execve(folder.run / "skidline", ["skidline", "league", *given.words, key], env)
        case "replace":
            replace(folder, given.words[0])
        case _:
            return up(folder, given.words, skidline)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (Problem, OSError) as problem:
        print(f"error: {problem}", file=sys.stderr)
        sys.exit(2)
