<<<<<<< HEAD
"""Renews the rig's figures in journal/promises-past-runs.md: the line on the code, and the table's last column."""
||||||| bd98d02d (Put the tree back to 5b4cea25)
"""Renews the rig's figures in docs/promises.md: the line that names the code, and the last column of its table."""
=======
"""Adds up judged races: in how many each promise arose, and in how many it broke."""
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)

from collections import Counter

from .known import bug_behind
from .record import OVERLOADED

<<<<<<< HEAD
DOCUMENT = Path(__file__).resolve().parents[3] / "journal/promises-past-runs.md"
HEADING, NEXT_HEADING = "### By the rig\n", "### By other means\n"

||||||| bd98d02d (Put the tree back to 5b4cea25)
DOCUMENT = Path(__file__).resolve().parents[3] / "docs/promises.md"
HEADING, NEXT_HEADING = "### By the rig\n", "### By other means\n"

=======
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)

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
