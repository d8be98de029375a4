"""The log of rulings and the result that follows from it: protocol.md sections 6 and 12."""

import json
from dataclasses import dataclass
from math import inf

from . import codec
from .signing import Binding, digest, ed25519

QUORUM = {8: 5, 7: 5, 6: 4, 5: 4, 4: 3, 3: 2, 2: 2, 1: 1}
START_QUORUM = 6


class Invalid(Exception):
    pass


def need(condition, otherwise):
    if not condition:
        raise Invalid(otherwise)


@dataclass
class Term:
    life: str
    first: int
    height: int  # of the log, once it had this term
    until: float = inf
    cut: bool = False


class Log:
    def __init__(self, roster):
        self.binding = Binding(roster)
        self.rulings = []
        self.members = set(range(8))
        self.terms = [[] for _ in range(8)]
        self.removals = []  # (frame, seat)
        self.told = []  # (kind, seat, frame), as a trace has them
        self.outcome = None
        self.stages = []  # (members, active seats) at each height

    def quorum(self):
        return QUORUM[len(self.members)] if self.rulings else START_QUORUM

    def need_quorum(self, signers):
        need(len(set(signers)) == len(signers) and set(signers) <= self.members, f"{signers} are not distinct members")
        need(len(signers) >= self.quorum(), f"{signers} are no quorum")

    def append(self, entry):
        ballot, ruling = codec.variant(entry["body"]["ballot"])
        need(ballot == "precommit" and entry["body"]["height"] == len(self.rulings), "an entry is out of place")
        need((codec.variant(ruling)[0] == "start") == (not self.rulings), "the start is out of place")
        need(not self.outcome, "an entry follows the end")
        self.need_quorum([seat for seat, _ in entry["signatures"]])
        for seat, signature in entry["signatures"]:
            need(self.binding.good("vote", seat, entry["body"], signature), f"seat {seat} did not sign an entry")
        self.stages.append(self.stage())
        self.rulings.append(ruling)
        kind, fields = codec.variant(ruling)
        if kind != "release":
            getattr(self, "_" + kind)(fields)

    def _start(self, fields):
        self.binding.start = digest(codec.RULING.write(self.rulings[0]))
        for seat, life in enumerate(fields["lives"]):
            if life:
                self.terms[seat].append(Term(life, -90, 1))
            else:
                self.told.append(("suspend", seat, 0))

    def _suspend(self, fields):
        for seat, cut in enumerate(fields["cuts"]):
            if cut is not None and (term := self.uncut(seat)):
                term.until, term.cut = max(term.first, min(term.until, cut + 1)), True
                self.told.append(("suspend", seat, self.absent_from(seat)))

    def _readmit(self, fields):
        seat = fields["seat"]
        if seat in self.members and not self.uncut(seat):
            self.terms[seat].append(Term(fields["life"], fields["frame"], len(self.rulings)))
            self.told.append(("readmit", seat, fields["frame"]))

    def _remove(self, fields):
        seat = fields["seat"]
        if seat in self.members:
            self.members.remove(seat)
            frame = fields["frame"]
            if term := self.uncut(seat):
                frame = term.until = max(term.first, frame)
            self.removals.append((frame, seat))
            self.told.append(("remove", seat, frame))

    def _end(self, outcome):
        self.outcome = outcome

    def uncut(self, seat):
        return next((term for term in self.terms[seat][-1:] if not term.cut), None)

    def stage(self):
        return set(self.members), {seat for seat in self.members if self.uncut(seat)}

    def absent_from(self, seat):
        return max(0, self.terms[seat][-1].until) if self.terms[seat] else 0

    def life_at(self, seat, height):
        return next((term.life for term in reversed(self.terms[seat]) if term.height <= height), None)

    def statement(self):
        outcome, fields = codec.variant(self.outcome)
        removed = [seat for _, seat in sorted(self.removals, key=lambda removal: removal[0])]
        facts = {**fields, "outcome": outcome, "race": self.binding.name, "removed": removed}
        return json.dumps(facts, sort_keys=True, separators=(",", ":"), ensure_ascii=False)


def verify(result, roster):
    """The result's log, or Invalid."""
    log = Log(roster)
    for entry in result["log"]:
        log.append(entry)
    need(log.outcome, "the log has no end")
    need(result["statement"] == log.statement(), "the statement does not follow from the log")
    outcome, fields = codec.variant(log.outcome)
    if outcome == "finished":
        need(sorted(fields["ranking"]) == list(range(8)), "the ranking is not of all seats")
    else:
        need(result.get("proof") and log.binding.convicts(result["proof"], fields["cheater"]), "no proof of cheating")
    log.need_quorum([int(seat) for seat in result["signatures"]])
    for seat, signature in result["signatures"].items():
        need(ed25519(roster["keys"][int(seat)], result["statement"].encode(), signature), f"seat {seat} did not sign")
    return log
