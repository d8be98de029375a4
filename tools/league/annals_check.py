"""Holds the record of annals.py, and the league's tables and archive, to docs/promises.md. It has none of the league's code."""

# mypy: allow-untyped-calls

import hashlib
import json
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import combinations, pairwise
from pathlib import Path
from typing import Any

from rig import PROTOCOL, compact, identity
from torture import FRESH, changes

# What a client that does no wrong may be told.
ANSWERS = {None, 200, 202, 204, "unavailable", "stale", "misdirected", "missed", "barred", "closed", "other_version"}
ANSWERS |= {"unknown", "archived", "invalid", "slow"}


def called_at(race: str) -> float:
    return int(race[:11], 16) / 1000


def unpacked(column: Any) -> Any:
    return json.loads(zlib.decompress(column) if bytes(column[:1]) == b"x" else bytes(column))


@dataclass
class Plan:
    """What a race's papers add up to."""

    kind: str
    state: str
    places: list[int | None]
    cheaters: set[int] = field(default_factory=set)


@dataclass
class Receipt:
    asked: float
    got: float
    seat: int
    paper: Any
    signed: Any
    said: Any


class Record:
    def __init__(self, hold: float) -> None:
        self.hold, self.turn, self.has_archived = hold, 0, False
        self.requests: list[tuple[float, float, str, int, str, int | None, str | None]] = []
        self.entries: dict[str, Any] = {}
        self.calls: list[tuple[float, str, Any, Any]] = []
        self.plans: dict[str, Plan] = {}
        # When each race's result was first sent.
        self.ended: dict[str, float] = {}
        self.receipts: list[Receipt] = []
        # The race, the result and any receipt of each real player's folder.
        self.real: list[tuple[str, Any, Any]] = []
        self.unknown: list[tuple[float, str]] = []
        self.too_late: set[str] = set()
        self.faults: list[tuple[float, str, int, float]] = []
        self.restores: list[float] = []
        # When the database could commit nothing, and when a build was closed.
        self.frozen: list[tuple[float, float]] = []
        self.closed: list[tuple[float, float]] = []
        # When every copy of a league with an `--outage` lost its disk, and so any call that the database lacked.
        self.wiped: list[float] = []

    def went_back(self, start: float, end: float) -> bool:
        return any(start < it < end for it in self.restores)

    def as_json(self) -> str:
        return json.dumps(self, default=lambda it: sorted(it) if isinstance(it, set) else vars(it))


class Books:
    """The races as the archive writes them, from the tables, and from the files for those that the tables have as archived."""

    def __init__(self, select: Callable[[str], Any], archive: Path) -> None:
        self.folios = dict(select("SELECT book, number FROM books"))
        self.races: dict[str, Any] = {}
        for race, roster, *rest in select("SELECT id, roster, mode, season, state, result FROM races"):
            row = dict(zip(("mode", "season", "state", "result"), rest))
            self.races[race] = row | {"roster": unpacked(roster), "papers": {}, "placings": None}
        for race, slot, file in select("SELECT race, slot, file FROM papers"):
            self.races[race]["papers"][slot] = unpacked(file)
        for race, seats in select("SELECT race, seats FROM placings"):
            self.races[race]["placings"] = unpacked(seats)
        self.archived = self.filed(archive)
        self.twice = self.archived.keys() & self.races.keys()
        for race, line in self.archived.items():
            papers = {slot: json.loads(it) for slot, it in line["papers"].items()}
            self.races.setdefault(race, line | {"roster": json.loads(line["roster"]), "papers": papers})
        columns = "mode", "season", *FRESH
        rows = select(f"SELECT key, {', '.join(columns)} FROM players")
        self.players = {(key.hex(), *rest[:2]): dict(zip(columns, rest)) for key, *rest in rows}

    @staticmethod
    def filed(archive: Path) -> dict[str, Any]:
        races: dict[str, Any] = {}
        for path in sorted(archive.glob("*.jsonl.gz"), key=lambda it: it.stat().st_mtime):
            data = path.read_bytes()
            while data:
                text, data = (member := zlib.decompressobj(31)).decompress(data), member.unused_data
                races |= {it["race"]: it for it in map(json.loads, text.splitlines())} if member.eof else {}
        return races

    def has(self, said: Any, paper: Any) -> bool:
        """A result stands for a later record, and any proof for another of the same seat."""
        kept = self.races.get(said["race"], {"papers": {}})["papers"]
        if "forks" in paper:
            return all(f"proof.{it}" in kept for it in said["cheaters"]) and bool(said["cheaters"])
        names = {identity(it) for it in kept.values() if "forks" not in it}
        return said["paper"] in names or "abandonment" in paper and said["result"] in names


class Checker:
    def __init__(self, record: Record) -> None:
        self.record, self.counts = record, Counter[str]()
        self.broken: dict[str, list[object]] = defaultdict(list)
        self.rosters: dict[str, Any] = {}

    def hold(self, promise: str, holds: object, about: object) -> None:
        self.counts[promise] += 1
        if not holds:
            self.broken[promise].append(about)

    def report(self) -> None:
        for promise, count in sorted(self.counts.items()):
            print(f"{count:8} {promise}")
        for promise, cases in self.broken.items():
            print(f"BROKEN {len(cases)} times: {promise}", *(str(it)[:400] for it in cases[:5]), sep="\n    ")
        print("something is broken" if self.broken else "all held")

    def has_confirmed(self, promise: str, books: Books | None, at: float, has_calls: bool) -> None:
        """The database as it was `at` that time has all that was confirmed since it last went back."""
        if not books:
            return
        since = max((it for it in self.record.restores if it < at), default=0)
        for it in self.record.receipts:
            if since < it.asked and it.got < at:
                self.hold(f"{promise}: the database has each confirmed paper", books.has(it.said, it.paper), it.said)
            if books.folios.get(it.said["folio"]["book"], 0) >= it.said["folio"]["number"]:
                self.hold("P100: a database that has a folio has its paper", books.has(it.said, it.paper), it.said)
        for got, _, _, call in self.record.calls if has_calls else []:
            if since < called_at(race := call["roster"]["race"]) and got < at:
                self.hold(f"{promise}: the database has each roster", race in books.races, race)

    def adds_up(self, books: Books, boards: dict[tuple[str, str], list[Any]]) -> None:
        """Once every paper is back."""
        record, hold = self.record, self.hold
        # The archive takes no more papers, so one that a restore lost is gone if the race had another result.
        partial = record.too_late if record.restores else set()
        self.rosters |= {name: it["roster"] for name, it in books.races.items()}
        hold("P136: no race is both archived and in the tables", not books.twice, books.twice)
        for name, line in books.archived.items():
            hold("P136: only a race with a result is archived", line["result"], name)
        for _, _, _, call in record.calls:
            kept = books.races.get(name := call["roster"]["race"], {})
            hold("P51, P100, P135: each roster is kept", kept.get("roster") == call["roster"], name)
            board = call.get("mode", "main"), call.get("season", "1")
            hold("P121: a race counts for its call's board", (kept.get("mode"), kept.get("season")) == board, name)
        for it in record.receipts:
            due = hashlib.sha256(compact(it.paper).encode()).hexdigest() if "forks" in it.paper else identity(it.paper)
            hold("P53: a receipt names its paper", it.said["paper"] == due, it.said)
            has_result = books.races.get(it.said["race"], {}).get("result")
            is_moot = "abandonment" in it.paper and has_result and record.went_back(it.asked, float("inf"))
            if it.said["race"] not in partial and not is_moot:
                hold("P51, P100, P136: each confirmed paper is kept", books.has(it.said, it.paper), it.said)
        for name, paper, said in record.real:
            kept, places = books.races.get(name), json.loads(paper["statement"])["places"]
            is_kept = kept and kept["state"] == "finished" and kept["result"] == identity(paper)
            hold("P53, P100, P119: a real player's result counts", is_kept, name)
            hold("P53: a receipt names its paper", not said or said["paper"] == identity(paper), name)
            if kept and is_kept:
                pairs = [(it["change"]["place"], due) for it, due in zip(kept["placings"], places)]
                hold("P50: places are the result's", all(it in (due, None) for it, due in pairs), (name, pairs))
        for name, plan in record.plans.items():
            if name in partial or name not in books.races:
                continue
            kept, about = books.races[name], f"{name}, {plan}"
            rows = [it["change"] for it in kept["placings"] or []]
            state = kept["state"], [it["place"] for it in rows]
            promise = f"P50, P54 to P56, P101: state and places, if {plan.kind}"
            hold(promise, state == (plan.state, plan.places), f"{about} is {state}")
            fined = {seat for seat, it in enumerate(rows) if it["fine"] > 0}
            hold("P55, P56, P92: just the cheaters are fined", fined == plan.cheaters, f"{about} fines {fined}")
        self.ratings(books)
        for board, rows in boards.items():
            players = {key[0]: it for key, it in books.players.items() if key[1:] == board and it["races"]}
            due = {key: it["rating"] - 3 * it["uncertainty"] - it["fine"] for key, it in players.items()}
            is_right = sorted(it["key"] for it in rows) == sorted(due)
            is_right = is_right and all(abs(it["score"] - due[it["key"]]) < 1e-9 for it in rows)
            is_right = is_right and all(a["score"] >= b["score"] for a, b in pairwise(rows))
            hold("P92: a leaderboard has its players, in order", is_right, board)

    def lists(self, books: Books, pages: dict[tuple[str, str, str], Any]) -> None:
        """A page has up to 50 races, and an archived one ends its list."""
        rated = defaultdict(set)
        for name, race in books.races.items():
            for key in race["roster"]["keys"] if race["placings"] else []:
                rated[key, race["mode"], race["season"]].add(name)
        for key, page in pages.items():
            shown, due = [it["race"] for it in page["placings"]], rated[key]
            is_whole = len(shown) == min(50, len(due)) or due & books.archived.keys()
            is_right = is_whole and len(shown) == len(due.intersection(shown))
            self.hold("P50, P98: a player's page has each race once", is_right, (key, shown, due))

    def ratings(self, books: Books) -> None:
        histories = defaultdict(list)
        for name, race in books.races.items():
            seats, plan = race["placings"] or [], self.record.plans.get(name)
            dues = changes([it["before"] for it in seats], [it["change"]["place"] for it in seats])
            for key, seat, due in zip(race["roster"]["keys"], seats, dues):
                change, due = seat["change"], (min(due[0], 0), 0) if race["state"] == "void" else due
                # The last release had another rule.
                if plan and race["roster"]["protocol"] == PROTOCOL:
                    error = abs(change["rating"] - due[0]) + abs(change["uncertainty"] - due[1])
                    self.hold("P92: a change is by the rule", error < 1e-9, f"{name}, {plan}: {change}, not {due}")
                is_final = plan.kind == "finished" if plan else race["state"] == "finished" and len(race["papers"]) == 1
                histories[key, race["mode"], race["season"]].append((seat["before"], change, race["state"], is_final))
        for key in books.players.keys() | histories.keys():
            player, history = books.players.get(key, FRESH), sorted(histories[key], key=lambda it: it[0]["races"])
            placed = [(change, state) for _, change, state, _ in history if change["place"]]
            wins = sum(
                it["place"] == 1 and it["blame"] < 0.5 and not it.get("is_partial") and state != "void"
                for it, state in placed
            )
            counts = player["races"], player["wins"]
            self.hold(
                "P50, P121: races and wins count once", counts == (len(placed), wins), (key, counts, len(placed), wins)
            )
            # A correction is an estimate if other races came between.
            is_known = self.record.entries.get(key[0], {}).get("build") == "plain" or len(history) == 1
            if is_known:
                total = [FRESH[it] + sum(change[it] for _, change, *_ in history) for it in ("rating", "uncertainty")]
                error = abs(player["rating"] - total[0]) + abs(player["uncertainty"] - total[1])
                self.hold("P92: a rating is the sum of its changes", error < 1e-9, (key, player, total))

    def clients(self) -> None:
        record, hold = self.record, self.hold
        for request in record.requests:
            hold("P52: no true request is refused", (request[6] or request[5]) in ANSWERS, request)
        for it in record.receipts:
            is_unsaved = any(start < it.asked and it.got < end for start, end in record.frozen)
            hold("P51, P135: no receipt goes out without the database", not is_unsaved, (it.asked, it.got, it.said))
        confirmed = {it.said["race"]: it.got for it in reversed(record.receipts)}
        for at, race in (it for it in record.unknown if it[1] not in record.too_late):
            saved = min(at, confirmed.get(race, at))
            is_due = record.went_back(called_at(race), at) or any(called_at(race) < it < saved for it in record.wiped)
            hold("P51, P135: a race is unknown only after a restore, or the loss of every disk", is_due, (at, race))
        given = defaultdict(set)
        for got, key, body, call in record.calls:
            roster, at = call["roster"], called_at(race := call["roster"]["race"])
            given[key].add(race)
            seat, is_old = roster["keys"].index(key), roster["protocol"] < PROTOCOL
            hold("P57: a call has the life that asked", roster["first_lives"][seat] == body["life"], race)
            entries = [record.entries[it] for it in roster["keys"]]
            hold("P57: one build and mode meet", len({(it["build"], it["mode"]) for it in entries}) == 1, race)
            if is_old:
                continue
            hold("P134: a call has each choice", call["entrants"][seat]["choice"] == body["choice"], race)
            hold("P121: a call has its season", (call["season"] == "next") == (at >= record.turn), race)
            is_closed = body["build"] == "mixed" and any(start < at < end for start, end in record.closed)
            hold("P126: a closed build is not called", not is_closed, race)
            if any(start < at and got < end for start, end in record.frozen):
                self.counts["P135: calls while the database could commit nothing"] += 1
            if "party" in body:
                hold("P125: a party races together", sum(it.get("party") == body["party"] for it in entries) == 3, race)
            for a, b in combinations([it for it in entries if "delays" in it], 2):
                is_near = a["delays"] == b["delays"] or a["goes_far"] and b["goes_far"]
                hold("P125: no pair is too far apart", is_near, race)
        seated = defaultdict(list)
        for name, roster in self.rosters.items():
            for seat in zip(roster["keys"], roster["first_lives"]):
                seated[seat].append(name)
        for seat, races in seated.items():
            if seat[0] in record.entries:
                hold("P57: a life is in one race", len(races) == 1, (seat, races))
        for key, its in given.items():
            for one, other in pairwise(sorted(its)):
                free = min(record.ended.get(one, float("inf")), called_at(one) + record.hold)
                if not record.went_back(called_at(one), called_at(other)):
                    hold("P91, P135: a key is in one race at a time", called_at(other) > free - 0.01, (key, one, other))
        for it in record.receipts:
            race, state = it.said["race"], it.said["state"]
            if state in ("void", "conflict") or "forks" in it.paper and it.said["result"]:
                for key in (self.rosters[race]["keys"][seat] for seat in record.plans[race].cheaters):
                    later = [at for at in map(called_at, given[key]) if at > it.got]
                    is_barred = all(record.went_back(it.asked, at) for at in later)
                    hold("P55: a cheater is called no more", is_barred, (key, race))
