"""Runs one case: a `skidline peer` for each seat, behind c/proxy.c. It judges nothing.

Every fault, printed line and exit goes to record.jsonl with its time, and each announcement with what was on the disk.
"""

import json
import os
import re
import selectors
import signal
import socket
import subprocess
import time
from collections import Counter

from . import machine
from .machine import Machine
from .witness import Witness

NOBODY = 65534  # root ignores a read-only folder, so such a race is run as this user
COUNTDOWN_S = 1.5
WITNESS_US = 250_000  # how often the kernel is asked who has waited for a CPU
CERTIFIED = re.compile(rb'"checkpoint","frame":(\d+),')
STARTED = re.compile(r"\bstarted\b.* seats=")
SIGNALS = dict(stop=signal.SIGSTOP, cont=signal.SIGCONT, quit=signal.SIGINT, kill=signal.SIGKILL, term=signal.SIGTERM)


def microseconds():
    return time.monotonic_ns() // 1000  # the clock of the traces


class Race:
    """`folder` is beside the programs, which the peers find as ../NAME."""

    def __init__(self, folder, case):
        self.folder, self.case, self.seats = folder, case, range(case.n)
        self.net = f"127.{64 + os.getpid() // 256 % 128}.{os.getpid() % 256}."
        needs_user = os.geteuid() == 0 and any(verb == "read-only" for _, _, verb, _ in case.steps)
        self.user = NOBODY if needs_user else None
        self.peers, self.lives, self.cuts, self.stopped, self.tails = {}, Counter(), Counter(), {}, {}
        self.waiting = {}  # first processes that have announced their life, and have no roster yet
        self.pipes, self.proxy = selectors.DefaultSelector(), None
        # What a step can be timed from: before (the launch), launch, begun (the start is agreed), start (frame 0),
        # finish (the last frame is certified), print (the first ending), printS and endedS (those of seat S).
        self.moments = {}
        self.witness, self.witnessed = Witness(), microseconds()
        folder.mkdir()
        self.record = open(folder / "record.jsonl", "w")
        self.machines = [Machine(folder, s) for s in self.seats]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for peer in [*self.peers.values(), *self.waiting.values()]:
            peer.kill()
            peer.wait()
        for it in self.machines:
            it.close()
        self.record.close()
        if self.proxy:
            self.proxy.stdin.close()
            assert self.proxy.wait() == 0, "the proxy failed"

    def set_up(self):
        case = self.case
        self.start_proxy()
        for s in case.tmpfs:
            self.machines[s].mount()
        self.keys = [self.tool("keygen", f"{s}.key").strip() for s in self.seats]
        if case.earlier_race:
            self.run_earlier_race()
        for path in [self.folder, *self.folder.iterdir()] if self.user else ():
            os.chown(path, self.user, -1)
        for _, _, verb, argument in (step for step in case.steps if step[1] == "before"):
            self.do(verb, argument)
        self.waiting = {s: self.spawn(s, "--announce") for s in self.seats}
        self.write_roster("roster.json", self.folder.name, self.waiting.values(), case.start_within)
        self.moments["launch"] = time.monotonic()
        self.note("launch")
        for s in case.others(case.late):
            self.launch(s)
            time.sleep(case.rng.uniform(0, case.stagger))

    def run(self):
        self.set_up()
        case, last_step = self.case, self.moments["launch"]
        steps = sorted((step for step in case.steps if step[1] != "before"), key=lambda step: step[0])
        while (now := time.monotonic()) < last_step + 2 * case.seconds + 75:
            self.note_starvation()
            is_watching = self.watch_for_moments(now, any(step[1] == "finish" for step in steps))
            timed = [(self.moments[step[1]] + step[0], step) for step in steps if step[1] in self.moments]
            for step in [step for due, step in timed if due <= now]:
                steps.remove(step)
                self.do(*step[2:])
                last_step = now
            if not self.pipes.get_map() and not any(step[2].startswith(("restart", "launch")) for _, step in timed):
                break
            self.listen(max(0, min([0.015 if is_watching else 0.3, *(due - now for due, _ in timed)])))
        for s in filter(self.is_alive, self.seats):
            self.note("hung", seat=s)

    def tool(self, *words):
        return subprocess.check_output(["../skidline", *words], cwd=self.folder, text=True)

    def note(self, what, **keys):
        print(json.dumps(dict(t=microseconds(), what=what, **keys)), file=self.record, flush=True)

    def write_roster(self, name, race, peers, start_within=0):
        """Of the lives that `peers` announce. The addresses are the proxy's."""
        entries = [peer.stdout.readline().decode().split("@")[0] for peer in peers]
        words = [f"{entry}@{self.net}{101 + s}:19100" for s, entry in enumerate(entries)]
        self.tool("roster", *words, "--race", race, "--out", name)
        if start_within:
            time.sleep((-time.time() - start_within) % 1)  # the deadline is in whole seconds
            roster = json.loads((self.folder / name).read_text())
            (self.folder / name).write_text(json.dumps(roster | {"start_by": round(time.time() + start_within)}))

    def peer_command(self, s, roster, seconds):
        files = f"--key {s}.key --roster {roster} --data data-{s}"
        return f"../skidline peer {files} --listen {self.net}{1 + s}:19000 --seconds {seconds}".split()

    def run_earlier_race(self):
        quiet = dict(cwd=self.folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        commands = [[*self.peer_command(s, "earlier.json", 3), "--announce"] for s in self.seats]
        peers = [subprocess.Popen(command, **quiet) for command in commands]
        self.write_roster("earlier.json", "earlier", peers)
        for peer in peers:
            peer.communicate()
        for s in self.seats:
            self.note("earlier", seat=s, disk=self.machines[s].on_disk())

    # ---- The network

    def start_proxy(self):
        command = ["../proxy", self.net + "0", str(self.case.rng.getrandbits(31)), "proxy.log", str(self.case.n)]
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.proxy = subprocess.Popen(command, cwd=self.folder, **pipes)
        assert self.proxy.stdout.readline() == "ready\n"
        if os.geteuid() == 0:  # an overload is meant for the peers, not for the network
            os.setpriority(os.PRIO_PROCESS, self.proxy.pid, -15)
        self.tell_proxy(self.case.setup)

    def tell_proxy(self, commands):
        self.proxy.stdin.write("".join(command + "\n" for command in commands))
        self.proxy.stdin.flush()

    def send_junk(self, s):
        rng = self.case.rng
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for _ in range(100):
                length = rng.choice([rng.randrange(40), rng.randrange(1300), rng.randrange(9000)])
                stranger.sendto(rng.randbytes(length), (f"{self.net}{1 + s}", 19000))

    # ---- The processes

    def is_alive(self, s):
        return s in self.peers and self.peers[s].poll() is None

    def note_starvation(self):
        if microseconds() - self.witnessed > WITNESS_US:
            since, self.witnessed, stolen = self.witnessed, microseconds(), self.witness.stolen()
            waits = [stolen + self.witness.queued(self.peers[s].pid) if self.is_alive(s) else 0 for s in self.seats]
            self.note("starved", since=since, us=waits)

    def spawn(self, s, *flags):
        case = self.case
        command = self.peer_command(s, f"roster-{s}.json", case.seconds)
        command += f"--trace seat-{s}.jsonl --state-bytes {case.state_bytes} --display-hz {case.hz}".split()
        command += f"--stick-bits {case.stick_bits} --presses-per-s {case.presses_per_s}".split()
        command += ["--input-delay", str(case.input_delay), "--pace", case.paces.get(s, "full")]
        preload = "../synclog.so" + " ../shim.so" * (s in case.shimmed)
        env = dict(SKIDLINE_LOG="info", LD_PRELOAD=preload, SHIM=f"shim-{s}")
        env |= dict(SYNCLOG=f"sync-{s}.log", SYNCDELAY=str(case.sync_ms))
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        # In a group of its own, a stopped peer gets no SIGHUP when the shell that began all this exits.
        owner = dict(user=self.user, process_group=0)
        return subprocess.Popen([*command, *flags], cwd=self.folder, env=os.environ | env, **pipes, **owner)

    def launch(self, s):
        """Hands a seat the roster. Its first process has been waiting for that."""
        (self.folder / f"roster-{s}.json").symlink_to("roster.json")
        self.follow(s, self.waiting.pop(s), "first")

    def follow(self, s, peer, disk):
        self.peers[s] = peer
        peer.seat, peer.life, peer.open_pipes = s, self.lives[s], 2
        self.lives[s] += 1
        self.note("start", seat=s, life=peer.life, disk=disk)
        for pipe in (peer.stdout, peer.stderr):
            self.pipes.register(pipe, selectors.EVENT_READ, [peer, b""])

    def signal(self, s, verb):
        if self.is_alive(s):
            self.peers[s].send_signal(SIGNALS[verb])
            self.note("kill" if verb == "term" else verb, seat=s, signal=SIGNALS[verb])

    def restart(self, s, disk):
        self.signal(s, "kill")
        while s in self.peers and self.peers[s].open_pipes:
            self.listen(0.01)
        self.replace_disk(s, disk)
        self.follow(s, self.spawn(s), disk)

    def replace_disk(self, s, disk):
        self.machines[s].replace_disk(disk, self.lives[s], self.case.rng)

    def listen(self, timeout):
        for key, _ in self.pipes.select(timeout):
            peer, unfinished = key.data
            if news := os.read(key.fd, 65536):
                *lines, key.data[1] = (unfinished + news).split(b"\n")
                for line in lines:
                    self.hear(peer, "out" if key.fileobj is peer.stdout else "err", line.decode(errors="replace"))
            else:
                self.pipes.unregister(key.fileobj)
                key.fileobj.close()
                peer.open_pipes -= 1
                if not peer.open_pipes:
                    self.note("exit", seat=peer.seat, life=peer.life, code=peer.wait())

    def hear(self, peer, pipe, line):
        s, now = peer.seat, time.monotonic()
        announces = pipe == "out" or "the record of abandonment is" in line and "not saved" not in line
        if announces and s in self.case.kill_on_print and peer.life == 0 and peer.poll() is None:
            self.signal(s, "kill")
            self.moments.setdefault(f"print{s}", now)
        disk = dict(disk=self.machines[s].on_disk()) if announces else {}
        self.note(pipe, seat=s, life=peer.life, line=line, **disk)
        if pipe == "out":
            self.moments.setdefault("print", now)
        if STARTED.search(line) and "start" not in self.moments:
            self.moments.update(begun=now, start=now + COUNTDOWN_S)
        if "ended: the race was finished" in line:
            self.moments.setdefault(f"ended{s}", now)

    # ---- The steps

    def do(self, verb, argument):
        if verb == "proxy":
            self.tell_proxy(argument)
        elif verb in ("cut", "heal"):
            self.cuts.update({link: 1 if verb == "cut" else -1 for link in argument})
            self.note(verb, links=argument)
            self.tell_proxy(f"path {a} {b} cut {self.cuts[a, b]}" for a, b in argument)
        elif verb == "poke":
            self.machines[argument[0]].turn(*argument[1:])
        else:
            for s in argument:
                self.do_to_seat(verb, s, self.machines[s])

    def do_to_seat(self, verb, s, its):
        match verb:
            case "stop":
                self.signal(s, verb)
                self.stopped[s] = time.monotonic_ns()
            case "wake":  # from a suspend, which CLOCK_MONOTONIC leaves out
                slept = time.monotonic_ns() - self.stopped[s] - 20_000_000
                its.turn(machine.SLEPT_NS, its.knobs[machine.SLEPT_NS] + slept)
                self.signal(s, "cont")
            case "hang" | "unhang":  # to the race, a pause
                its.turn(machine.HANGS, verb == "hang")
                self.note("stop" if verb == "hang" else "cont", seat=s, hung=True)
            case "cont" | "quit" | "kill" | "term":
                self.signal(s, verb)
            case "restart-keep" | "restart-old" | "restart-empty" | "restart-torn":
                self.restart(s, verb.removeprefix("restart-"))
            case "launch":
                self.launch(s)
            case "junk":
                self.send_junk(s)
            case "copy":
                its.back_up()
            case "refuse-result":
                its.refuse_result()
            case "read-only":
                its.data.chmod(0o555)
            case "fill":
                its.fill()
            case "remount-read-only":
                its.remount_read_only()
            case _:
                raise ValueError(verb)

    def watch_for_moments(self, now, needs_finish):
        """Says whether one may come at any time now."""
        moments = self.moments
        if "start" not in moments:
            if shown := self.first_show():  # no log has told of the start
                moments.update(begun=shown - COUNTDOWN_S, start=shown)
            return True
        if "finish" in moments or not needs_finish or now < moments["start"] + 0.7 * self.case.seconds:
            return False
        if "print" in moments or self.has_finished():
            moments["finish"] = now
        return True

    def traces(self):
        return self.folder.glob("seat-*.jsonl")

    def first_show(self):
        for path in self.traces():
            for line in path.read_text().split("\n")[:-1]:
                if '"show"' in line and line.endswith("}"):
                    return json.loads(line)["t"] / 1e6

    def has_finished(self):
        """Whether a seat has certified the last frame, which but for 1 race in 120 is no regular checkpoint."""
        for path in self.traces():
            tail = self.tails[path] = self.tails.get(path) or open(path, "rb")
            if any(int(frame) % 120 for frame in CERTIFIED.findall(tail.read())):
                return True
