"""What the hosts have left, as seats: one for each player in each race. Times are milliseconds of Unix time."""

import json
import lzma
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any

from job import Host, Job


@dataclass
class Machine:
    host: Host
    folder: Path
    samples: list[dict[str, float]]
    trips: dict[str, float] = field(default_factory=dict)
    """To the league, and to a relay of each region."""

    def spent(self, start: float, end: float) -> dict[str, float]:
        """In cores, between the samples nearest to those times."""
        first, last = (min(self.samples, key=lambda it: abs(it["at"] * 1000 - at), default={}) for at in (start, end))
        seconds = last.get("at", 0) - first.get("at", 0)
        return {name: (it - first.get(name, 0)) / seconds for name, it in last.items()} if seconds else {}

    def is_starved(self, start: float, end: float) -> bool:
        """Whether between two samples of that span it lost a fifth of its time to its host, or had no tenth to spare."""
        for before, after in pairwise(self.samples):
            if start < 1000 * after["at"] and 1000 * before["at"] < end:
                whole, stolen, idle = (after.get(it, 0) - before.get(it, 0) for it in ("all", "stolen", "idle"))
                if stolen > whole / 5 or idle < whole / 10:
                    return True
        return False


@dataclass
class Player:
    machine: Machine
    name: str
    hides: bool
    status: int
    was_stopped: bool
    remarks: list[str]
    screen: dict[str, list[tuple[float, int]]] = field(default_factory=lambda: {"Lag": [], "Stood": []})


@dataclass
class Seat:
    player: Player
    number: int
    """Among its player's races."""
    race: str = ""
    at: dict[str, float] = field(default_factory=dict)
    meters: dict[str, list[float]] = field(default_factory=dict)
    summary: dict[str, Any] = field(default_factory=dict)
    papers: dict[str, Any] = field(default_factory=dict)
    rivals: list["Seat"] = field(default_factory=list, repr=False)
    """Those of which there is a record, and itself."""
    next: "Seat | None" = field(default=None, repr=False)

    def note(self, point: str, at: float, meter: list[float]) -> None:
        self.at.setdefault(point, at)
        self.meters.setdefault(point, meter)

    def seen(self, kind: str, start: float = 0, end: float = float("inf")) -> list[int]:
        """The lags, or the standstills, of its race between those times. A standstill is logged as it ends."""
        start, end = (
            max(start, self.at.get("FirstFrame", end)),
            min(end, self.at.get("LastFrame", self.at.get("Reported", end))),
        )
        return [ms for at, ms in self.player.screen[kind] if start <= at and at - ms * (kind == "Stood") <= end]


@dataclass
class Record:
    job: Job
    machines: list[Machine] = field(default_factory=list)
    players: list[Player] = field(default_factory=list)
    seats: list[Seat] = field(default_factory=list)
    races: dict[str, list[Seat]] = field(default_factory=dict)
    relays: dict[str, str] = field(default_factory=dict)
    """Each one's IP address."""

    @cached_property
    def began(self) -> float:
        return min(it.at["Launched"] for it in self.seats if it.number == 0)

    def live(self) -> list[tuple[float, int]]:
        """How many races are on from each time."""
        edges, count, steps = [], 0, []
        for race in self.races.values():
            if whole := [it.at for it in race if {"FirstFrame", "LastFrame"} <= it.at.keys()]:
                edges += [(whole[0]["FirstFrame"], 1), (whole[0]["LastFrame"], -1)]
        for at, step in sorted(edges):
            steps.append((at, count := count + step))
        return steps


def read(job: Job, folder: Path) -> Record:
    """`folder` has, at any depth, a folder with each host's name."""
    record, names = Record(job), {it.name for it in job.hosts}
    for path in sorted(it for it in folder.rglob("samples.jsonl") if it.parent.name in names):
        samples = [json.loads(it) for it in path.read_text().splitlines() if it.endswith("}")]
        record.machines.append(machine := Machine(job.host(path.parent.name), path.parent, samples))
        if (packed := path.with_name("players.json.xz")).exists():
            home = json.loads(lzma.decompress(packed.read_bytes()))
            machine.trips, record.relays = {name: it for name, it in home["trips"].items() if it}, home["relays"]
            for it in home["players"]:
                record.players.append(
                    player := Player(machine, it["name"], it["hides"], it["status"], it["was_stopped"], it["remarks"])
                )
                record.seats += seats_of(player, it)
    for seat in (it for it in record.seats if it.race):
        seat.rivals = record.races.setdefault(seat.race, [])
        seat.rivals.append(seat)
    for race in record.races.values():
        for seat in race:
            seat.at["all Called"] = max(it.at["Called"] for it in race)
    return record


def seats_of(player: Player, packed: dict[str, Any]) -> list[Seat]:
    """The last has no race if its player was never called to that."""
    races, waiting = {}, Seat(player, 0)
    waiting.note("Launched", packed["launched"], [0] * 4)
    for at, point, race, detail in packed["events"]:
        if point in player.screen:
            player.screen[point].append((at, detail))
            continue
        if race and race not in races:
            waiting.race, waiting.papers = race, packed["races"].get(race, {})
            races[race], waiting = waiting, Seat(player, len(races) + 1)
        seat = races.get(race, waiting)
        if point == "Reported":
            seat.summary, seat.at[point] = detail, at
        else:
            seat.note(point, at, detail)
    seats = [*races.values(), waiting][: len(races) + bool(waiting.at)]
    for seat, following in pairwise(seats):
        seat.next = following
        for point, meter in following.meters.items():
            seat.note(f"next {point}", following.at[point], meter)
    return seats


def shares(values: Iterable[float], *percents: float, form: str = ",.0f", between: str = " / ") -> str:
    ordered = sorted(values)
    picks = (ordered[min(int(len(ordered) * it / 100), len(ordered) - 1)] for it in percents)
    return between.join(format(it, form) for it in picks) if ordered else between.join("-" * len(percents))


def markdown(heading: str, rows: Iterable[Iterable[object]]) -> str:
    lines = [heading.split("|"), ["---"] * len(heading.split("|")), *rows]
    return "\n".join(f"| {' | '.join(map(str, it))} |" for it in lines)
