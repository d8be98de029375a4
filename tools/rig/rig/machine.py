"""A seat's machine: its disk, and the knobs that c/shim.c turns inside its process."""

import json
import os
import shutil
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

SLEPT_NS, WALL_NS, SEND_ERRNO, WRITE_MS, FSYNC_MS, HANGS = range(6)


class Machine:
    def __init__(self, folder, seat):
        self.folder, self.seat = folder, seat
        self.data, self.backup, self.shim = (folder / f"{name}-{seat}" for name in ("data", "old", "shim"))
        self.knobs, self.is_mounted = [0] * 8, False
        self.shim.write_bytes(bytes(64))

    def turn(self, knob, value):
        self.knobs[knob] = int(value)
        with open(self.shim, "r+b") as file:
            file.seek(8 * knob)
            file.write(struct.pack("q", int(value)))

    def on_disk(self):
        """What another process would find there at this moment."""
        statement, replay = None, self.data / "inputs.replay"
        with suppress(OSError, ValueError):
            if (self.data / "result.json").is_file():
                statement = json.loads((self.data / "result.json").read_text())["statement"]
        return dict(
            statement=statement,
            record=(self.data / "abandonment.json").is_file(),
            replay=replay.stat().st_size if replay.is_file() else None,
        )

    def back_up(self):
        self.backup.mkdir(exist_ok=True)
        with suppress(FileNotFoundError, shutil.Error):  # the peer is at work in there
            shutil.copytree(self.data, self.backup, dirs_exist_ok=True)

    def replace_disk(self, disk, life, rng):
        """The disk that is lost stays beside it, since a result on it counts too."""
        if disk != "keep" and self.data.exists():
            lost = self.data.rename(self.folder / f"lost-{self.seat}-{life}")
            if disk == "torn":  # every file cut short, as after a power cut on a careless disk
                shutil.copytree(lost, self.data)
                for file in filter(Path.is_file, self.data.rglob("*")):
                    os.truncate(file, rng.randrange(file.stat().st_size + 1))
        if disk == "empty":  # a new machine, with only a copy of the key
            for beside in self.folder.glob(f"{self.seat}.key.*"):
                shutil.rmtree(beside) if beside.is_dir() else beside.unlink()
        if disk == "old" and self.backup.exists():
            shutil.copytree(self.backup, self.data)

    def refuse_result(self):
        """The write of the result gets ENOSPC."""
        (self.data / "result.json.partial").symlink_to("/dev/full")

    def mount(self):
        self.data.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", self.data])
        self.is_mounted = True

    def fill(self):
        assert self.is_mounted
        with suppress(OSError), open(self.data / "ballast", "wb", buffering=0) as ballast:
            while ballast.write(bytes(4096)):
                pass

    def remount_read_only(self):
        subprocess.check_call(["mount", "-o", "remount,ro", self.data])

    def close(self):
        if self.is_mounted:
            kept = shutil.copytree(self.data, self.folder / "kept", ignore=shutil.ignore_patterns("ballast"))
            subprocess.check_call(["umount", self.data])
            self.data.rmdir()
            kept.rename(self.data)
