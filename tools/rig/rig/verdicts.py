"""Renews the rig's figures in journal/promises-past-runs.md: the line on the code, and the table's last column."""

import re
from collections import Counter
from pathlib import Path

from .known import bug_behind
from .record import OVERLOADED

DOCUMENT = Path(__file__).resolve().parents[3] / "journal/promises-past-runs.md"
HEADING, NEXT_HEADING = "### By the rig\n", "### By other means\n"


def cause(race, claim):
    return bug_behind(race["name"], claim) or ("machine overloaded" if OVERLOADED in claim else "not listed")


def verdict(promise, races):
    checked = [race for race in races if promise in race["checked"]]
    bugs = Counter()
    for race in checked:
        claims = [claim for claim in race["broken"] if claim.split()[0] == promise]
        bugs.update(sorted({cause(race, claim) for claim in claims})[:1])
    if not checked:
        return "did not arise"
    if not bugs:
        return f"held in {len(checked)} of {len(checked)}"
    causes = ", ".join(f"{bug}: {count}" for bug, count in sorted(bugs.items()))
    return f"**broken** in {bugs.total()} of {len(checked)} ({causes})"


def renew(races, code):
    before, rest = DOCUMENT.read_text().split(HEADING)
    part, after = rest.split(NEXT_HEADING)
    seeds = ", ".join(map(str, sorted({race["seed"] for race in races})))
    summary = (
        f"**Code:** {code}. **Races:** {len(races)}, of {len({race['name'] for race in races})} cases, with seeds"
        f" {seeds}. {sum(race['results'] == 1 for race in races)} had one result. In"
        f" {sum(race['held_ms'] > 100 for race in races)} the machine's load held a peer up for over 100 ms."
    )
    part = re.sub(r"(?m)^\*\*Code:\*\*.*$", lambda _: summary, part)
    part = re.sub(r"(?m)^(\| (P\d+) \|.*\|)[^|]*\|$", lambda row: f"{row[1]} {verdict(row[2], races)} |", part)
    DOCUMENT.write_text(before + HEADING + part + NEXT_HEADING + after)
