"""The blows of cases/crashes.py against `skidline join`, over iroh, ICE and TURN: tools/rig/run --online ...

Each player has a home behind real NAT, as in .ci/nat. This process is alone in its namespaces, with no way out, and
all that it starts ends with it. It leaves the folder as race.py does, for the same judge.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from . import cases
from .race import SIGNALS, Race, microseconds

ROOT = Path(__file__).resolve().parents[3]
SERVER = "198.51.100.1"
WALL_AHEAD_US = time.time_ns() // 1000 - microseconds()  # these traces are on the wall clock
# What a race itself writes. With the rest gone too, a player has no seat to come back to.
RACE_FILES = ("inputs.replay", "race.json", "result.json", "rulings.json", "abandonment.json", "held-up.json")
# What a home sends to anyone but the league and the relays.
COUNT_STRAYS = """table ip strays { chain out {
    type filter hook prerouting priority raw; iifname lan ip daddr != 198.51.100.1-198.51.100.3 counter;
}; }
"""


def inside(machine, *words):
    return ["ip", "netns", "exec", f"rig-world-{machine}", *map(str, words)]


class OnlineRace(Race):
    """Until the race is over, a `seat` is the number of a player: the league or the host deals the real ones."""

    def __exit__(self, *_):
        self.record.close()

    def set_up(self):
        case, homes = self.case, ROOT / ".ci/homes"
        script = [f"source {homes}/networks.sh", f"source {homes}/players.sh", "mount -t tmpfs tmpfs /run"]
        script += ["internet_with_turn" if case.way in ("ice", "turn") else "internet"]
        script += [f"home {1 + s} {case.rng.choice(['cone', 'cone', 'symmetric'])}" for s in self.seats]
        names = dict(prefix="rig", world="world", dir=self.folder, RELAY_IP=SERVER)
        names["relay"] = ROOT / "target/tools/bin/iroh-relay"
        subprocess.run(["bash", "-ec", "\n".join(script)], cwd=ROOT, env=os.environ | names, check=True)
        for s in self.seats if case.way == "turn" else ():
            subprocess.run(inside(f"router{1 + s}", "nft", "-f", "-"), input=COUNT_STRAYS, text=True, check=True)
        sizes = ["--seats", case.n, "--seconds", case.seconds]
        by_iroh = ["--relay", f"https://{SERVER}", "--relay-cert", "relay.pem"]
        self.moments["launch"] = time.monotonic()
        self.note("launch")
        if case.way == "ticket":
            self.words = ["host", "--no-link", "--players", case.n, *sizes, *by_iroh]
            self.follow(0, self.spawn(0), "first")
            while self.words[0] == "host":
                assert self.is_alive(0), "the host gave out no ticket"
                self.listen(0.1)
        else:
            self.words = ["join", "--league", f"http://{SERVER}:8420", "--league-cert", "relay.pem"]
            self.words += dict(iroh=by_iroh, ice=[], turn=["--relay-only"])[case.way]
            relays = [f"--relay=r{n}=turn:turn{n}.test:3478,turns:turn{n}.test:443" for n in (2, 3)]
            league = ["../skidline", "league", f"--listen={SERVER}:8420", "--fewest", case.n, *sizes]
            if case.way != "iroh":
                league += [*relays, "--relay-secret", (self.folder / "secret").read_text().strip()]
            self.league = subprocess.Popen(inside("net", *league), cwd=self.folder, stdout=subprocess.PIPE)
            assert self.league.stdout.readline(), "the league did not start"
        for s in self.case.others(self.peers):
            self.follow(s, self.spawn(s), "first")

    def spawn(self, s):
        with_names = ["sh", "-c", '[ ! -e hosts ] || mount --bind hosts /etc/hosts && exec "$@"', "sh"]
        own = ["--headless", "--trace", f"--name=p{s}", f"--data=pc-{s}", f"--pace={self.case.paces.get(s, 'full')}"]
        shim = ["env", "LD_PRELOAD=../shim.so", f"SHIM=shim-{s}"] * (s in self.case.shimmed)
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        command = inside(f"pc{1 + s}", *with_names, *shim, "../skidline", *self.words, *own)
        return subprocess.Popen(command, cwd=self.folder, **pipes)

    def hear(self, peer, _, line):
        if "skidline join skid1" in line:
            self.words = ["join", next(word for word in line.split() if word.startswith("skid1"))]
        self.note("out" if "Result verified" in line else "err", seat=peer.seat, life=peer.life, line=line)

    def traces(self, s="*"):
        # Not by `**`, which fails if a peer removes its `door-ID` meanwhile.
        race = "race-*/*/heat-*" if self.case.way == "ticket" else "league-*/*"
        return self.folder.glob(f"pc-{s}/{race}/seat-*.jsonl")

    def first_show(self):
        return (shown := super().first_show()) and shown - WALL_AHEAD_US / 1e6

    def do(self, verb, argument):
        if verb in ("cut", "heal"):
            self.note(verb, links=argument)
        elif verb == "kill-relay":
            os.kill(int((self.folder / f"turn{argument}.pid").read_text()), signal.SIGKILL)
            self.note(verb, relay=argument)
        elif verb == "signal-league":
            self.league.send_signal(SIGNALS[argument])
            self.note(verb, signal=argument)
        else:
            super().do(verb, argument)

    def do_to_seat(self, verb, s, its):
        if verb.startswith(("block-", "open-")):
            self.cuts[s, verb.split("-")[1]] += 1 if verb.startswith("block-") else -1
            drops = [f"{way[0]}ifname wan drop;" for way in ("in", "out") if self.cuts[s, way]]
            rules = f"table ip cut {{ chain line {{ type filter hook forward priority -1; {' '.join(drops)} }}; }}"
            script = f"table ip cut\ndelete table ip cut\n{rules}\n"
            subprocess.run(inside(f"router{1 + s}", "nft", "-f", "-"), input=script, text=True, check=True)
        elif verb == "copy":
            for trace in self.traces(s):
                with suppress(shutil.Error):
                    shutil.copytree(trace.parent, its.backup, dirs_exist_ok=True)
        else:
            super().do_to_seat(verb, s, its)

    def replace_disk(self, s, disk):
        files = [trace.parent / name for trace in self.traces(s) for name in RACE_FILES if disk != "keep"]
        lost = self.folder / f"gone-{s}-{self.lives[s]}"
        lost.mkdir()
        for file in filter(Path.exists, files):
            shutil.copy(file, lost)
            if disk == "torn":
                os.truncate(file, self.case.rng.randrange(file.stat().st_size + 1))
            elif disk == "old" and (old := self.machines[s].backup / file.name).exists():
                shutil.copy(old, file)
            else:
                file.unlink()

    def lay_out(self):
        """Names each file and note after the seat that its player was dealt."""
        dealt, folder = {}, self.folder
        for s in self.seats:
            [trace] = self.traces(s)
            dealt[s] = int(trace.stem.removeprefix("seat-"))
            shutil.copytree(trace.parent, folder / f"data-{dealt[s]}")
            lines = re.sub(r'(?<="t":)\d+', lambda t: str(int(t[0]) - WALL_AHEAD_US), trace.read_text())
            (folder / trace.name).write_text(lines)
            shutil.copy(trace.parent / "roster.json", folder)
            for lost in list(folder.glob(f"gone-{s}-*")):
                lost.rename(folder / f"lost-{dealt[s]}-{lost.name.split('-')[2]}")
        if self.case.way != "ticket":
            url = f"http://{SERVER}:8420/v1/races/{trace.parent.name}/result"
            fetch = "import sys, urllib.request as it; print(it.urlopen(sys.argv[1]).read().decode())"
            counted = subprocess.run(inside("net", sys.executable, "-c", fetch, url), capture_output=True).stdout
            self.note("counted", statement=json.loads(counted or "{}").get("statement"))
        for s in self.seats if self.case.way == "turn" else ():
            table = subprocess.check_output(inside(f"router{1 + s}", "nft", "list table ip strays"), text=True)
            self.note("strays", seat=s, packets=int(re.search(r"packets (\d+)", table)[1]))
        notes = [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]
        for note in notes:
            note |= {"seat": dealt[note["seat"]]} if "seat" in note else {}
            note |= {"links": [(dealt[a], dealt[b]) for a, b in note["links"]]} if "links" in note else {}
        (folder / "record.jsonl").write_text("".join(json.dumps(note) + "\n" for note in notes))


def run(folder, name, seed):
    alone = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    env = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
    subprocess.run([*alone, sys.executable, "-Bm", __name__, folder, name, str(seed)], env=env, check=True, timeout=400)


if __name__ == "__main__":
    assert os.getpid() == 1, "run this by tools/rig/run --online"
    with OnlineRace(Path(sys.argv[1]), cases.draw(sys.argv[2], int(sys.argv[3]))) as race:
        race.run()
        race.lay_out()
