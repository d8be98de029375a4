"""stack_machines.py SKIDLINE: deploy/stack as a user who makes mistakes, then spread over three machines. Run it by .ci/stack.

A machine is a folder and an address of its own.
"""

# mypy: allow-untyped-calls

import asyncio
import os
import shutil
import socket
import sys
import time
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGSTOP

from cases import ROOT, until
from deployed import FLAGS, SEATS, Crowd, Proxy, Stack, say
from rig import Rig, keys

NOBODY = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "env", "HOME=/nonexistent", "PATH=/usr/bin")


def check_out(rig: Rig) -> Path:
    """Where any user can read it."""
    root: Path = rig.work / "checkout"
    shutil.copytree(ROOT / "deploy", root / "deploy")
    (root / "crates/webrtc").mkdir(parents=True)
    shutil.copy(ROOT / "crates/webrtc/turnserver.conf", root / "crates/webrtc")
    for name in ("skidline", "skidline-league", "skidline-online"):
        shutil.copy(Path(rig.binary).with_name(name), root)
    for path in (root, *root.rglob("*")):
        path.chmod(0o755)
    rig.binary = str(root / "skidline")
    return root


async def refuses(stack: Stack, why: str, *words: str, prefix: tuple[str, ...] = ()) -> None:
    status, said = await stack.rig.program(*prefix, *stack.command, *words)
    assert status == 2 and why in said and len(said.splitlines()) == 1, (why, status, said)


async def make_mistakes(stack: Stack) -> None:
    await refuses(stack, "`cargo build --release` makes it", "--skidline=/nowhere/skidline")
    (stack.folder / "run").mkdir()
    await refuses(stack, "needs a folder of its own")
    (stack.folder / "run").rmdir()
    await refuses(stack, "Copy the league's", "up", "league:1")
    with socket.create_server(("127.0.0.1", 8443)):
        await refuses(stack, "proxy can't listen on 127.0.0.1:8443: that port is taken")
    without_haproxy = ("unshare", "--mount", "sh", "-c", 'mount --bind /dev/null /usr/sbin/haproxy && exec "$@"', "sh")
    await refuses(stack, "missing: haproxy. On Debian: apt-get install", prefix=without_haproxy)
    await refuses(stack, "there is no part league:3", "up", "league:3")
    await refuses(stack, "has a league already", "init")
    await refuses(stack, "is not running", "down")
    for old, new, why in (
        ("port = 8421", "prot = 8421", "league 1 must have just these"),
        ("port = 8422", "port =  8421", "two parts have 127.0.0.1:8421"),
        ('"127.0.0.1", port = 8432', '"192.168.0.2", port = 8432', "must be on the proxy's loopback"),
        ('address = "127.0.0.3"', 'address = "192.0.2.1"', "this machine does not have that address"),
    ):
        stack.edit(old, new)
        await refuses(stack, why)
        stack.edit(new, old)


async def check_privacy(stack: Stack) -> None:
    sockets = (await stack.rig.program("ss", "--listening", "--tcp", "--udp", "--numeric", "--no-header"))[1]
    assert sockets and all(it.split()[4].startswith("127.") for it in sockets.splitlines()), sockets
    secrets = [*stack.folder.glob("secrets/*")]
    assert not any(it.stat().st_mode & 0o077 for it in (stack.folder, *secrets))
    shown = (await stack.rig.program("sh", "-c", "cat /proc/[0-9]*/cmdline"))[1]
    shown += "".join(it.read_text() for it in (stack.log, *stack.folder.glob("logs/*")))
    assert not [it for it in secrets if it.read_text().strip() in shown]


async def spread(first: Stack, *others: Stack) -> None:
    """Each of the others takes a database and its disk, and the second a copy too."""
    for port, machine in ((8422, 2), (8452, 2), (8453, 3)):
        first.edit(f'"127.0.0.1", port = {port}', f'"127.0.1.{machine}", port = {port}')
    for number, other in enumerate(others, 2):
        (other.folder / "data").mkdir(parents=True)
        shutil.copy(first.folder / "settings.toml", other.folder)
        shutil.copytree(first.folder / "secrets", other.folder / "secrets")
        shutil.move(first.folder / f"data/database-{number}", other.folder / "data")
        for path in (other.folder, *other.folder.rglob("*")):
            os.chown(path, 65534, 65534)
    await asyncio.gather(
        first.up("up", "proxy", "introducer", "league:1", "database:1", "etcd"),
        others[0].up("up", "league:2", "database:2"),
        others[1].up("up", "database:3", "relay"),
    )


async def lose_both_standbys(machines: dict[str, Stack], proxy: Proxy, primary: str) -> None:
    race = await proxy.race(keys(SEATS))
    await asyncio.gather(*(it.cut_power(f"database:{label}") for label, it in machines.items() if label != primary))
    # For longer than any of the league's time-outs, and than Patroni takes to notice.
    for _ in range(2):
        answer = await proxy.hand_in(race, race.start().finish(range(SEATS)))
        assert "state" not in answer, "a receipt rests on one disk"
    say("with no standby, nothing is confirmed")


async def restore_an_old_disk(machines: dict[str, Stack], crowd: Crowd) -> None:
    """All lose power, and the primary is back first, with a disk that lacks a few seconds."""
    primary = await machines["1"].primary()
    stack, part = machines[primary], f"database:{primary}"
    disk, snapshot = stack.folder / f"data/database-{primary}/postgres", stack.rig.work / "snapshot"
    stack.signal(SIGSTOP, f"{part}/postgres")
    assert (await stack.rig.program("cp", "-a", disk, snapshot))[0] == 0
    stack.signal(SIGCONT, f"{part}/postgres")
    await crowd.normal()
    await lose_both_standbys(machines, crowd.proxy, primary)
    await stack.cut_power(part)
    shutil.rmtree(disk)
    snapshot.rename(disk)
    log, before = stack.folder / f"logs/database-{primary}.log", len(stack.promotions())
    log.write_text("")
    await stack.do("ctl", "start", part)
    await until(lambda: log.read_text().count("is at Position") > 3 or len(stack.promotions()) > before, "it is down")
    assert len(stack.promotions()) == before, "an old disk is promoted"
    await asyncio.gather(*(it.do("ctl", "start", f"database:{n}") for n, it in machines.items() if n != primary))
    await crowd.normal()
    await stack.primary()
    say("a primary with an old disk has waited for the others, and caught up")


async def usurp(machines: dict[str, Stack], crowd: Crowd) -> None:
    """A primary that hung wakes with the lock, after its successor has confirmed races."""
    first, old = machines["1"], await machines["1"].primary()
    rest, part = [it for label, it in machines.items() if label != old], f"database:{old}"
    files = {"ca": "authority.pem", "cert": "inner.pem", "key": "inner.pem.key"}
    etcdctl = ["with", "env", "ETCDCTL_API=2", "etcdctl"]
    etcdctl += [f"--{flag}-file={first.folder}/run/{name}" for flag, name in files.items()]
    primaries: list[str] = []

    async def has_a_successor() -> bool:
        primaries[:] = await first.databases("primary")
        return bool(primaries)

    def refusals() -> list[bool]:
        logs = (it.folder / f"logs/database-{it.folder.name[-1]}.log" for it in rest)
        return ["The primary is older" in it.read_text() for it in logs]

    def hangs_between_rounds() -> bool:
        """If it woke in the middle of a request to etcd, it might step down by itself."""
        log = machines[old].folder / f"logs/database-{old}.log"
        machines[old].signal(SIGSTOP, part)
        if log.read_text().endswith("the leader with the lock\n") and time.time() - log.stat().st_mtime < 0.25:
            return True
        machines[old].signal(SIGCONT, part)
        return False

    await until(hangs_between_rounds, "Patroni is never idle")
    await until(has_a_successor, "nobody is promoted")
    [successor] = primaries
    await crowd.normal()
    await first.do(*etcdctl, "set", "--ttl=60", "/service/league/leader", f"database-{old}")
    machines[old].signal(SIGCONT, part)
    await until(lambda: all(refusals()), "the others are rewound")
    await machines[old].do("ctl", "stop", part)

    async def is_put_right() -> bool:
        """If it has struck the others off as synchronous, none is promoted unasked."""
        failover = ("with", "patronictl", "failover", "--force", f"--candidate=database-{successor}")
        if not await has_a_successor():
            await first.rig.program(*first.command, *failover)
        return await has_a_successor()

    await until(is_put_right, "its successor can't be promoted again")
    await crowd.normal()
    await machines[old].do("ctl", "start", part)
    await first.primary()
    say("an old primary has taken the lock, and nobody has followed it")


async def trial(machines: dict[str, Stack]) -> None:
    first = machines["1"]
    await make_mistakes(first)
    first.edit("league_flags = []", FLAGS)
    await first.up()
    say("all is up")
    await refuses(first, "is running already")
    await check_privacy(first)
    async with Proxy(first) as proxy:
        crowd = Crowd(proxy, 2)
        await crowd.normal()
        await first.do("with", "sh", "-c", 'pg_dump --format=custom --file=league.dump "$SKIDLINE_DATABASE"')
        say("it serves, and is backed up")
        first.process.send_signal(SIGINT)
        await first.has_stopped()
        say("Ctrl-C has stopped it under load")

        (first.folder / "secrets").rename(first.folder / "mislaid")
        await refuses(first, "has data but no secrets")
        (first.folder / "mislaid").rename(first.folder / "secrets")
        await spread(*machines.values())
        await crowd.normal()
        say("it is up again, on three machines")
        await restore_an_old_disk(machines, crowd)
        await usurp(machines, crowd)
        await crowd.stop()
        await crowd.audit()
    # This leaves its server with no Patroni to stop it.
    await machines["3"].do("ctl", "signal", "KILL", "database:3")
    machines["3"].process.send_signal(SIGINT)
    await machines["3"].has_stopped()
    for stack in (machines["2"], first):
        await stack.do("down")
        await stack.has_stopped()
    say("all has stopped")


async def main(binary: str) -> None:
    async with Rig(binary) as rig:
        root = check_out(rig)
        machines = {label: Stack(rig, f"machine-{label}", root, NOBODY) for label in "123"}
        try:
            await asyncio.wait_for(trial(machines), 800)
        except BaseException:
            for stack in machines.values():
                stack.show_logs()
            raise


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
