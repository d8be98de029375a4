"""Blows of crashes.py over the other transports, as WAY-pN-KIND. A cut takes a home's whole line.

`ice`, `turn` and `iroh` are a league's races, and `ticket` is among friends, over iroh.
"""

from . import crashes

WAYS = ("ice", "turn", "iroh", "ticket")
KINDS = ("one", "second", "during-rejoin", "storm", "gone", "stop-5-12", "blackout-5-28")
NAMES = [
    f"{way}-p{n}-{kind}" for kind in KINDS for n in range(2, 13) for way in WAYS if f"p{n}-{kind}" in crashes.NAMES
]


class Online(crashes.Crashes):
    def cut(self, t, length, seats, _others, ways="in out"):
        for s in seats:
            super().cut(t, length, [s], self.others([s]), ways)
        for way in ways.split():
            self.at(t, f"block-{way}", seats).at(t + length, f"open-{way}", seats)


def draw(name, rng, _seed):
    way, size, kind = name.split("-", 2)
    c = Online(rng, int(size[1:]), world=False).set(way=way)
    crashes.KINDS[kind](c)
    return c
