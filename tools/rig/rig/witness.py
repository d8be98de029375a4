"""What the kernel knows of a process that got no CPU. A peer that blocks by its own fault says `held` too."""

import os
from contextlib import suppress
from pathlib import Path


class Witness:
    """Each figure is in microseconds, since it was last asked for."""

    def __init__(self) -> None:
        self.totals: dict[Path, int] = {}
        self.stolen()

    def stolen(self) -> int:
        """From a virtual machine, by its host."""
        path = Path("/proc/stat")
        return self.gain(path, int(path.read_text().split()[8]) * 1_000_000 // os.sysconf("SC_CLK_TCK"))

    def queued(self, pid: int) -> int:
        """The longest that one of its threads was ready to run, and not run."""
        gains = [0]
        with suppress(FileNotFoundError, ProcessLookupError):  # a thread may end at any time
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                gains.append(self.gain(path, int(path.read_text().split()[1]) // 1000))
        return max(gains)

    def gain(self, path: Path, total: int) -> int:
        before, self.totals[path] = self.totals.get(path, 0), total
        return total - before
