"""Blows of crashes.py among games that hang, and among seats at half pace, as hung-pN-KIND and half-pN-KIND."""

from collections.abc import Iterable
from random import Random

from . import crashes
from .crashes import Crashes


class Hung(Crashes):
    """Each blow but a kill hangs a game, while the rest of its process runs on."""

    def __init__(self, rng: Random, n: int, world: bool) -> None:
        super().__init__(rng, n, world)
        self.hz = 60  # with no display, a game has no thread of its own

    def blow(self, t: float, length: float, seats: list[int], kinds: str = "kill") -> str:
        return super().blow(t, length, seats, "pause pause" + " kill" * ("kill" in kinds))

    def pause(self, t: float, length: float, seats: Iterable[int], since: str = "start") -> "Hung":
        self.poor |= set(seats)
        self.shimmed |= set(seats)
        return self.at(t, "hang", seats, since).at(t + length, "unhang", seats, since)


class Half(Crashes):
    """Most seats race at half pace."""

    def __init__(self, rng: Random, n: int, world: bool) -> None:
        super().__init__(rng, n, world)
        self.paces = {s: "half" for s in range(n) if s == 0 or rng.random() < 0.7}
        self.also_shows = {"P153"}


GAMES = {"hung": Hung, "half": Half}
BOTH = ("one", "second", "during-rejoin", "storm", "gone", "near-line", "stop-5-12", "quit-pause")
KINDS = {"hung": BOTH, "half": (*BOTH, "rolling", "at-start", "at-finish", "quits", "crash-quits", "split-5-28")}
NAMES = [f"{game}-{name}" for game in GAMES for name in crashes.NAMES if name.split("-", 1)[1] in KINDS[game]]


def draw(name: str, rng: Random, seed: int) -> Crashes:
    game, size, kind = name.split("-", 2)
    c = GAMES[game](rng, int(size[1:]), world=seed % 2 == 0)
    crashes.KINDS[kind](c)
    return c
