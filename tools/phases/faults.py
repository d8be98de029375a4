"""What each fault cost the players that it hit, their rivals, and everyone else."""

import re
from dataclasses import dataclass

from record import Record, Seat, markdown, shares
from table import QUEUE, RECEIPT, START

KINDS = ("relay", "home", "copy", "primary", "region")
# A fault's cost is looked for this long. It is longer than a seat is kept, and than a failover takes.
WINDOW_MS = 15_000
CUT_SECONDS = 8


@dataclass(frozen=True)
class Fault:
    kind: str
    target: str
    """A host, or a region."""
    at: float

    def __str__(self) -> str:
        return f"{self.kind},{self.target},{self.at / 1000:.2f}"

    @staticmethod
    def parse(word: str) -> "Fault":
        if not (found := re.fullmatch(rf"({'|'.join(KINDS)}),([\w.-]+),(\d+\.?\d*)", word)):
            raise SystemExit(f"--fault {word}: it must be KIND,TARGET,SECONDS, with a kind of {', '.join(KINDS)}")
        return Fault(found[1], found[2], 1000 * float(found[3]))

    def overlaps(self, start: float, end: float) -> bool:
        return start < self.at + WINDOW_MS and end > self.at

    def hits(self, record: Record, seat: Seat) -> list[str]:
        """The names of those in this seat's race. A relay hits those who hide behind it, and the league's faults no race."""
        entrants = seat.papers.get("entrants", {seat.player.name: ""}).items()
        if self.kind == "relay":
            hidden = [(name, at) for name, at in entrants if re.fullmatch(r"ice( r\S+)+", at)]
            return [name for name, at in hidden if f"r{record.relays[self.target]}:" in at]
        homes = tuple(record.job.prefix(it) for it in record.job.all("home") if self.target in (it.name, it.region))
        return [name for name, _ in entrants if name.startswith(homes)]


def row(name: str, fault: Fault, seats: list[Seat]) -> list[object]:
    start, end = fault.at, fault.at + WINDOW_MS
    racing = [
        it for it in seats if "FirstFrame" in it.at and fault.overlaps(it.at["FirstFrame"], it.at.get("Reported", end))
    ]
    stood = [max(it.seen("Stood", start, end), default=0) for it in racing]
    waits = (
        [phase.took(it) for it in phase.seats(seats) if fault.overlaps(it.at[phase.start], it.at[phase.end])]
        for phase in (QUEUE, START, RECEIPT)
    )
    return [
        name,
        len(racing),
        sum(it > 250 for it in stood),
        shares(stood, 50, 99, 100),
        shares((ms for it in racing for ms in it.seen("Lag", start, end)), 50, 99),
        *(shares(it, 50, 99) for it in waits),
    ]


def costs(record: Record, faults: list[Fault]) -> str:
    began, live = record.began, record.live()
    rows = [row("before the first", Fault("", "", faults[0].at - WINDOW_MS), record.seats)]
    for fault in faults:
        groups: dict[str, list[Seat]] = {"hit": [], "their rivals": [], "the rest": []}
        for seat in record.seats:
            hit = fault.hits(record, seat)
            groups["hit" if seat.player.name in hit else "their rivals" if hit else "the rest"].append(seat)
        starved = {it.host for it in record.machines if it.is_starved(fault.at, fault.at + WINDOW_MS)}
        calm = [it for it in groups["the rest"] if all(each.player.machine.host not in starved for each in it.rivals)]
        groups["those with no starved machine"] = [it for it in calm if it.race]
        on = [count for at, count in live if at <= fault.at][-1:]
        rows.append([f"**{fault.kind}** at {(fault.at - began) / 1000:.0f} s, with {sum(on)} races on", *[""] * 7])
        rows += [row(name, fault, seats) for name, seats in groups.items() if seats]
    heading = f"in {WINDOW_MS // 1000} s, ms|seats racing|frozen for over 250|longest standstill: half / 99% / most|lag: half / 99%"
    return markdown(heading + "|queue|call to start|receipt", rows) + "\n\nA standstill under 60 ms counts as 0."
