"""Up to twelve seats, with sticks and busy buttons, and leaves that meet other faults, as pN-KIND."""

from collections.abc import Callable
from random import Random

from .crashes import Crashes


def stick_blow(c: Crashes) -> None:
    """The last seat has one short fault, and every stick moves in every frame."""
    c.set(seconds=18, stick_bits=c.rng.choice([8, 16, 32]), poor={c.n - 1})
    c.blow(c.u(1, 4), c.u(0.5, 5), [c.n - 1], "pause cut in out" + " kill" * (c.n > 2))


def leave_in_a_blow(c: Crashes) -> None:
    """One seat leaves while as many are away as a quorum can spare."""
    at, length = c.u(1, 11), c.u(1, 8)
    c.set(owed="P26").blow(at, length, c.pick(c.spare))
    c.at(at + c.u(0, length), "quit", c.pick())


def leave_in_a_long_cut(c: Crashes) -> None:
    """Neither half is a quorum for up to 50 s, and one seat leaves meanwhile."""
    c.set(owed="P26").blow(4, c.u(20, 50), c.pick(c.n // 2), "cut")
    c.at(c.u(5, 15), "quit", [c.rng.randrange(c.n)])


KINDS: dict[str, tuple[Callable[[Crashes], None], range]] = {
    "stick-blow": (stick_blow, range(2, 13)),
    "leave-in-a-blow": (leave_in_a_blow, range(3, 13, 3)),
    "leave-in-a-long-cut": (leave_in_a_long_cut, range(4, 13, 4)),
}
NAMES = [f"p{n}-{kind}" for kind, (_, sizes) in KINDS.items() for n in sizes]


def draw(name: str, rng: Random, seed: int) -> Crashes:
    size, kind = name.split("-", 1)
    c = Crashes(rng, int(size[1:]), world=seed % 2 == 0)
    c.set(presses_per_s=rng.choice([3, 12, 30]), stick_bits=rng.choice([0, 16]))
    KINDS[kind][0](c)
    return c
