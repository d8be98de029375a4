"""Which signed inputs count, worked out again from the verdicts in the marks and from the log."""

from collections import Counter
from functools import lru_cache
from itertools import count
from typing import NamedTuple

from . import codec
from .budgets import Budgets
from .log import QUORUM
from .signing import digest

FIRST_FRAME, INTERVAL = -90, 120
DEADLINES = [2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 17, 20, 24, 30]
MOST_DROPS, MADE_UP_BY = 30, 4
LONG_AFTER_A_WINDOW = 920
BLANK = codec.MARK.read(bytes(18), 0)[0]


class Frame(NamedTuple):
    inputs: list  # None where none counts
    digest: bytes
    marks: dict  # of each racing seat, the last that counted
    charged: list
    sitting_out: set
    divergent: set  # the seats whose marks have just differed for the second time running
    released: set  # the leavers that the rest can do without from here on


class Unproved(Exception):
    pass


@lru_cache(1 << 12)
def read(mark):
    return codec.MARK.read(mark, 0)[0]


def bits(seats):
    return bytes([sum(1 << seat for seat in seats)])


class Roll:
    """Suspensions and removals are taken from the log. Drops, terms and digests are not taken from anyone."""

    def __init__(self, log, signed):
        self.log, self.signed = log, signed
        self.sponsors = {seat: set() for seat in range(8)}
        self.members = set(range(8))
        self.active = {seat: 0 for seat, life in enumerate(log.rulings[0]["start"]["lives"]) if life}
        self.jurors, self.arrears = set(self.active), Counter()
        self.last = [(0, codec.MARK.write(BLANK))] * 8
        self.frames, self.digest = {}, bytes(16)
        self.budgets, self.differed, self.yet_to_count = Budgets(), set(), set()
        self.leaving = {}  # the frame in which each leaver first said so
        try:
            for frame in count(FIRST_FRAME):
                self.step(frame)
        except Unproved as why:
            self.stopped = f"frame {frame}: {why}"

    def quorum(self):
        return QUORUM[len(self.members)]

    def is_cut(self, seat, frame):
        last = self.log.terms[seat][self.active[seat]].cut
        return last is not None and frame > last

    def cell(self, seat, frame):
        cells = self.signed.get((seat, self.active[seat], frame), ())
        return next(iter(cells)) if len(cells) == 1 else None

    def lacked(self, juror, seat, frame):
        """Whether the juror is proved to have said so. A verdict beyond a cut reads as "had"."""
        for at in count(frame):
            if self.is_cut(juror, at) or not (cell := self.cell(juror, at)):
                return False
            mark = read(cell[1])
            if at - DEADLINES[int.from_bytes(bytes.fromhex(mark["deadlines"]), "little") >> 4 * seat & 15] >= frame:
                return bool(mark["lacked"] >> seat & 1)

    def is_dropped(self, seat, frame):
        jury = self.jurors - {seat}
        on_the_brink = read(self.last[seat][1])["stance"] == "firm" or (
            self.arrears[seat] >= (MOST_DROPS - 1) * MADE_UP_BY
        )
        return self.is_cut(seat, frame) or (
            len(jury) >= max(2, self.quorum() - 1)
            and (len(self.active) > self.quorum() or not on_the_brink)
            and all(self.lacked(juror, seat, frame) for juror in jury)
        )

    def readmit(self, seat, term):
        if term >= len(self.log.terms[seat]):
            raise Unproved(f"seat {seat} races in a term that the log never gave it")
        self.active[seat], self.arrears[seat] = term, 0
        self.yet_to_count.add(seat)
        self.last[seat] = 0, codec.MARK.write(BLANK | {"blamed": read(self.last[seat][1])["blamed"]})

    def step(self, frame):
        if len(self.active) < self.quorum():
            for seat, term in self.log.resumed.get(frame - 1, []):
                self.readmit(seat, term)
        if len(self.active) < self.quorum():
            raise Unproved("fewer than a quorum are racing")
        counted = {seat: self.cell(seat, frame) for seat in self.active if not self.is_dropped(seat, frame)}
        for seat in (seat for seat, cell in counted.items() if not cell):
            raise Unproved(f"the input of seat {seat} is neither signed nor dropped")
        news = b"".join(
            b"\1" + codec.U64.write(cell[0]) + cell[1] if (cell := counted.get(seat, last)) != last else b"\0"
            for seat, last in enumerate(self.last)
        )
        self.digest = digest(self.digest + bits(self.active) + bits(counted) + news, 16)
        blame = {seat: read(cell[1])["blamed"] ^ read(self.last[seat][1])["blamed"] for seat, cell in counted.items()}
        self.yet_to_count -= counted.keys()
        self.sponsors |= {seat: set() for seat in counted}
        for seat in self.active:
            self.last[seat] = counted.get(seat, self.last[seat])
            self.arrears[seat] = max(0, self.arrears[seat] + (-1 if seat in counted else MADE_UP_BY))
        marks = {seat: read(self.last[seat][1]) for seat in self.active}
        inputs = [counted[seat][0] if seat in counted else None for seat in range(8)]
        self.leaving = {seat: frame for seat, mark in marks.items() if mark["stance"] == "leaving"} | self.leaving
        released = self.release(frame, set(counted))
        staying = self.members - released
        self.budgets.step(frame, blame, staying, QUORUM[len(staying)])
        divergent = self.compare_states(frame, marks) if frame > INTERVAL and (frame + 1) % INTERVAL == 0 else set()
        charged, sitting_out = list(self.budgets.charged), self.budgets.sitting_out(frame)
        self.frames[frame] = Frame(inputs, self.digest, marks, charged, sitting_out, divergent, released)
        for decision in self.log.records.get(frame, []):
            self.decide(decision["change"], decision["seat"], marks)
        self.jurors = counted.keys() & self.active.keys()

    def release(self, frame, there):
        """Who is merely heard is not followed here, so a removal long after a window is taken from the log."""
        recorded = {it["seat"] for it in self.log.records.get(frame, []) if it["why"] == "left"}
        released = set()
        for seat in sorted(self.leaving.keys() & self.members):
            waited, gone = frame - self.leaving[seat], released | {seat}
            spared = len(there - gone) >= QUORUM[max(1, len(self.members - gone))]
            if seat in recorded if waited >= LONG_AFTER_A_WINDOW else waited >= MOST_DROPS and spared:
                released.add(seat)
        return released

    def compare_states(self, frame, marks):
        """A suspension between two checkpoints does not clear a seat that differed at the first."""
        out = [it for it in self.log.records.get(frame, []) if it["change"] != "readmit" and it["why"] != "divergent"]
        judged = marks.keys() - self.yet_to_count - {it["seat"] for it in out}
        quorum = QUORUM[len(self.members - {it["seat"] for it in out if it["change"] == "remove"})]
        for state, holders in Counter(marks[seat]["state"] for seat in judged).items():
            if holders >= quorum:
                differing = {seat for seat in judged if marks[seat]["state"] != state}
                twice, self.differed = differing & self.differed, self.differed - judged | differing
                return twice
        return set()

    def decide(self, change, seat, marks):
        if change != "readmit":
            self.active.pop(seat, None)
            self.members -= {seat} if change == "remove" else set()
        # One that raced in this very frame was named by the log, to end a standstill.
        elif seat not in marks:
            named = {by: term for by, mark in marks.items() for ready, term in mark["ready"] if ready == seat}
            sides = {term: {by for by in named if named[by] == term} for term in named.values()}
            few, in_vain = len(self.members) - self.quorum(), self.sponsors[seat]
            enough = min(len(marks) / 2, len(marks) - few)
            terms = [term for term, by in sides.items() if len(by) >= enough and (len(by) > few or by - in_vain)]
            if not terms:
                raise Unproved(f"seat {seat} is readmitted, though too few vouch for it")
            self.sponsors[seat] |= sides[max(terms)]
            self.readmit(seat, max(terms))
