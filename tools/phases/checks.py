"""Holds every result and receipt against the others, and against what the league showed at the end."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from typing import Any

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from faults import Fault
from record import Record, Seat

# For how long its rivals wait for a seat.
START_WAIT_MS = 4000


def opened(record: Record, receipt: dict[str, str]) -> dict[str, Any]:
    try:
        text = f"skidline league receipt\n{receipt['text']}".encode()
        VerifyKey(bytes.fromhex(record.job.league_key)).verify(text, bytes.fromhex(receipt["signature"]))
    except BadSignatureError:
        return {}
    return dict(json.loads(receipt["text"]))


def wrongs_of_a_seat(record: Record, seat: Seat, faults: list[Fault]) -> Iterator[str]:
    papers, result = seat.papers, seat.papers.get("result")
    if not result and seat.player.was_stopped and not seat.next and "Started" not in seat.at:
        return
    if not result:
        if not any(
            seat.player.name in it.hits(record, seat)
            and it.overlaps(seat.at["Called"], seat.at.get("Reported", it.at + 1))
            for it in faults
        ):
            yield "has no result, though no fault hit it"
        return
    if not papers["verifies"]:
        yield "has a result that does not verify"
    if any(it.papers.get("result", result) != result for it in seat.rivals):
        yield "has another result than a rival"
    receipts = [opened(record, it) for it in papers["receipts"]]
    if not any((it.get("race"), it.get("paper"), it.get("result")) == (seat.race, result, result) for it in receipts):
        yield "has no receipt that counts its result"
    if papers["counted"] != result:
        yield "has a result that the league does not show"


def wrongs(record: Record, faults: list[Fault]) -> Iterator[tuple[str, str]]:
    """Each is who, and what."""
    for seat in (it for it in record.seats if it.race):
        yield from ((f"{seat.player.name} in {seat.race}", it) for it in wrongs_of_a_seat(record, seat, faults))
    for player in record.players:
        if player.status:
            yield player.name, f"ended with status {player.status}"
        if any(it.startswith("The league has lost") for it in player.remarks):
            yield player.name, "found that the league had lost a confirmed race"
    heard = {it.host for it in record.machines if it.trips} | {
        it for it in record.job.hosts if it.name in (f.target for f in faults)
    }
    yield from ((it.name, "left no record") for it in record.job.all("home") if it not in heard)
    for machine in (it for it in record.machines if it.host.role == "load"):
        if not (machine.folder / "load.log").read_text().endswith("Lost, counted twice or refused: 0\n"):
            yield machine.host.name, "has no clean audit of its load"


def fates(record: Record) -> Counter[str]:
    """Of the seats that missed their race, or the end of it."""

    def story(seat: Seat) -> str:
        is_late = seat.at["Called"] - min(it.at["Called"] for it in seat.rivals) > START_WAIT_MS
        return f"called {'late' if is_late else 'in time'}, {seat.summary.get('ending')}: {seat.papers['fate']}"

    return Counter(story(it) for it in record.seats if "fate" in it.papers)


def verdict(record: Record, faults: list[Fault]) -> tuple[str, bool]:
    found, results = list(wrongs(record, faults)), [it for it in record.seats if "result" in it.papers]
    logs = "".join(it.read_text() for machine in record.machines for it in machine.folder.glob("load.log"))
    audited = sum(map(int, re.findall(r"^(\d+) races confirmed", logs, re.MULTILINE)))
    remarks = Counter(re.sub(r"[0-9a-f]{16,}|\d+", "N", it) for player in record.players for it in player.remarks)
    lines = [
        f"{len({it.race for it in results}):,} of {len(record.races):,} races have a result, in {len(results):,} seats.",
        f"The loads have audited {audited:,} more. Wrong: {len(found)}.",
        f"Endings: {dict(Counter(it.summary.get('ending') for it in record.seats if it.race))}.",
        *(
            f"- {count} × {what}, such as {next(who for who, its in found if its == what)}"
            for what, count in Counter(it[1] for it in found).items()
        ),
        *(f"- {count} seats were {what}" for what, count in fates(record).most_common()),
        *(f"- {count} players were told: {what}" for what, count in remarks.most_common(8)),
    ]
    return "\n".join(lines), not found
