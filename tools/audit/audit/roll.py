"""The verdicts and the roll of wire.md: which inputs count and who races, from the signed cells and the log's strikes."""

from collections import Counter
from dataclasses import dataclass
from functools import lru_cache
from itertools import count
from math import inf
from typing import NamedTuple

from . import codec
from .packed import BLANK_MARK
from .budgets import Budgets
from .log import QUORUM
from .signing import digest

FIRST_FRAME, INTERVAL, WINDOW_WITH_TRANSIT = -90, 120, 612
DEADLINES = [2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 17, 20, 0, 30]
BRINK, MADE_UP_BY, LEAVERS_STAY, BETWEEN_RETURNS = 116, 4, 30, 75


class Frame(NamedTuple):
    inputs: list  # None where none counts
    digest: bytes
    marks: dict  # of each racing seat, the last that counted
    charged: list
    sitting_out: set
    racing_on: set  # after the step, and before any ruling about this frame
    undriven_since: list  # the frame since which no input of each seat's player has counted
    forfeits: dict  # from when each seat is removed if this frame is the last, and it does not countersign


class Unproved(Exception):
    pass


@lru_cache(1 << 12)
def read(mark):
    return codec.MARK.read(mark, 0)[0]


@dataclass
class Place:
    term: int = None  # while it is active
    since: int = FIRST_FRAME
    last: tuple = 0, codec.MARK.write(BLANK_MARK)
    counted: int = FIRST_FRAME - 2
    arrears: int = 0
    unheard: int = 0
    differed: bool = False
    struck: tuple = FIRST_FRAME - 1, FIRST_FRAME - 1
    returned: int = FIRST_FRAME - BETWEEN_RETURNS
    returns_in_vain: int = 0
    left: int = None
    idle_since: int = None

    @property
    def says(self):
        return read(self.last[1])

    @property
    def on_the_brink(self):
        return self.arrears >= BRINK

    def poorness(self, frame: int) -> int:
        just_back = self.returned > FIRST_FRAME and frame - self.returned < 16 * 60
        return self.says["extra_delay"] + 8 * (self.arrears > 0) + 4 * just_back


def deadline_for(seat: int, mark: dict[str, str]) -> int:
    return DEADLINES[int.from_bytes(bytes.fromhex(mark["deadlines"]), "little") >> 4 * seat & 15]


def bits(seats):
    return codec.SEATS.write(sum(1 << seat for seat in seats))


class Roll:
    """Only the start, the strikes and the resumptions are taken from the log. Its records are not looked at."""

    def __init__(self, log, signed):
        self.log, self.signed = log, signed
        self.members = set(log.seats)
        self.places = [
            Place(term=0, counted=FIRST_FRAME - 1) if life else Place(idle_since=FIRST_FRAME)
            for life in log.rulings[0]["start"]["lives"]
        ]
        self.places += [Place() for _ in log.seats[len(self.places) :]]
        self.frames, self.digest, self.budgets = {}, bytes(16), Budgets(len(self.places))
        self.decisions = []  # (the frame of its step, decision)
        self.follow_rulings(FIRST_FRAME - 1)
        try:
            for self.frame in count(FIRST_FRAME):
                self.step(self.frame)
                self.follow_rulings(self.frame)
        except Unproved as why:
            self.stopped = f"frame {self.frame}: {why}"

    @property
    def is_forked(self):
        """Whether it stopped at, or within a deadline of, two cells for one frame."""
        return any(len(cells) > 1 and at <= self.frame + DEADLINES[-1] for (_, _, at), cells in self.signed.items())

    @property
    def quorum(self):
        return QUORUM[max(1, len(self.members))]

    @property
    def active(self):
        return {seat for seat in self.members if self.places[seat].term is not None}

    def cell(self, seat, frame):
        cells = self.signed.get((seat, self.places[seat].term, frame), ())
        return next(iter(cells)) if len(cells) == 1 else None

    def lacked(self, juror, seat, frame):
        """Whether the juror is proved to have said so."""
        for at in count(frame):
            if not (cell := self.cell(juror, at)):
                return False
            mark = read(cell[1])
            if at - min(deadline_for(seat, mark) + mark["extra_delay"], DEADLINES[-1]) >= frame:
                return bool(mark["lacked"] >> seat & 1)

    def is_dropped(self, seat, frame, played):
        jurors = {it: self.places[it].poorness(frame - 1) for it in played if self.places[it].counted == frame - 1}
        jury, outvoted = jurors.keys() - {seat}, 0
        # Up to version 6 every juror judged, and none was outvoted.
        if self.log.version > 6:
            poor = sorted((it for it in jurors if jurors[it] > 0), key=lambda it: (-jurors[it], it))
            jury -= set([it for it in poor if it != seat][: max(0, len(jury) - self.quorum - 1)])
            outvoted = int(len(jury) > self.quorum)
        return (
            frame not in self.log.kept
            and len(jury) >= max(2, self.quorum - 1)
            and (len(played) > self.quorum or not self.places[seat].on_the_brink)
            and sum(not self.lacked(juror, seat, frame) for juror in jury) <= outvoted
        )

    def step(self, frame):
        played = self.active
        if len(played) < self.quorum:
            raise Unproved("fewer than a quorum are racing")
        counted = {seat: self.cell(seat, frame) for seat in played if not self.is_dropped(seat, frame, played)}
        for seat in (seat for seat, cell in counted.items() if not cell):
            raise Unproved(f"the input of seat {seat} is neither signed nor dropped")
        over_the_brink = [seat for seat in sorted(played - counted.keys()) if self.places[seat].on_the_brink]
        blame = {seat: read(cell[1])["blamed"] ^ self.places[seat].says["blamed"] for seat, cell in counted.items()}
        self.count(frame, played, counted)
        marks = {seat: self.places[seat].says for seat in played}
        for seat in over_the_brink:
            self.suspend(seat, frame, frame)
        self.release_leavers(frame, set(counted))
        self.charge(frame, blame)
        self.time_windows(frame, marks)
        if frame > INTERVAL and (frame + 1) % INTERVAL == 0:
            self.compare_states(frame)
        self.readmit_the_ready(frame, marks)
        inputs = [counted[seat][0] if seat in counted else None for seat in range(len(self.places))]
        charged, sitting_out = list(self.budgets.charged), self.budgets.sitting_out(frame)
        undriven = [self.undriven_since(place) for place in self.places]
        forfeits = {
            seat: since
            for seat in self.members | played
            if (since := self.forfeits_from(seat, frame, played)) is not None
        }
        self.frames[frame] = Frame(inputs, self.digest, marks, charged, sitting_out, self.active, undriven, forfeits)

    def forfeits_from(self, seat: int, frame: int, played: set[int]) -> int | None:
        place = self.places[seat]
        if seat not in played:
            return place.since if place.term is None else place.idle_since
        if place.left is not None or self.undriven_since(place) > frame:
            return None
        return frame + 1 if place.idle_since is None else place.idle_since

    def undriven_since(self, place: Place) -> float:
        uncounted = place.counted + 1 if self.log.version > 6 else inf
        return uncounted if place.idle_since is None else min(uncounted, place.idle_since)

    def count(self, frame, played, counted):
        news = [
            b"\1" + codec.U64.write(cell[0]) + cell[1] if (cell := counted.get(seat, it.last)) != it.last else b"\0"
            for seat, it in enumerate(self.places)
        ]
        while len(news) > 8 and news[-1] == b"\0":
            news.pop()
        self.digest = digest(self.digest + bits(played) + bits(counted) + bytes([len(news)]) + b"".join(news), 16)
        for seat in played:
            place = self.places[seat]
            if seat in counted:
                place.last, place.counted, place.returns_in_vain = counted[seat], frame, 0
                if place.says["stance"] == "racing" and place.left is None:
                    place.idle_since = None
            place.arrears = max(0, place.arrears + (-1 if seat in counted else MADE_UP_BY))

    def release_leavers(self, frame, counted):
        for seat in sorted(self.members):
            place, rest = self.places[seat], self.members - {seat}
            if place.left is None and place.says["stance"] != "racing":
                place.left = frame + 1
            if place.left is not None and (waited := frame + 1 - place.left) >= LEAVERS_STAY:
                heard = {other for other in rest if self.places[other].unheard == 0}
                there = heard if 2 * waited // 3 > WINDOW_WITH_TRANSIT else counted & rest
                if rest and len(there) >= QUORUM[len(rest)] and place.says["stance"] != "needed":
                    self.remove(seat, frame, "left")

    def charge(self, frame, blame):
        self.budgets.step(frame, blame, self.members, self.quorum)
        for seat in sorted(self.budgets.sitting_out(frame) & self.active):
            if len(self.active) > self.quorum:
                self.suspend(seat, frame, frame)

    def time_windows(self, frame, marks):
        members = len(self.members | marks.keys())
        quorum, minority = QUORUM[max(1, members)], (members - 1) // 2
        enough = min(quorum, max(len(marks) - (minority - 1), (len(self.log.seats) - 1) // 2 + 1))
        blank = {seat for seat in self.active & marks.keys() if self.places[seat].counted < self.places[seat].since}
        missing = [mark["expired"] & mark["unheard"] for mark in marks.values()]
        accused = {seat for seat in marks if sum(it >> seat & 1 for it in missing) >= quorum}
        for seat in sorted(self.members):
            place, deaf = self.places[seat], {by for by, mark in marks.items() if mark["unheard"] >> seat & 1}
            if len(deaf) >= enough:
                place.unheard += 1
            elif len(deaf | blank) < enough:
                place.unheard = 0
            against = {by for by, mark in marks.items() if mark["expired"] >> seat & 1}
            if place.term is None:
                has_expired = len(against & deaf) >= enough or place.unheard > WINDOW_WITH_TRANSIT
            else:
                has_expired = len((against & deaf) - accused) >= quorum and self.log.version > 6
            if has_expired:
                self.remove(seat, frame, "timed_out")
            elif place.term is None and len(against - deaf) >= quorum:
                self.remove(seat, frame, "divergent")

    def compare_states(self, frame):
        judged = {seat: it for seat in sorted(self.active) if (it := self.places[seat]).since <= it.counted}
        state, holders = max(
            Counter(it.says["state"] for it in judged.values()).items(), key=lambda it: it[1], default=(None, 0)
        )
        quorum = self.quorum
        for seat in sorted(self.members):
            place, checkpoint = self.places[seat], frame + 1 - INTERVAL
            older, newer = place.struck
            if seat not in judged or holders < quorum:
                place.differed &= newer < checkpoint - 2 * INTERVAL
                continue
            before, place.differed = place.differed, place.says["state"] != state
            if before and place.differed and (older < checkpoint - 2 * INTERVAL or newer < checkpoint - INTERVAL):
                self.remove(seat, frame, "divergent")

    def readmit_the_ready(self, frame, marks):
        few = (len(self.members) - 1) // 2
        for seat in sorted(self.members - self.active - marks.keys() - self.budgets.sitting_out(frame)):
            place = self.places[seat]
            sponsors = Counter(term for mark in marks.values() for ready, term in mark["ready"] if ready == seat)
            if terms := [term for term, by in sponsors.items() if by >= min(len(marks) / 2, len(marks) - few)]:
                doublings = min(place.returns_in_vain, 4) if sponsors[max(terms)] <= few else 0
                if frame - place.returned >= BETWEEN_RETURNS << doublings:
                    self.readmit(seat, max(terms), frame, frame)

    def follow_rulings(self, frame):
        for kind, fields in self.log.about[frame]:
            if kind == "strike":
                for seat in sorted(codec.seats(fields["out"]) & self.active):
                    self.suspend(seat, frame, frame + 1)
                for seat in self.members - self.active if fields["out"] else []:
                    self.places[seat].struck = self.places[seat].struck[1], frame
            elif len(self.active) < self.quorum:
                for seat, term in fields["terms"]:
                    if seat in self.members - self.active:
                        self.budgets.out_until.pop(seat, None)
                        self.readmit(seat, term, frame, frame + 1)

    def decide(self, step, seat, change, frame, why):
        self.decisions.append((step, {"seat": seat, "change": change, "frame": max(0, frame), "why": why}))

    def suspend(self, seat, after, step):
        self.places[seat].term, self.places[seat].since = None, after + 1
        if self.places[seat].idle_since is None:
            self.places[seat].idle_since = after + 1
        self.decide(step, seat, "suspend", after + 1, "late")

    def remove(self, seat, after, why):
        place = self.places[seat]
        self.decide(after, seat, "remove", place.since if place.term is None else after + 1, why)
        self.members = self.members - {seat}

    def readmit(self, seat, term, after, step):
        if term >= len(self.log.terms[seat]):
            raise Unproved(f"seat {seat} races in a term that the log never gave it")
        place = self.places[seat]
        place.term, place.since, place.returned, place.arrears, place.unheard = term, after + 1, after + 1, 0, 0
        place.last = 0, codec.MARK.write(BLANK_MARK | {"blamed": place.says["blamed"]})
        place.counted, place.returns_in_vain = min(place.counted, after - 1), place.returns_in_vain + 1
        self.decide(step, seat, "readmit", after + 1, "returned")
