"""The machines of a timed league, as network namespaces on this one. They have no way out."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Line:
    """One way, for what a machine sends."""

    delay_ms: float
    jitter_ms: float
    loss_percent: float


SERVER, RELAY = Line(0, 0, 0), Line(4, 0, 0)
HOMES = [Line(15, 2, 0.1)] * 3 + [Line(18, 10, 1)] * 5


@dataclass(frozen=True)
class Machine:
    number: int
    region: int
    line: Line

    @property
    def space(self) -> str:
        return f"phases{os.getpid()}-{self.number}"

    @property
    def address(self) -> str:
        return f"198.51.100.{self.number}"

    def start(self, words: list[str], log: Path, **env: str) -> subprocess.Popen[bytes]:
        own = {name: it for name, it in os.environ.items() if not name.lower().endswith("_proxy")}
        # Linux shares out the cores by session, and each is to be as a machine of its own.
        with log.open("ab") as out:
            words = ["ip", "netns", "exec", self.space, *words]
            return subprocess.Popen(words, env=own | env, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)

    def run(self, *words: str) -> str:
        return subprocess.check_output(["ip", "netns", "exec", self.space, *words], text=True)


@dataclass
class World:
    league: Machine
    relays: list[Machine]
    homes: list[Machine]


@contextmanager
def on_this_machine(regions: list[int], scratch: Path) -> Iterator[World]:
    """The league is in region 0. Each region has two relays and eight homes."""
    places = [(0, SERVER)] + [(region, line) for region in regions for line in [RELAY] * 2 + HOMES]
    machines = [Machine(at + 1, *it) for at, it in enumerate(places)]
    subprocess.check_call(["cc", "-O2", "-o", scratch / "wire", Path(__file__).with_name("wire.c")])
    ends = [f"{it.space}:{it.region}:{it.line.delay_ms}:{it.line.jitter_ms}:{it.line.loss_percent}" for it in machines]
    try:
        for it in machines:
            subprocess.check_call(["ip", "netns", "add", it.space])
        # It ends up in the last namespace, and so ends with that.
        wire = subprocess.Popen([scratch / "wire", *ends], stdout=subprocess.PIPE, start_new_session=True)
        if not (wire.stdout and wire.stdout.readline()):
            raise SystemExit("the namespaces can't be joined")
        for it in machines:
            steps = f"link set lo up\naddress add {it.address}/24 dev wire\nlink set wire up txqueuelen 5000\n"
            subprocess.run(["ip", "-n", it.space, "-batch", "-"], input=steps, text=True, check=True)
        yield World(machines[0], *([it for it in machines if it.line in lines] for lines in ([RELAY], HOMES)))
    finally:
        for it in machines:
            subprocess.call(f"ip netns pids {it.space} | xargs -r kill -9; ip netns delete {it.space}", shell=True)
