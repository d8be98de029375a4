"""Where the time goes: each phase beside its limit, what a press felt like, and how busy each kind of host was."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from itertools import combinations
from statistics import mean, median

from job import ROLES
from part import PROGRAMS
from record import Record, Seat, markdown, shares

SYNC_MS, COUNTDOWN_MS = 1, 1500
LEGEND = """A limit is the median seat's, from L, its round trip to the league, Q, that to its nearest relay, and R, the longest of its race
by way of a relay. A queue's is L and the arrival of the rest of eight in its region. Shares add up threads, and so can pass 100.
A machine is starved if for 2 s it loses a fifth of its time to its host, or has no tenth to spare."""


def trip(seat: Seat) -> float:
    return seat.player.machine.trips["league"]


def to_relay(seat: Seat) -> float:
    return min(it for name, it in seat.player.machine.trips.items() if name != "league")


def longest(seat: Seat | None) -> float:
    trips = [it.player.machine.trips for it in seat.rivals] if seat else []
    return max(
        (min(a[it] + b[it] for it in a.keys() & b.keys() - {"league"}) for a, b in combinations(trips, 2)), default=0
    )


def start(seat: Seat | None) -> float:
    return 2.5 * longest(seat)


def queue(seat: Seat | None) -> float:
    return trip(seat) + seat.at["eighth Queued"] - seat.at["Queued"] if seat and "Queued" in seat.at else 0


def launch(seat: Seat) -> float:
    """TCP, TLS and the greeting, the timing, the relays' logins, and an address at one."""
    return 5 + 2 * SYNC_MS + 4 * trip(seat) + 3 * to_relay(seat)


def racing(seat: Seat) -> float:
    return max(it.summary.get("frames", 0) for it in seat.rivals) / 0.06


def whole(seat: Seat) -> float:
    return launch(seat) + queue(seat) + 2 * start(seat) + COUNTDOWN_MS + racing(seat) + trip(seat) + 4 * SYNC_MS


@dataclass(frozen=True)
class Phase:
    name: str
    start: str
    end: str
    limit: Callable[[Seat], float] | None
    waits_for: str
    is_of: Callable[[Seat], bool] = lambda _: True

    def took(self, seat: Seat) -> float:
        return seat.at[self.end] - seat.at[self.start]

    def seats(self, of: list[Seat]) -> list[Seat]:
        return sorted((it for it in of if {self.start, self.end} <= it.at.keys() and self.is_of(it)), key=self.took)


QUEUE = Phase("queue", "Queued", "Called", queue, "rivals")
START = Phase("**call to start ruled**", "Called", "Started", start, "checks, and votes")
RECEIPT = Phase(
    "**result saved to receipt**", "Saved", "Confirmed", lambda it: trip(it) + 2 * SYNC_MS, "the league's commit"
)
PHASES = [
    Phase("launch to queued", "Launched", "Queued", launch, "the league and the relays"),
    Phase("queue, first race", "Queued", "Called", queue, "rivals", lambda it: it.number == 0),
    Phase("queue, later races", "Queued", "Called", queue, "rivals", lambda it: it.number > 0),
    Phase("call to seat taken", "Called", "Began", lambda _: 2 * SYNC_MS, "the disk"),
    Phase("call to every rival heard", "Called", "Linked", longest, "the last call, and checks"),
    START,
    Phase("of which until the last rival has its call", "Called", "all Called", None, "the league"),
    Phase("and from then", "all Called", "Started", start, "checks, and votes"),
    Phase("countdown", "Started", "FirstFrame", lambda _: COUNTDOWN_MS, "the clock"),
    Phase("racing", "FirstFrame", "LastFrame", racing, "the next frame"),
    Phase("last frame to result signed", "LastFrame", "Signed", start, "votes"),
    Phase("signed to saved", "Signed", "Saved", lambda _: 2 * SYNC_MS, "the disk"),
    RECEIPT,
    Phase(
        "the same, after the first race",
        "Saved",
        "Confirmed",
        RECEIPT.limit,
        RECEIPT.waits_for,
        lambda it: it.number > 0,
    ),
    Phase("**last frame to queued**", "LastFrame", "next Queued", lambda it: start(it) + 2 * SYNC_MS, "votes"),
    Phase(
        "**last frame to the next race's first**",
        "LastFrame",
        "next FirstFrame",
        lambda it: start(it) + queue(it.next) + start(it.next) + COUNTDOWN_MS,
        "all of those",
    ),
    Phase("**launch to first receipt**", "Launched", "Confirmed", whole, "the race"),
]


def note_arrivals(record: Record) -> None:
    for region in {it.region for it in record.job.hosts}:
        own = [it for it in record.seats if it.player.machine.host.region == region and "Queued" in it.at]
        own.sort(key=lambda it: it.at["Queued"])
        for n, seat in enumerate(own):
            seat.at["eighth Queued"] = own[min(n | 7, len(own) - 1)].at["Queued"]


def spending(phase: Phase, seats: list[Seat]) -> str:
    if not {phase.start, phase.end} <= seats[0].meters.keys():
        return ""
    cpu, coreless, sending, disk = (
        sum(it.meters[phase.end][n] - it.meters[phase.start][n] for it in seats) for n in range(4)
    )
    wall = sum(map(phase.took, seats)) or 1
    parts = (cpu - sending, sending, disk, coreless, wall - cpu - disk - coreless)
    return ", ".join(f"{max(0, 100 * it / wall):.0f}" for it in parts)


def traits(near_a_fault: Callable[[float, float], bool]) -> Callable[[Phase, Seat], list[str]]:
    """What may have made a seat slow."""

    def of(phase: Phase, seat: Seat) -> list[str]:
        host, rivals = seat.player.machine.host, [it.player for it in seat.rivals if it is not seat]
        during = seat.at[phase.start], seat.at[phase.end]
        all_of = {
            f"in {host.region}": True,
            host.line: bool(host.line),
            "hidden": seat.player.hides,
            "with a hidden rival": any(it.hides for it in rivals),
            "on a starved machine": seat.player.machine.is_starved(*during),
            "with a starved rival": any(it.machine.is_starved(*during) for it in rivals),
            "with a rival abroad": any(it.machine.host.region != host.region for it in rivals),
            "with a rival called 100 ms later": phase.start == "Called"
            and seat.at["all Called"] > seat.at["Called"] + 100,
            "slow to be joined by seven": phase.start == "Queued" and queue(seat) > 2000,
            "in a fault": near_a_fault(*during),
        }
        return [name for name, is_so in all_of.items() if is_so]

    return of


def why_last(phase: Phase, seats: list[Seat], traits_of: Callable[[Phase, Seat], list[str]]) -> str:
    """The two traits that the last tenth has most in excess."""
    last = seats[len(seats) * 9 // 10 :]
    its, usual = (Counter(name for it in some for name in traits_of(phase, it)) for some in (last, seats))
    excess = sorted(((its[it] / len(last) - usual[it] / len(seats), it) for it in its), reverse=True)
    return "; ".join(
        f"{its[it] / len(last):.0%} {it} ({usual[it] / len(seats):.0%})" for more, it in excess[:2] if more > 0.1
    )


def span(record: Record) -> tuple[float, float]:
    """From when nine tenths of the most races are on, until they last are."""
    live = record.live()
    most = max(it[1] for it in live)
    peak = [at for at, count in live if count >= 0.9 * most]
    return peak[0], max(peak[-1], peak[0] + 4000)


def phases(record: Record, near_a_fault: Callable[[float, float], bool], begun_by: float = float("inf")) -> str:
    note_arrivals(record)
    rows, traits_of = [], traits(near_a_fault)
    for phase in PHASES:
        if seats := [it for it in phase.seats(record.seats) if it.at[phase.start] < begun_by]:
            limit = median(map(phase.limit, seats)) if phase.limit else 0
            times = shares(map(phase.took, seats), 50, 90, 99, 100, between=" | ")
            against = [f"{limit:,.0f}", f"{median(map(phase.took, seats)) / limit:.2f}"] if limit else ["", ""]
            spent = spending(phase, seats[: len(seats) * 9 // 10 or 1])
            rows.append(
                [phase.name, len(seats), times, *against, spent, phase.waits_for, why_last(phase, seats, traits_of)]
            )
    heading = (
        "phase, ms|seats|half|90%|99%|last|limit|half / limit|to 90%: computing, sending, disk, no core, waiting (%)"
    )
    return markdown(heading + "|waiting for|the last tenth (and all)", rows)


def overview(record: Record) -> str:
    ends = [it for it in record.seats if "Confirmed" in it.at]
    raced = [it for it in record.seats if "FirstFrame" in it.at]
    least: defaultdict[str, float] = defaultdict(float)
    for it in ends:
        least[it.player.name] += it.at.get("Launched", 0) + 2 * start(it) + COUNTDOWN_MS + racing(it) + trip(it)
    took = shares((max(it.at["Confirmed"] for it in own) - record.began for own in by_player(ends)), 50, 90, 100)
    unlinked = sum(it.at.get("Linked", float("inf")) > it.at["FirstFrame"] for it in raced)
    return f"""{len(record.players):,} players, {mean(it.hides for it in record.players):.0%} of them hidden, were called to \
{len(record.races):,} races, with {max(it[1] for it in record.live())} on at once. \
{sum(not it.race for it in record.seats)} were left in the queue. {unlinked} of {len(raced):,} seats began without a link.
Half, 90% and all had their last receipt after {took} ms. With no queue the least is {shares((it - record.began for it in least.values()), 50, 90, 100)}.
The median seat has L = {median(map(trip, raced)):.0f}, Q = {median(map(to_relay, raced)):.0f} and R = {median(map(longest, raced)):.0f} ms."""


def presses(record: Record) -> str:
    """A virtual machine's host may take its cores away, which says nothing of the game."""
    groups: dict[str, list[list[Seat]]] = {"no machine was starved": [], "one was": []}
    for race in record.races.values():
        if raced := [it for it in race if it.summary.get("frames") and "FirstFrame" in it.at]:
            is_starved = any(it.player.machine.is_starved(it.at["FirstFrame"], it.at["Reported"]) for it in raced)
            groups["one was" if is_starved else "no machine was starved"].append(raced)
    rows = [
        [
            name,
            len(races),
            shares((ms for race in races for it in race for ms in it.seen("Lag")), 50, 99),
            shares((max(map(stall, race)) for race in races), 50, 90, 99, form=".2f"),
            shares((it.summary["loss_per_mille"] / 10 for race in races for it in race), 50, 99, form=".1f"),
        ]
        for name, races in {"all": [it for some in groups.values() for it in some], **groups}.items()
    ]
    heading = "in the race|races|a press's lag, ms: half / 99%|the worst seat's stall, %: half / 90% / 99%"
    return markdown(heading + "|loss, %: half / 99%", rows)


def stall(seat: Seat) -> float:
    return float(100 * seat.summary["stalled_frames"] / seat.summary["frames"])


def by_player(seats: list[Seat]) -> list[list[Seat]]:
    players: dict[str, list[Seat]] = {}
    for it in seats:
        players.setdefault(it.player.name, []).append(it)
    return list(players.values())


def regions(record: Record) -> str:
    rows = []
    for region in sorted({it.player.machine.host.region for it in record.seats}):
        own = [it for it in record.seats if it.player.machine.host.region == region]
        times = [shares(map(it.took, it.seats(own)), 50, 90, 99) for it in (QUEUE, START, RECEIPT)]
        rows.append([region, shares(map(trip, own), 50), *times])
    return markdown("half / 90% / 99%, ms|L|queue|call to start ruled|result saved to receipt", rows)


def hosts(record: Record, start: float, end: float) -> str:
    rows = []
    for role in ROLES:
        if spent := [it for it in (it.spent(start, end) for it in record.machines if it.host.role == role) if it]:
            busy = shares((100 - 100 * it["idle"] / it["all"] for it in spent), 50, 100)
            stolen = shares((100 * it.get("stolen", 0) / it["all"] for it in spent), 50, 100)
            cores = {name: sum(it.get(name, 0) for it in spent) for name in PROGRAMS}
            programs = ", ".join(f"{name} {it:.1f}" for name, it in cores.items() if it >= 0.05)
            rows.append([role, len(spent), f"{sum(it['all'] for it in spent):.0f}", busy, stolen, programs])
    return markdown("at the peak|hosts|cores|busy, %: median / most|of which stolen|cores used by", rows)


def copies(record: Record, start: float, end: float) -> str:
    """Which pools each had in that span and afterwards, as a standby saw it. A pool is a region's or a load's."""
    logs = (it.folder / "pools.jsonl" for it in record.machines)
    notes = [json.loads(it) for log in logs if log.exists() for it in log.read_text().splitlines() if it.endswith("}")]
    rows = []
    machines = (it for it in record.machines if it.host.role == "copy")
    for machine in sorted(machines, key=lambda it: record.job.number(it.host)):
        then, later = Counter[str](), Counter[str]()
        for note in (it for it in notes if 1000 * it["at"] > start):
            for host, pool, count in note["calls"]:
                if host == machine.host.name:
                    (then if 1000 * note["at"] <= end else later)[pool] += count
        spent = machine.spent(start, end)
        parts = (spent["all"] - spent["idle"], spent.get("stolen", 0)) if spent else ()
        busy = [f"{100 * it / spent['all']:.0f}" for it in parts] or ["", ""]
        pools = (", ".join(f"{pool} {count:,}" for pool, count in it.most_common()) for it in (then, later))
        rows.append([machine.host.name, *busy, *pools])
    return markdown("copy|busy, %|of which stolen|races of each pool, at the peak|afterwards", rows)


def loads(record: Record) -> str:
    """Each prints its figures every 5 s."""
    seconds: dict[int, list[list[int]]] = {}
    for log in (it.folder / "load.log" for it in record.machines if it.host.role == "load"):
        text = log.read_text() if log.exists() else ""
        for line in re.findall(r"^(?: +\d+){14}$", text, re.MULTILINE):
            second, *figures = map(int, line.split())
            late = float(re.findall(r"(?:started|begins) at ([\d.]+)", text)[-1]) - record.began / 1000
            seconds.setdefault(second + 5 * round(late / 5), []).append(figures)
    rows = [
        [
            second,
            *(f"{sum(it[n] for it in each):,}" for n in range(3)),
            *(shares((it[n] for it in each), 50) for n in (4, 5, 7, 8)),
        ]
        for second, each in sorted(seconds.items())
    ]
    heading = (
        "the load, at second|rosters/s|results/s|retries/s|the median load's roster, ms: half|99%|its receipt: half|99%"
    )
    return markdown(heading, rows) if rows else ""
