"""What one race left in its folder, read for the judge. Times are microseconds."""

import json
import re
import subprocess
from collections import Counter, defaultdict, namedtuple
from contextlib import suppress

S = 1_000_000
FRAME = S / 60
OVERLOADED = " on an overloaded machine"

Ruling = namedtuple("Ruling", "kind seat frame why")
Settled = namedtuple("Settled", "hash inputs")


def only(kind, life):
    return [e for e in life if e["ev"] == kind]


def outcome(life):
    return next((e["outcome"] for e in only("end", life)), "-")


def settled(line):
    return Settled(line["hash"], tuple(line["inputs"]))


def lives_in(trace):
    """The lines of each process, without torn ones."""
    lives = []
    for line in trace.read_text().splitlines() if trace.exists() else ():
        with suppress(ValueError):
            e = json.loads(line)
            if e["ev"] == "start":
                lives.append([])
            lives[-1].append(e)
    return lives


class Record:
    def __init__(self, folder, case):
        self.folder, self.case, self.n, self.seats = folder, case, case.n, range(case.n)
        self.checked, self.broken = set(), {}
        self.roster = json.loads((folder / "roster.json").read_text())
        self.notes = [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]
        self.began, self.ended = self.of("launch")[0]["t"], self.notes[-1]["t"]
        self.traces = [lives_in(folder / f"seat-{s}.jsonl") for s in self.seats]
        self.lives = [(s, life) for s in self.seats for life in self.traces[s]]
        self.ends = [outcome(trace[-1]) if trace else "-" for trace in self.traces]
        self.away = [self.absences(s) for s in self.seats]
        self.stayers = [s for s in self.seats if not self.of("quit", s) and self.away[s][-1][1] <= self.ended]

        self.results, self.torn_results = {}, []
        for path in self.on_all_disks("result.json"):
            try:
                self.results[path] = json.loads(path.read_text())
            except ValueError:
                self.torn_results.append(path)
        self.statements = {result["statement"] for result in self.results.values()}
        self.said = json.loads(next(iter(self.statements))) if len(self.statements) == 1 else None
        self.replays = [path for path in self.on_all_disks("inputs.replay") if path.stat().st_size]
        texts = (path.read_text(errors="replace") for path in self.replays)
        self.starts = {start for text in texts for start in re.findall(r'"start":"([0-9a-f]{64})"', text)}

        self.logs = [[Ruling(*map(e.get, Ruling._fields)) for e in only("ruling", life)] for _, life in self.lives]
        self.rulings = max(self.logs, key=len, default=[])
        self.removals = [ruling for ruling in self.rulings if ruling.kind == "remove"]
        self.history, self.first_settled, self.witnesses = self.agreed_history()

    def hold(self, claim, ok, detail=""):
        """`claim` is a promise's number, and a few words for this way of breaking it."""
        self.checked.add(claim.split()[0])
        if not ok:
            self.broken.setdefault(claim, str(detail)[:300])

    def hold_in_time(self, claim, ok, since, until, detail, starved_us=S / 10):
        """For a limit in seconds. A break is told apart if a peer got no CPU for so long at a time meanwhile."""
        is_starved = not ok and any(us > starved_us and since < t < until for t, us in self.hold_ups())
        self.hold(claim + OVERLOADED * is_starved, ok, detail)

    def hold_ups(self):
        """When the machine held a peer up, and for how long, as far as the kernel bears the peer out."""
        notes = self.of("starved")
        held = ((s, e["t"], e["us"]) for s in self.seats for e in self.lines("held", s))
        return [
            (t, min(us, sum(it["us"][s] for it in notes if it["since"] < t and t - us < it["t"])))
            for s, t, us in held
            if not self.paused(s, t - us, t)
        ]

    def of(self, what, seat=None):
        return [note for note in self.notes if note["what"] == what and seat in (None, note.get("seat"))]

    def lines(self, kind, seat=None):
        return [e for s, life in self.lives if seat in (None, s) for e in only(kind, life)]

    def seconds(self, t):
        return round((t - self.began) / S, 2)

    def skidline(self, *words):
        """Its exit status and all that it printed."""
        command = ["../skidline", *map(str, words), "--roster", "roster.json"]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        return done.returncode, done.stdout + done.stderr

    def on_all_disks(self, name):
        return sorted([*self.folder.glob(f"data-*/{name}"), *self.folder.glob(f"lost-*/{name}")])

    def seat_of(self, path):
        return int(path.parent.name.split("-")[1])

    def paused(self, seat, since, until):
        pauses = zip(self.of("stop", seat), self.of("cont", seat))
        return sum(max(0, min(cont["t"], until) - max(stop["t"], since)) for stop, cont in pauses)

    def absences(self, seat):
        """When it was dead, stopped, or cut from half of the others, merged across breaks of under half a second."""
        spells, dead, stopped, cuts, since = [], True, False, 0, self.began
        for note in self.notes:
            what, is_mine = note["what"], note.get("seat") == seat
            if is_mine and what in ("kill", "start"):
                dead, stopped = what == "kill", False
            elif is_mine and what in ("stop", "cont"):
                stopped = what == "stop"
            elif what in ("cut", "heal"):
                others = {a + b - seat for a, b in note["links"] if seat in (a, b) and max(a, b) < self.n}
                if 2 * len(others) >= self.n - 1:
                    cuts += 1 if what == "cut" else -1
            is_away = dead or stopped or cuts > 0
            if is_away and since is None:
                since = spells.pop()[0] if note["t"] - spells[-1][1] < S / 2 else note["t"]
            if not is_away and since is not None:
                spells.append((since, note["t"]))
                since = None
        return spells if since is None else [*spells, (since, self.ended + 100 * S)]

    def away_in_words(self, seat):
        return f"away {[(self.seconds(a), self.seconds(b)) for a, b in self.away[seat]]}, ends {self.ends[seat]}"

    def agreed_history(self):
        """For each frame: what most seats settled last (finishers count most), when first, and how many did."""
        votes, first, witnesses = defaultdict(Counter), {}, Counter()
        for s in self.seats:
            weight = 9 if "finished" in map(outcome, self.traces[s]) else 1
            for frame, e in {e["frame"]: e for e in self.lines("settle", s)}.items():
                votes[frame][settled(e)] += weight
                first[frame] = min(first.get(frame, e["t"]), e["t"])
                witnesses[frame] += 1
        last = (self.said or {}).get("frame", float("inf"))
        return {f: votes[f].most_common(1)[0][0] for f in sorted(votes) if f <= last}, first, witnesses
