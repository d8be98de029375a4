"""Blows of crashes.py over the other transports, as WAY-pN-KIND. A cut takes a home's whole line.

`ice`, `turn` and `iroh` are a league's races, and `ticket` is among friends, over iroh.
WAY-hung-pN-KIND and WAY-half-pN-KIND have the games of games.py.
"""

import re

from . import crashes, games

WAYS = ("ice", "turn", "iroh", "ticket")
KINDS = ("one", "second", "during-rejoin", "storm", "gone", "stop-5-12", "blackout-5-28")


def relay_dies(c: crashes.Crashes) -> None:
    """One of the two relays dies for good, and then a seat restarts."""
    c.set(seconds=25, also_shows={"P144"}).at(c.u(1, 5), "kill-relay", c.rng.choice([2, 3]))
    c.crash(c.u(9, 11), c.u(0.1, 3), c.pick())


def league_hangs(c: crashes.Crashes) -> None:
    """A seat restarts while the league answers nothing."""
    c.set(seconds=25, also_shows={"P145"}).at(1, "signal-league", "stop").at(22, "signal-league", "cont")
    c.crash(c.u(2, 4), c.u(0.1, 3), c.pick())


SERVERS = {"relay-dies": relay_dies, "league-hangs": league_hangs}
BLOWS = [name for name in crashes.NAMES + games.NAMES if re.split(r"p\d+-", name)[1] in KINDS]
NAMES = [f"{way}-{name}" for name in BLOWS for way in WAYS]
NAMES += [f"{way}-p{n}-{kind}" for kind in SERVERS for n in range(3, 13) for way in ("ice", "turn")]


class Online(crashes.Crashes):
    def cut(self, t, length, seats, _others, ways="in out"):
        for s in seats:
            super().cut(t, length, [s], self.others([s]), ways)
        for way in ways.split():
            self.at(t, f"block-{way}", seats).at(t + length, f"open-{way}", seats)


class Hung(games.Hung, Online):
    pass


class Half(games.Half, Online):
    pass


def draw(name, rng, _seed):
    way, game, size, kind = re.fullmatch(r"(\w+)-(?:(\w+)-)?p(\d+)-(.*)", name).groups()
    c = dict(hung=Hung, half=Half).get(game, Online)(rng, int(size), world=False).set(way=way)
    (crashes.KINDS | SERVERS)[kind](c)
    return c
