"""A race's folder as read from disk, and the facts that several checks need."""

import json
import re
import struct
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import takewhile
from math import inf

from .codec import VERSION
from .log import QUORUM, Invalid, Log, verify, version_in
from .roll import Roll
from .signing import Binding, streams

SECOND = 1_000_000
EQUIVOCATIONS = ("equivocate", "link_fork", "split_farewell")
# These liars send other inputs than their own game plays, so their files hold a second race that nobody else saw.
GHOSTWRITERS = (
    "link_fork",
    "private_chains",
    "fat_runs",
    "false_term",
    "sign_ahead",
    "last_gasp",
)


def json_lines(path, begins_process):
    """The lines of a file, and the numbers of those that are torn elsewhere than at a process's end."""
    lines, misplaced, torn = [], [], None
    for number, text in enumerate(path.read_bytes().splitlines() if path.exists() else [], 1):
        try:
            lines += [json.loads(text)] if text else []
        except ValueError:
            torn = number
            continue
        if torn and text:
            misplaced += [] if begins_process(lines[-1]) else [f"{path.name}:{torn}"]
            torn = None
    return lines, misplaced


def only(events, kind):
    return [event for event in events if event["ev"] == kind]


@dataclass
class Stretch:
    """What one process settled between one load and the next."""

    seat: int
    began: dict  # the `start` or `load`
    settles: list = field(default_factory=list)
    ended: dict = None  # the next `load`
    dropped: dict = field(default_factory=lambda: defaultdict(set))  # the seats that it reported for each frame

    def played(self, settle):
        """A dropped input and a suspended seat are both `null` in a line, but only the first reaches the game."""
        return counted(settle) | self.dropped[settle["frame"]]


class Record:
    def __init__(self, folder):
        self.folder = folder
        self.roster = json.loads((folder / "roster.json").read_text())
        self.seats = range(len(self.roster["keys"]))
        self.quorum = QUORUM[len(self.seats)]
        self.bad_disks = {int(path.suffix[1:]) for path in folder.glob("bad-disk.*")}
        self.scenario = tomllib.loads((folder / "scenario.toml").read_text())
        self.faults = self.scenario.get("fault", [])
        self.fault_times, _ = json_lines(folder / "faults.jsonl", bool)
        self.traces, self.replays, self.results, self.torn = [], [], {}, []
        self.abandonments = {}
        self.skipped = Counter()  # what the checks could not judge, by the reason
        path = folder / "proxy-held.json"
        self.proxy_holds = json.loads(path.read_text()) if path.exists() else []
        for seat in self.seats:
            trace, torn = json_lines(folder / f"seat-{seat}.jsonl", lambda line: line["ev"] == "start")
            replay, more = json_lines(folder / f"seat-{seat}.replay", lambda line: "race" in line)
            self.traces.append(trace)
            self.replays.append(replay)
            self.torn += torn + more
            if (path := folder / f"seat-{seat}.result.json").exists():
                self.results[seat] = json.loads(path.read_text())
            if (path := folder / f"seat-{seat}.abandonment.json").exists():
                self.abandonments[seat] = json.loads(path.read_text())
        # A roster need not name the version. A paper of another than the first fails to verify.
        papers = [it["statement"] for it in self.results.values()]
        papers += [it["abandonment"] for it in self.abandonments.values()]
        named = [*map(json.loads, papers), *(header["conditions"] for header in self.headers)]
        self.roster.setdefault("protocol", [*map(version_in, named), VERSION][0])

    def output(self, seat):
        """What it printed, in a proxied race."""
        path = self.folder / f"output-{seat}"
        return path.read_text(errors="replace") if path.exists() else ""

    @property
    def no_disk_is_good(self):
        """Then no replay need be whole."""
        return self.bad_disks >= set(self.seats)

    @property
    def only_printed(self):
        """Whether no disk took the result, and every seat printed the same finish."""
        lines = {tuple(re.findall("^finished at .*", self.output(seat), re.MULTILINE)) for seat in self.seats}
        return self.no_disk_is_good and not self.results and len(lines) == 1 and all(lines)

    def named(self, *kinds):
        """The seats of faults or lies of these kinds."""
        return {
            seat for fault in self.faults if {fault["kind"], fault.get("lie")} & set(kinds) for seat in fault["seats"]
        }

    @cached_property
    def honest(self):
        return sorted(set(self.seats) - self.named("lie", "diverge"))

    @cached_property
    def steady(self):
        return [seat for seat in self.seats if not any(seat in fault["seats"] for fault in self.faults)]

    def spell(self, index):
        """When a fault really began and ended, or None if it never began."""
        times = {line["on"]: line["t"] for line in self.fault_times if line["fault"] == index}
        if True not in times:
            return None
        instant = self.faults[index]["kind"] in ("clock", "glitch")
        return times[True], times[True] if instant else times.get(False, inf)

    def spells(self, seat):
        """(fault, began, ended) of each fault that befell a seat, earliest first."""
        found = [(f, *self.spell(i)) for i, f in enumerate(self.faults) if seat in f["seats"] and self.spell(i)]
        # Behind the proxy a pause ends with the process that was paused. `skidline race` stops the next one too.
        proxied = (self.folder / "keys").exists()
        starts = [event["t"] for event in only(self.traces[seat], "start") if proxied]
        for at, (fault, began, ended) in enumerate(found):
            if fault["kind"] == "pause" and starts and starts[0] < began:
                found[at] = fault, began, min([ended, *(t for t in starts if t > began)])
        return sorted(found, key=lambda spell: spell[1])

    @cached_property
    def lives(self):
        """(seat, events) of each honest process."""
        lives = []
        for seat in self.honest:
            for event in self.traces[seat]:
                if event["ev"] == "start":
                    lives.append((seat, []))
                lives[-1][1].append(event)
        return lives

    @cached_property
    def stretches(self):
        stretches = []
        for seat, events in self.lives:
            for event in events:
                if event["ev"] == "load":
                    stretches[-1].ended = event
                if event["ev"] in ("start", "load"):
                    stretches.append(Stretch(seat, event))
                elif event["ev"] == "settle":
                    stretches[-1].settles.append(event)
                for dropped, frame in dropped_by(event) if event["ev"] == "drop" else []:
                    stretches[-1].dropped[frame].add(dropped)
        return stretches

    def honest_events(self, kind):
        return [(seat, event) for seat, events in self.lives for event in only(events, kind)]

    @cached_property
    def verdicts(self):
        """For each seat with a result: its log, or why it is invalid."""
        verdicts = {}
        for seat, result in self.results.items():
            try:
                verdicts[seat] = verify(result, self.roster)
            except Invalid as why:
                verdicts[seat] = why
        return verdicts

    @cached_property
    def log(self):
        return next((log for log in self.verdicts.values() if not isinstance(log, Invalid)), None)

    @cached_property
    def longest_log(self):
        """The result's log, or else the longest in an honest seat's record of abandonment."""
        if self.log:
            return self.log
        log, records = Log(self.roster), [it for seat, it in self.abandonments.items() if seat in self.honest]
        for entry in max((record["log"] for record in records), key=len, default=[]):
            log.append(entry)
        return log if log.rulings else None

    @cached_property
    def statement(self):
        return json.loads(self.log.statement()) if self.log else {"outcome": "no_quorum", "removed": []}

    @property
    def finished(self):
        return self.statement["outcome"] == "finished"

    @cached_property
    def crossed(self):
        """The frame in which each kart crossed the line, by the result's payload."""
        return [at if at >= 0 else inf for (at,) in struct.iter_unpack("<i", bytes.fromhex(self.statement["payload"]))]

    @cached_property
    def awaited(self) -> dict[int, int]:
        """The seats that must countersign the last frame, each with the frame from which it is otherwise removed."""
        last = self.roll.frames.get(self.statement["frame"]) if self.finished else None
        forfeits = last.forfeits.items() if last else []
        return {seat: max(0, since) for seat, since in forfeits if self.crossed[seat] >= last.undriven_since[seat]}

    @cached_property
    def rulings(self):
        """The longest list of rulings that an honest process reported."""
        return max((only(events, "ruling") for _, events in self.lives), key=len, default=[])

    def rulings_on(self, seat, kind):
        return [ruling for ruling in self.rulings if (ruling["seat"], ruling["kind"]) == (seat, kind)]

    def first_told(self, ruling):
        return min(event["t"] for _, event in self.honest_events("ruling") if told(event) == told(ruling))

    @cached_property
    def stints(self):
        """For each seat, each [first, until) in which it races."""
        stints = [[[0, inf]] for _ in self.seats]
        for ruling in self.rulings:
            own = stints[ruling["seat"]]
            if ruling["why"] == "no_show":
                own.clear()
            elif ruling["kind"] == "readmit":
                own.append([ruling["frame"], inf])
            elif own:
                own[-1][1] = min(own[-1][1], ruling["frame"])
        return stints

    def stint(self, seat, frame):
        """The number of the stint in which the seat races this frame, or None."""
        for number, (first, until) in enumerate(self.stints[seat]):
            if first <= frame < until:
                return number
        return None

    @cached_property
    def headers(self):
        return [line["race"] for seat in self.honest for line in self.replays[seat] if "race" in line]

    @cached_property
    def claims(self):
        """Each claim in an honest replay, and whether it holds."""
        lines = {json.dumps(line): line for seat in self.honest for line in self.replays[seat] if "claim" in line}
        claims, log = [line["claim"] for line in lines.values()], self.longest_log
        binding = log.binding if log else claims and Binding(self.roster, bytes.fromhex(self.headers[0]["start"]))
        # A run is bound to the ruling that opened its term. With no result, that may be in no file.
        terms = [max(1, len(log.terms[seat])) if log else 1 for seat in self.seats]
        known = [it for it in claims if self.log or it["run"]["body"]["term"] < terms[it["run"]["seat"]]]
        self.skipped["claims of a term that no saved log opens"] = len(claims) - len(known)
        return [(claim, binding.claim_holds(claim)) for claim in known]

    @cached_property
    def signed(self):
        """The cells that the replays prove for each (seat, term, frame)."""
        return streams(claim for claim, holds in self.claims if holds)

    @cached_property
    def roll(self):
        return Roll(self.longest_log, self.signed)

    def traced(self, seat, value):
        """The button is the lowest bit. Above it an honest seat signs its stick and no more, and a liar anything."""
        stick_bits = self.scenario.get("game", {}).get("stick_bits", 0)
        return value if seat in self.honest and value >> 1 >> stick_bits else value & 1

    def racing(self, frame):
        return {seat for seat in self.seats if self.stint(seat, frame) is not None}

    @cached_property
    def drops(self):
        """The seats that most honest seats, at their last word, left out of each frame though they were racing."""
        last_word = {(seat, settle["frame"]): counted(settle) for seat, settle in self.honest_events("settle")}
        votes = defaultdict(Counter)
        for (_, frame), seats in last_word.items():
            votes[frame][seats] += 1
        reported = {pair for _, drop in self.honest_events("drop") for pair in dropped_by(drop)}
        # A seat that strays mostly does so by counting an input of its own, so a tie goes to the drop.
        agreed = {frame: max(sides, key=lambda side: (sides[side], -len(side))) for frame, sides in votes.items()}
        return {
            frame: {seat for seat in self.racing(frame) - seats if (seat, frame) in reported}
            for frame, seats in agreed.items()
        }

    def as_ruled(self, settle):
        """Whether a line counts just the seats that the rulings and the agreed drops do."""
        return counted(settle) == self.racing(settle["frame"]) - self.drops.get(settle["frame"], set())

    @cached_property
    def standing(self):
        """(stretch, its lines up to the first that goes against the recorded rulings or the drops)."""

        def stands(stretch, settle):
            return self.as_ruled(settle) and stretch.played(settle) <= self.racing(settle["frame"])

        return [(it, list(takewhile(partial(stands, it), it.settles))) for it in self.stretches]

    @cached_property
    def history(self):
        """The commonest standing line of each frame, among the seats whose state was never tampered with."""
        votes, lines, glitched = defaultdict(Counter), {}, self.named("glitch")
        for stretch, settles in self.standing:
            for settle in settles if stretch.seat not in glitched else []:
                votes[settle["frame"]][settle["hash"]] += 1
                lines.setdefault((settle["frame"], settle["hash"]), settle)
        return {frame: lines[frame, hashes.most_common(1)[0][0]] for frame, hashes in votes.items()}

    @cached_property
    def forked_at(self):
        """The first frame for which honest seats were given different inputs by an equivocator."""
        given = defaultdict(set)
        for _, settle in self.honest_events("settle") if self.named(*EQUIVOCATIONS) else []:
            for seat in self.named(*EQUIVOCATIONS):
                given[settle["frame"], seat] |= {settle["inputs"][seat]} - {None}
        return min((frame for (frame, _), seen in given.items() if len(seen) > 1), default=inf)

    def wrong(self, event):
        """Whether the hash of a line differs from the history's."""
        agreed = self.history.get(event["frame"])
        return bool(agreed) and event["frame"] < self.forked_at and agreed["hash"] != event["hash"]

    def frames_between(self, began, ended):
        """How far the race moved in that time: a clock that stops when there is no quorum, or no processor."""
        return sum(began <= settled < ended for settled in self.first_settled.values())

    @cached_property
    def first_settled(self):
        times = {}
        for _, settle in self.honest_events("settle"):
            times[settle["frame"]] = min(settle["t"], times.get(settle["frame"], inf))
        return times


def counted(settle):
    return frozenset(seat for seat, value in enumerate(settle["inputs"]) if value is not None)


def dropped_by(drop):
    return [(drop["seat"], drop["frame"] + later) for later in range(drop["frames"])]


def told(ruling):
    return ruling["kind"], ruling["seat"], ruling["frame"]
