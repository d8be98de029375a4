"""The log of rulings and the result that follows from it."""

import json
from collections import defaultdict
from dataclasses import dataclass
from math import inf

from . import codec
from .signing import Binding, ed25519

QUORUM = {12: 7, 11: 7, 10: 6, 9: 6, 8: 5, 7: 5, 6: 4, 5: 4, 4: 3, 3: 2, 2: 2, 1: 1}


class Invalid(Exception):
    pass


class OtherVersion(Exception):
    """A file that this checker can't judge, and that may well be sound."""


def version_in(named: dict[str, object]) -> object:
    """The version that a statement, a record's text or a replay's conditions name."""
    if (version := named.get("protocol", "3 or earlier")) not in codec.VERSIONS:
        raise OtherVersion(f"it is of version {version} of the protocol, and the audit knows only {codec.VERSIONS}")
    return version


def need(condition, otherwise):
    if not condition:
        raise Invalid(otherwise)


@dataclass
class Term:
    life: str
    height: int  # of the log, once it had this term


class Log:
    def __init__(self, roster):
        self.binding = Binding(roster)
        self.version = self.binding.version
        self.rulings = []
        self.seats = range(len(roster["keys"]))
        self.members = set(self.seats)
        self.terms = [[] for _ in self.seats]
        self.removals = []  # (frame, seat)
        self.finishers = {}  # for each seat that was removed after the line, those ahead and those left open
        self.pairs = set()  # (winner, loser), as the first record to order the two has them
        self.teams = []
        self.told = []  # (kind, seat, frame), as a trace has them
        self.records = {}  # the decisions up to the step of each frame, since the last
        self.about = defaultdict(list)  # the strikes and resumptions after each frame
        self.strikes = []  # (height, after, out) of each turn
        self.undoings = []  # (height, the last frame that it surely spares) of each strike that may change any
        self.kept = set()  # the frames in which every input counts
        self.named = -inf  # the last frame that a ruling has named
        self.outcome = self.tally = None
        self.quorums, self.memberships = [], [set(self.members)]  # at each height

    def quorum(self):
        return QUORUM[len(self.members)]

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
        self.binding.extend(ruling)
        kind, fields = codec.variant(ruling)
        getattr(self, "_" + kind)(fields)
        self.memberships.append(set(self.members))

    def _start(self, fields):
        self.teams = fields["teams"]
        need(len(self.teams) in (0, len(self.seats)), "the teams don't fit")
        for seat, life in zip(self.seats, fields["lives"]):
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

    def _strike(self, fields):
        need(self.version <= 6, "a strike has the form of version 6")
        self.strike(fields | {"kept": 0})

    def _strike_out(self, fields):
        need(self.version > 6, "a strike has the form of version 7")
        self.strike(fields)

    def strike(self, fields):
        halted = fields["after"] - fields["kept"]
        need(halted >= self.named, "a strike undoes a ruling")
        self.kept.update(range(halted + 1, fields["after"] + 1))
        if fields["out"] or fields["kept"]:
            self.undoings.append((len(self.rulings) - 1, halted))
        self.strikes.append((len(self.rulings) - 1, fields["after"], codec.seats(fields["out"])))
        self.about[fields["after"]].append(("strike", fields))
        self.named = fields["after"]

    def _resume(self, fields):
        self.about[fields["frame"]].append(("resume", fields))
        self.named = max(self.named, fields["frame"])

    def _record(self, fields):
        # Seats that don't countersign are removed in their own time, and all with the frame after the last.
        is_again = self.version > 6 and fields["frame"] == max(self.records, default=None)
        need(is_again or all(frame < fields["frame"] for frame in self.records), "a record is out of order")
        need(1 <= len(fields["decisions"]) <= 64, "a record is empty, or too long")
        self.records[fields["frame"]] = self.records.get(fields["frame"], []) + fields["decisions"]
        self.named = max(self.named, fields["frame"])
        for decision in fields["decisions"]:
            seat = decision["seat"]
            need(seat in self.members, f"seat {seat} is ruled on after its removal")
            self.told.append((decision["change"], seat, decision["frame"]))
            if decision["change"] == "remove":
                self.members.remove(seat)
                self.removals.append((decision["frame"], seat))
        removed = {it["seat"] for it in fields["decisions"] if it["change"] == "remove"}
        need({it["seat"] for it in fields["finishers"]} <= removed, "a record places a seat that it does not remove")
        placed = {it["seat"]: (codec.seats(it["ahead"]), codec.seats(it["open"])) for it in fields["finishers"]}
        self.finishers |= placed
        for seat, (ahead, undecided) in placed.items():
            ahead = ahead & (self.members | set(self.finishers)) - {seat}
            pairs = {(other, seat) for other in ahead}
            pairs |= {(seat, other) for other in set(self.seats) - ahead - undecided - {seat}}
            self.pairs |= {pair for pair in pairs if pair[::-1] not in self.pairs}

    def _end(self, fields):
        self.outcome, self.tally = fields

    def absent_from(self, seat):
        return next(frame for frame, removed in self.removals if removed == seat)

    def need_recorded_places(self):
        """A later, smaller quorum can't change the place of a seat that an earlier one removed."""
        said = json.loads(self.statement())
        ranking, places = said["ranking"], said["places"]
        last = [seat for seat in said["removed"][::-1] if seat not in self.finishers]
        need(ranking[len(ranking) - len(last) :] == last, "the removed are not last, the earliest lowest")
        need(all(places.count(places[seat]) == 1 for seat in last), "a removed seat has drawn")
        for winner, loser in self.pairs:
            need(places[winner] < places[loser], f"seat {winner} is not ahead of one that it beat")

    def need_sound_order(self) -> None:
        """Guests and bots are placed among the seats, and a removed seat takes its guests with it."""
        said = json.loads(self.statement())
        order, ranking = said["order"], said["ranking"]
        racers = {seat + 20 * guest for seat in ranking for guest in range(3)} | set(range(100, 148))
        need(self.version > 6 and len(order) == len(racers & set(order)) <= 48, "the order has a racer that can't be")
        extras = bytes.fromhex(self.rulings[0]["start"]["setup"])[3] >> 2
        need(len(order) <= len(ranking) + extras, "the order has more guests and bots than the start")
        need([racer for racer in order if racer < 20] == ranking, "the order goes against the ranking")
        last = [seat for seat in said["removed"][::-1] if seat not in self.finishers]
        back = [last.index(racer % 20) if racer < 100 and racer % 20 in last else -1 for racer in order]
        need(back == sorted(back), "a removed seat, or its guest, is ahead of one that stayed")

    def statement(self):
        outcome, fields = codec.variant(self.outcome)
        removed = [seat for _, seat in sorted(self.removals, key=lambda removal: removal[0])]
        facts = {**fields, "outcome": outcome, "protocol": self.version, "race": self.binding.name, "removed": removed}
        facts["lives"] = [terms[-1].life if terms else None for terms in self.terms]
        places = {}
        for at, seat in enumerate(fields.get("ranking", [])):
            is_tied = at > 0 and seat in codec.seats(self.tally["tied"])
            places[seat] = places[fields["ranking"][at - 1]] if is_tied else at + 1
        more = {name: self.tally[name] for name in ("charged", "standings")}
        more |= {"places": [places[seat] for seat in sorted(places)], "teams": self.teams}
        more["payload"] = bytes(self.tally["payload"]).hex()
        more["order"] = self.tally.get("order")
        facts |= {name: value for name, value in more.items() if value}
        facts["charged"] = (facts["charged"] + [0] * len(self.seats))[: len(self.seats)]
        return json.dumps(facts, sort_keys=True, separators=(",", ":"), ensure_ascii=False)


def verify(result, roster):
    """The result's log, or Invalid."""
    log = Log(roster)
    for entry in result["log"]:
        log.append(entry)
    need(log.outcome, "the log has no end")
    need(result["statement"] == log.statement(), "the statement does not follow from the log")
    (outcome, fields), tally = codec.variant(log.outcome), log.tally
    if outcome == "finished":
        need(sorted(fields["ranking"]) == list(log.seats), "the ranking is not of all seats")
        need(codec.seats(tally["tied"]) <= set(fields["ranking"][1:]), "a seat has drawn with nobody")
        need(len(tally["payload"]) <= 256, "the payload is too long")
        log.need_recorded_places()
        if tally.get("order"):
            log.need_sound_order()
        last = log.tally["last"]
        need(last and (last["frame"], last["state"]) == (fields["frame"], fields["hash"]), "it certifies another state")
    else:
        need(not tally["tied"] and not tally["payload"] and not tally.get("order"), "a void has details")
        need(result.get("proof") and log.binding.convicts(result["proof"], fields["cheater"]), "no proof of cheating")
    log.need_quorum([int(seat) for seat in result["signatures"]])
    for seat, signature in result["signatures"].items():
        need(ed25519(roster["keys"][int(seat)], result["statement"].encode(), signature), f"seat {seat} did not sign")
    return log


def convicted(late_proof, roster):
    """The seats that a proof from after the finish convicts, or Invalid."""
    log, cheaters = Log(roster), [fork["inputs"][0]["run"]["seat"] for fork in late_proof["forks"]]
    for entry in late_proof["log"]:
        log.append(entry)
    need(late_proof["protocol"] == log.version, "it is of another version")
    need(cheaters and len(set(cheaters)) == len(cheaters), "it accuses nobody, or somebody twice")
    need(all(map(log.binding.convicts, late_proof["forks"], cheaters)), "no proof of cheating")
    return set(cheaters)
