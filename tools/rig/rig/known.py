"""The open bugs that the rig shows. A break that is not listed here fails the run."""

import re
from typing import NamedTuple


class Known(NamedTuple):
    bug: str
    cases: str  # a pattern for the names of the cases that may show it
    claims: str  # and for what the judge then says
    always: str = ""  # cases that show it in every race: if one passes, the run fails, so that this list is mended


NO_RESULT = r"P\d+ no result"

KNOWN = [
    # Four of seven, or three of five, are no quorum.
    Known("X2", r".*/(four-of-seven|shrinking|b-rage1-then3)", NO_RESULT, always=r".*/four-of-seven"),
    # More seats restart at once than a quorum can spare. These cases owe the result under P9 only if they drew so many.
    Known(
        "X3",
        r".*-(all-keep|all-empty|all-at-finish|over-spare|at-launch|at-start-many|at-finish-many|rolling)"
        r"|.*[/-]p2-(one|at-start|at-finish|quit-kill-back|restart)|.*/rage3-then-crash",
        "P9 no result",
        always=r".*-(all-keep|all-empty|over-spare)",
    ),
    Known("X3", r".*/(kill-4|finish-kill-4|finish-lose-6-disks|wide-lobby)", NO_RESULT, always=r".*/kill-4"),
    # Admissions can pile up. In any rolling case, the judge says something else if a quorum was admitted.
    Known("X3", r".*/rolling-1s", NO_RESULT),
    Known("X3", r".*(-at-finish-many|/finish-lose-6-disks)", "P42 no copy is left anywhere"),
    # While a seat is missing that may have given up, a record keeps the standings from before.
    Known(
        "X7",
        r".*-(stop-55-70|stop-quorum-57-66|asleep|control-stopped|slower-lobby|restart-in-long-pause|blackout-57-63)",
        "P32 stale record",
    ),
    # A seat's window stands still while the race does.
    Known("X8", r".*(-gone|/kill-13s)", ".* in a race that stalled"),
]


def bug_behind(name, claim):
    return next((it.bug for it in KNOWN if re.fullmatch(it.cases, name) and re.fullmatch(it.claims, claim)), None)


def surprises(race):
    """What broke that is not known, and what is known to break but held."""
    name, broken = race["name"], race["broken"]
    found = [f"{claim}: {detail}" for claim, detail in broken.items() if not bug_behind(name, claim)]
    for it in KNOWN:
        if re.fullmatch(it.always, name) and not any(re.fullmatch(it.claims, claim) for claim in broken):
            found.append(f"expected to show {it.bug}, and did not")
    return found
