"""Adds up judged races: in how many each promise arose, and in how many it broke."""

from collections import Counter

from .known import bug_behind
from .record import OVERLOADED


def cause(race, claim):
    return bug_behind(race["name"], claim) or ("machine overloaded" if OVERLOADED in claim else "not listed")


def verdict(promise, races):
    checked = [race for race in races if promise in race["checked"]]
    bugs = Counter()
    for race in checked:
        claims = [claim for claim in race["broken"] if claim.split()[0] == promise]
        bugs.update(sorted({cause(race, claim) for claim in claims})[:1])
    if not bugs:
        return f"held in {len(checked)} of {len(checked)}"
    causes = ", ".join(f"{bug}: {count}" for bug, count in sorted(bugs.items()))
    return f"broken in {bugs.total()} of {len(checked)} ({causes})"


def tell(races):
    print(
        f"{len(races)} races, of which {sum(race['results'] == 1 for race in races)} had one result. In"
        f" {sum(race['held_ms'] > 100 for race in races)} the machine's load held a peer up for over 100 ms."
    )
    for number in sorted({int(it[1:]) for race in races for it in race["checked"] if it.startswith("P")}):
        print(f"P{number} {verdict(f'P{number}', races)}")
