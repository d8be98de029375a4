"""The log of rulings and the result that follows from it."""

import json
from dataclasses import dataclass

from . import codec
from .signing import Binding, digest, ed25519

QUORUM = {8: 5, 7: 5, 6: 4, 5: 4, 4: 3, 3: 2, 2: 2, 1: 1}


class Invalid(Exception):
    pass


def need(condition, otherwise):
    if not condition:
        raise Invalid(otherwise)


@dataclass
class Term:
    life: str
    height: int  # of the log, once it had this term
    cut: int = None  # its last frame


class Log:
    def __init__(self, roster):
        self.binding = Binding(roster)
        self.rulings = []
        self.members = set(range(8))
        self.terms = [[] for _ in range(8)]
        self.removals = []  # (frame, seat)
        self.told = []  # (kind, seat, frame), as a trace has them
        self.records = {}  # the decisions that each frame led to
        self.resumed = {}  # the terms that go on after each frame of standstill
        self.outcome = self.tally = None
        self.quorums = []  # at each height

    def quorum(self):
        return QUORUM[len(self.members)] if self.rulings or self.binding.first_lives else 6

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
        self.quorums.append(self.quorum())
        self.rulings.append(ruling)
        kind, fields = codec.variant(ruling)
        getattr(self, "_" + kind)(fields)

    def _start(self, fields):
        self.binding.start = digest(codec.RULING.write(self.rulings[0]))
        for seat, life in enumerate(fields["lives"]):
            if life:
                self.terms[seat].append(Term(life, 1))
            else:
                self.told.append(("suspend", seat, 0))

    def _admit(self, request):
        seat = request["seat"]
        need(self.binding.good("join_request", **request), f"seat {seat} was admitted without asking to join")
        need(
            seat in self.members and request["body"]["term"] == len(self.terms[seat]),
            "an old join request was admitted",
        )
        self.terms[seat].append(Term(request["body"]["life"], len(self.rulings)))

    def _cut(self, cuts):
        for cut in cuts:
            need(cut["term"] < len(self.terms[cut["seat"]]), "a stream that never was is cut")
            if (term := self.terms[cut["seat"]][cut["term"]]).cut is None:
                term.cut = cut["last"]

    def _resume(self, fields):
        self.resumed.setdefault(fields["frame"], fields["terms"])

    def _record(self, fields):
        need(all(frame < fields["frame"] for frame in self.records), "a record is out of order")
        self.records[fields["frame"]] = fields["decisions"]
        for decision in fields["decisions"]:
            seat = decision["seat"]
            need(seat in self.members, f"seat {seat} is ruled on after its removal")
            self.told.append((decision["change"], seat, decision["frame"]))
            if decision["change"] == "remove":
                self.members.remove(seat)
                self.removals.append((decision["frame"], seat))

    def _dismiss(self, frame):
        earlier = [ruling["dismiss"] for ruling in self.rulings[:-1] if "dismiss" in ruling]
        need(all(it < frame for it in earlier), "a dismissal is out of order")

    def _end(self, fields):
        self.outcome, self.tally = fields

    def absent_from(self, seat):
        return next(frame for frame, removed in self.removals if removed == seat)

    def statement(self):
        outcome, fields = codec.variant(self.outcome)
        removed = [seat for _, seat in sorted(self.removals, key=lambda removal: removal[0])]
        facts = {**fields, "outcome": outcome, "race": self.binding.name, "removed": removed}
        facts["lives"] = [terms[-1].life if terms else None for terms in self.terms]
        facts |= {name: value for name, value in self.tally.items() if value}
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
