"""Runs one race of `skidline peer` processes behind the proxy, with signals and disks of its own."""

import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import time
from contextlib import suppress

from . import codec, draw
from .proxy import Proxy, now
from .record import SECOND
from .signing import Binding

STRACE = "strace -f --seccomp-bpf -qq -ttt -T -y -e trace=fsync,fdatasync -e signal=none -o".split()


def stuck_disk(data):
    """Opening a pipe waits for a reader, and none comes."""
    data.mkdir()
    os.mkfifo(data / "inputs.replay")


def full_disk(data):
    data.mkdir()
    (data / "inputs.replay").symlink_to("/dev/full")
    (data / "result.json").mkdir()


def no_disk(data):
    data.touch()


BAD_DISKS = [stuck_disk, full_disk, no_disk]


def end_group(process):
    """Ends a process that was started in a session of its own, with its children."""
    if process.returncode is None:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def can_strace():
    return (
        bool(shutil.which("strace"))
        and subprocess.run([*STRACE, os.devnull, "true"], capture_output=True).returncode == 0
    )


class Rig:
    def __init__(self, binary, scenario, folder, seed):
        self.binary, self.scenario, self.folder, self.faults = binary, scenario, folder, scenario["fault"]
        self.rng, self.seats = random.Random(seed), range(scenario.get("players", 8))
        folder.mkdir(parents=True)
        (folder / "keys").mkdir()
        keys = [subprocess.check_output([binary, "keygen", self.key(seat)], text=True).strip() for seat in self.seats]
        self.seeds = [bytes.fromhex(self.key(seat).read_text()) for seat in self.seats]
        self.roster = {"race": f'audit "{seed}" \\ é', "keys": keys}
        self.own = scenario.get("rig", {})  # what no scenario can say
        (folder / "scenario.toml").write_text(draw.toml({key: it for key, it in scenario.items() if key != "rig"}))
        (folder / "rig.json").write_text(json.dumps(self.own))
        self.proxy = Proxy(scenario, self.rng, self.seeds)
        steady = [seat for seat in self.seats if not any(seat in fault["seats"] for fault in self.faults)]
        self.filling, self.copiers, self.tempers = self.own.get("filling", []), [], set()
        self.straced = [seat for seat in steady if seat not in self.filling][:1] if can_strace() else []
        for seat in self.filling:
            (folder / f"bad-disk.{seat}").touch()
        for seat, spoil in zip(steady[1:], self.rng.sample(BAD_DISKS, 3) if scenario["name"] == "disks" else []):
            (folder / f"bad-disk.{seat}").touch()
            spoil(self.data(seat))
        self.peers, self.agenda, self.mishaps = {}, [], []
        self.waiting = {}  # first processes that have announced their life, and have no roster yet
        self.disks = [[(0, {})] for _ in self.seats]  # what each had on it, and when
        self.wall_offset = time.time_ns() // 1000 - now()
        self.watched, self.cued = 0, set()

    def key(self, seat):
        return self.folder / "keys" / str(seat)

    def data(self, seat):
        return self.folder / f"data-{seat}"

    def at(self, t, action, *arguments):
        self.agenda.append((t, action, arguments))

    def run(self):
        try:
            self.race()
        finally:
            for peer in [*self.peers.values(), *self.waiting.values()]:
                end_group(peer)
            self.proxy.close()
            for copier in self.copiers:
                copier.communicate()
        (self.folder / "proxy-held.json").write_text(json.dumps(self.proxy.holds))
        for seat in self.seats:
            self.keep_replay(seat)
            for name in ("result.json", "abandonment.json"):
                if (self.data(seat) / name).is_file():
                    shutil.copy2(self.data(seat) / name, self.folder / f"seat-{seat}.{name}")

    def enrol(self):
        """Launches every seat's first process, and writes the roster of their lives."""
        for seat in self.seats:
            self.waiting[seat] = self.spawn(seat)
        self.roster["first_lives"] = [self.announced_life(seat) for seat in self.seats]
        (self.folder / "roster.json").write_text(json.dumps(self.roster))
        self.proxy.bind(Binding(self.roster))

    def announced_life(self, seat):
        while not (entry := re.match(r"\w+\+(\w+)\n", (self.folder / f"output-{seat}").read_text())):
            assert self.waiting[seat].poll() is None, f"seat {seat} announced no life"
            time.sleep(0.01)
        return entry[1]

    def race(self):
        self.enrol()
        absent = {seat for fault in self.faults if fault["kind"] == "absent" for seat in fault["seats"]}
        starts = {seat: now() + self.rng.randrange(SECOND // 2) for seat in self.seats if seat not in absent}
        for seat, t in starts.items():
            self.at(t, self.start, seat)
        for index, fault in enumerate(self.faults):
            if fault.get("at_start") or fault["kind"] == "absent":
                self.at(max(starts.values()) + SECOND // 10, self.begin_fault, index)
        deadline, looked = now() + (2 * self.scenario["seconds"] + 100) * SECOND, 0
        while now() < deadline:
            self.proxy.turn()
            if now() - looked > SECOND / 100:
                looked = now()
                self.look()
                waiting = any(action in (self.start, self.end_fault) for _, action, _ in self.agenda)
                if not waiting and not self.running():
                    return
        self.mishaps.append(f"seats {self.running()} hung")

    def running(self):
        """A seat that is paused for good is not waited for."""
        stopped = {seat for f in self.proxy.faults.values() if f["kind"] == "pause" for seat in f["seats"]}
        return [seat for seat, peer in self.peers.items() if peer.poll() is None and seat not in stopped]

    def look(self):
        for entry in sorted((entry for entry in self.agenda if entry[0] <= now()), key=lambda entry: entry[0]):
            self.agenda.remove(entry)
            entry[1](*entry[2])
        for seat, peer in list(self.peers.items()):
            if peer.poll() is not None:
                if peer.returncode not in (0, -signal.SIGINT, *[130] * (peer in self.tempers)):
                    self.mishaps.append(f"seat {seat} exited with {peer.returncode}")
                del self.peers[seat]
            if now() - self.disks[seat][-1][0] > SECOND:
                self.disks[seat].append((now(), self.read_disk(seat)))
        self.watch_wire()

    def read_disk(self, seat):
        files = {}
        for path in self.data(seat).glob("*"):
            with suppress(FileNotFoundError):
                files |= {path.name: path.read_bytes()} if path.is_file() else {}
        return files

    def watch_wire(self):
        """Traces are written late, so faults are timed by the wire: frame 0's input, and the last checkpoint."""
        fresh, self.watched = self.proxy.seen[self.watched :], len(self.proxy.seen)
        for datagram in (
            datagram for datagram in fresh if datagram.receiver == (datagram.sender + 1) % len(self.seats)
        ):
            for kind, part in map(codec.variant, codec.parts(datagram.data)):
                if kind == "same" and part[1] >= 6:
                    self.cue("at_s")
                elif kind == "gossip" and "checkpoint" in part:
                    frame = part["checkpoint"]["body"]["checkpoint"]["frame"]
                    if frame % 120:
                        self.cue("at_finish")

    def cue(self, key):
        for index, fault in enumerate(self.faults):
            if key in fault and fault["kind"] != "absent" and key not in self.cued:
                self.at(now() + fault.get("at_s", 0) * SECOND, self.begin_fault, index)
        if key == "at_s" and key not in self.cued and self.filling:
            full = now() + self.own["full_at_s"] * SECOND
            self.at(full, self.limit_files, 100)
            self.at(full + self.own.get("full_for_s", 1000) * SECOND, self.limit_files, resource.RLIM_INFINITY)
        self.cued.add(key)

    def limit_files(self, size):
        """As on a disk that has filled up, the replay takes no more, and a new file is cut short."""
        for peer in (self.peers[seat] for seat in self.filling if seat in self.peers):
            with suppress(ProcessLookupError):
                resource.prlimit(peer.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def piped_to(self, path):
        """No such limit holds for a pipe."""
        with open(path, "ab") as file:
            self.copiers.append(subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file))
        return self.copiers[-1].stdin.fileno()

    def start(self, seat):
        """A seat's first process has been waiting for its roster."""
        if seat in self.waiting:
            (self.folder / f"roster-{seat}.json").symlink_to("roster.json")
        self.peers[seat] = self.waiting.pop(seat, None) or self.spawn(seat)

    def spawn(self, seat):
        game, trace = self.scenario["game"], self.folder / f"seat-{seat}.jsonl"
        pipes = [self.piped_to(trace), self.piped_to(self.folder / f"output-{seat}")] if seat in self.filling else []
        command = [self.binary, "peer", "--announce", "--key", self.key(seat)]
        command += ["--roster", self.folder / f"roster-{seat}.json"]
        command += ["--data", self.data(seat), "--listen", "127.0.0.1:0"]
        command += ["--trace", f"/dev/fd/{pipes[0]}" if pipes else trace]
        command += [f"--seconds={self.scenario['seconds']}", f"--state-bytes={game['state_bytes']}"]
        command += [f"--presses-per-s={game['presses_per_s']}", f"--stick-bits={game.get('stick_bits', 0)}"]
        command += [f"--peer={other}={self.proxy.address(seat, other)}" for other in self.seats if other != seat]
        if seat in self.straced:
            command = [*STRACE, self.folder / f"syncs-{seat}", *command]
        with open(self.folder / f"output-{seat}", "ab") as output:
            output = pipes[1] if pipes else output
            # Python ignores SIGXFSZ, and a peer that inherits that gets an error for a write beyond the limit.
            return subprocess.Popen(
                command, stdout=output, stderr=output, start_new_session=True, pass_fds=pipes, restore_signals=not pipes
            )

    def signal(self, seat, number):
        if seat in self.peers:
            self.peers[seat].send_signal(number)

    def note(self, index, on):
        with open(self.folder / "faults.jsonl", "a") as file:
            print(json.dumps({"t": now(), "fault": index, "on": on}), file=file)

    def begin_fault(self, index):
        fault = self.proxy.faults[index] = self.faults[index]
        self.note(index, True)
        for seat in fault["seats"]:
            if fault["kind"] == "kill" and seat in self.peers and self.scenario["name"] == "temper":
                self.tempers.add(self.peers[seat])
                self.signal(seat, signal.SIGINT)
                self.at(now() + SECOND, self.must_be_gone, seat, self.peers[seat])
            elif fault["kind"] == "kill" and seat in self.peers:
                end_group(self.peers.pop(seat))
                self.swap_disk(seat, fault["disk"])
            elif fault["kind"] in ("pause", "quit"):
                self.signal(seat, signal.SIGSTOP if fault["kind"] == "pause" else signal.SIGINT)
        if "for_s" in fault:
            self.at(now() + fault["for_s"] * SECOND, self.end_fault, index)

    def must_be_gone(self, seat, peer):
        self.mishaps += [f"seat {seat} outlived a second SIGINT"] if peer.poll() is None else []

    def end_fault(self, index):
        fault = self.proxy.faults.pop(index)
        self.note(index, False)
        for seat in fault["seats"]:
            still = {f["kind"] for f in self.proxy.faults.values() if seat in f["seats"]}
            if fault["kind"] == "pause" and "pause" not in still:
                self.signal(seat, signal.SIGCONT)
            elif fault["kind"] == "kill" and seat not in self.peers and not still & {"kill", "absent"}:
                if "quit" not in still or self.scenario["name"] == "temper":
                    self.start(seat)

    def swap_disk(self, seat, disk):
        if disk == "keep":
            return
        old = [files for t, files in self.disks[seat] if t <= now() - 5 * SECOND][-1] if disk == "old" else {}
        self.keep_replay(seat)
        shutil.rmtree(self.data(seat), ignore_errors=True)
        self.data(seat).mkdir()
        for name, content in old.items():
            (self.data(seat) / name).write_bytes(content)

    def keep_replay(self, seat):
        with open(self.folder / f"seat-{seat}.replay", "ab") as file:
            file.write(self.read_disk(seat).get("inputs.replay", b""))
