"""How many holders does a cell need, if its drop may be released in one crossing too? This tries every case of one cell.

A cell is released as counting on so many timely holders besides its owner, and as dropped once all the others lacked it.
A strike hears a quorum, and sees whether each had or lacked the cell. It is safe if no view can come of both.
A liar that `acks` may acknowledge and then sign "lacked", which leaves no proof. One that `forks` may also sign both verdicts.
"""

from itertools import product

QUORUM = {4: 3, 5: 4, 6: 4, 7: 5, 8: 5, 9: 6, 10: 6, 11: 7, 12: 7}


def is_safe(seats: int, holders: int, liar_may: str | None) -> bool:
    others, counted, dropped = seats - 1, set(), set()
    # Seats are alike, so a world is some counts. The owner is heard or not, and a lying owner can add nothing.
    for owner_heard, liar in product((0, 1), (0, 1) if liar_may else (0,)):
        heard = QUORUM[seats] - owner_heard
        for had, unheard_had, shown_had in product(range(heard - liar + 1), range(others - heard + 1), range(liar + 1)):
            lacks, view = others - liar - had - unheard_had, (owner_heard, had + shown_had)
            if had + unheard_had + liar >= holders:
                counted.add(view)
            if lacks + (liar if not shown_had or liar_may == "forks" else 0) >= others:
                dropped.add(view)
    return not counted & dropped


for seats in QUORUM:
    least = {
        liar_may: next((it for it in range(1, seats) if is_safe(seats, it, liar_may)), None)
        for liar_may in (None, "acks", "forks")
    }
    print(f"{seats} seats have {seats // 2} holders besides the owner, and would need {least}")
