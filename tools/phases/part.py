"""What every host has while it does its part: its folders, its programs, and a record of how busy it is."""

import json
import os
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from job import Host, Job

SAMPLE_SECONDS = 2
PROGRAMS = ("skidline-online", "skidline-league", "haproxy", "postgres", "turnserver")


@dataclass(frozen=True)
class Part:
    job: Job
    host: Host
    programs: Path
    out: Path
    data: Path

    @property
    def address(self) -> str:
        return socket.gethostbyname(self.host.name)

    def start(self, words: Sequence[object], log: Path, **env: str) -> subprocess.Popen[bytes]:
        own = {name: it for name, it in os.environ.items() if not name.lower().endswith("_proxy")}
        with log.open("ab") as out:
            return subprocess.Popen(
                list(map(str, words)), env=own | env, stdin=subprocess.DEVNULL, stdout=out, stderr=out
            )

    def keep_sampling(self) -> None:
        def sample_all() -> None:
            with (self.out / "samples.jsonl").open("a", buffering=1) as file:
                while True:
                    print(json.dumps(sample()), file=file)
                    time.sleep(SAMPLE_SECONDS)

        threading.Thread(target=sample_all, daemon=True).start()


def sample() -> dict[str, float]:
    """Seconds of CPU so far. Only the programs of this network namespace count, as one machine may stand for many."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    spent = Counter({"all": sum(ticks), "idle": ticks[3] + ticks[4], "stolen": ticks[7]})
    own = os.readlink("/proc/self/ns/net")
    for process in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            if os.readlink(f"/proc/{process}/ns/net") == own:
                name, _, rest = Path(f"/proc/{process}/stat").read_text().partition("(")[2].rpartition(")")
                spent[name] += sum(map(int, rest.split()[11:15])) if name in PROGRAMS else 0
    return {"at": time.time(), **{name: it / 100 for name, it in spent.items() if it}}


def round_trip_ms(at: str, patience: float = 1) -> float | None:
    name, port = at.split(":")
    with suppress(OSError):
        address, began = socket.gethostbyname(name), time.monotonic()
        socket.create_connection((address, int(port)), patience).close()
        return 1000 * (time.monotonic() - began)
    return None


def until(what: str, is_so: Callable[[], object], patience: float = 600) -> None:
    end = time.monotonic() + patience
    while not is_so():
        if time.monotonic() > end:
            raise SystemExit(f"gave up waiting until {what}")
        time.sleep(0.2)
