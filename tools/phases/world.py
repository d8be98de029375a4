"""The hosts as network namespaces on this machine, with no way out, and their faults."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from faults import CUT_SECONDS, Fault
from job import HERE, Host, Job, plan
from part import until

# The league is in the first. wire.c has the delays between them.
REGIONS = ("near", "middle", "far")
# One way, for what a host sends: delay and jitter in ms, and loss in percent.
LINES = {"server": "0:0:0", "relay": "4:0:0", "wired": "15:2:0.1", "wireless": "18:10:1"}


def hosts(has_a_load: bool) -> list[Host]:
    """Each region has two relays and eight homes."""
    kinds = [(role, "", "") for role in ["database"] * 3 + ["copy"] * 2 + ["proxy"]]
    for region in REGIONS:
        kinds += [("relay", region, "")] * 2 + [("home", region, "wired")] * 3 + [("home", region, "wireless")] * 5
    kinds += [("load", "", "")] * has_a_load
    return [Host(role, f"198.51.100.{n}", *rest) for n, (role, *rest) in enumerate(kinds, 1)]


def space(host: Host) -> str:
    return f"phases{os.getpid()}-{host.name}"


def kill(host: Host) -> None:
    subprocess.call(f"ip netns pids {space(host)} | xargs -r kill -9 2>/dev/null", shell=True)


@dataclass
class World:
    job: Job
    wire: subprocess.Popen[bytes]

    def aim(self, fault: Fault) -> Fault:
        """A host is given by its number among those of its kind, from 1."""
        role = {"primary": "database"}.get(fault.kind, fault.kind)
        targets = {str(n): it.name for n, it in enumerate(self.job.all(role)[: 1 if role == "database" else None], 1)}
        targets |= {it: it for it in REGIONS if fault.kind == "region"}
        if fault.target not in targets:
            raise SystemExit(f"the target of a fault of kind {fault.kind} is one of {', '.join(targets)}")
        return replace(fault, target=targets[fault.target])

    def strike(self, fault: Fault) -> None:
        if fault.kind == "region":
            assert self.wire.stdin
            self.wire.stdin.write(f"{REGIONS.index(fault.target)} {1000 * CUT_SECONDS}\n".encode())
            return
        host = self.job.host(fault.target)
        if fault.kind != "copy":
            # So that nobody is told.
            subprocess.check_call(["ip", "-n", space(host), "link", "set", "wire", "down"])
        kill(host)


@contextmanager
def joined(job: Job, scratch: Path) -> Iterator[World]:
    subprocess.check_call(["cc", "-O2", "-o", scratch / "wire", HERE / "wire.c"])
    ends = [
        f"{space(it)}:{REGIONS.index(it.region or 'near')}:{LINES.get(it.line or it.role, LINES['server'])}"
        for it in job.hosts
    ]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        for it in job.hosts:
            subprocess.check_call(["ip", "netns", "add", space(it)])
        # It ends with its input.
        with subprocess.Popen(
            [scratch / "wire", *ends], 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        ) as wire:
            if not (wire.stdout and wire.stdout.readline()):
                raise SystemExit("the namespaces can't be joined")
            for it in job.hosts:
                steps = f"link set lo up\naddress add {it.name}/24 dev wire\nlink set wire up txqueuelen 5000\n"
                subprocess.run(["ip", "-n", space(it), "-batch", "-"], input=steps, text=True, check=True)
            yield World(job, wire)
    finally:
        for it in job.hosts:
            kill(it)
            subprocess.call(["ip", "netns", "delete", space(it)])


def run_here(given: Namespace, shape: list[str]) -> tuple[Job, list[str]]:
    """Gives the faults as they happened."""
    faults = sorted(map(Fault.parse, given.fault), key=lambda it: it.at)
    job, struck = plan(given.folder, hosts(given.rate > 0), given.seconds, given.programs), []
    with tempfile.TemporaryDirectory() as scratch, joined(job, Path(scratch)) as world:
        faults = list(map(world.aim, faults))
        os.chmod(scratch, 0o755)

        def start(host: Host, at: float = 0) -> subprocess.Popen[bytes]:
            words = ["ip", "netns", "exec", space(host), str(HERE / "run"), "host", str(job.folder), host.name, *shape]
            words += [f"--programs={given.programs}", f"--out={job.folder}", f"--data={scratch}", f"--at={at}"]
            # Linux shares out the cores by session, and each is to be as a machine of its own.
            return subprocess.Popen(
                words, env=os.environ | {"SHARED_BUFFERS": "128MB"}, stdin=subprocess.DEVNULL, start_new_session=True
            )

        servers, proxy = [start(it) for it in job.hosts if it.role not in ("home", "load")], job.all("proxy")[0]

        def serves() -> bytes:
            if any(it.poll() is not None for it in servers):
                raise SystemExit(f"a server has ended: see its log in {job.folder}")
            return subprocess.check_output(["ip", "netns", "exec", space(proxy), "ss", "-Htln", f"src {proxy.at}"])

        until("the proxy listens", serves)
        began = time.time() + 6
        clients = [start(it, began) for it in job.hosts if it.role in ("home", "load")]
        for fault in faults:
            time.sleep(max(0, began + fault.at / 1000 - time.time()))
            struck.append(str(replace(fault, at=1000 * time.time())))
            world.strike(fault)
        for client in clients:
            client.wait()
    (job.folder / "faults").write_text(" ".join(struck))
    return job, struck
