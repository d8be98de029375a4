"""Every case, by the name GROUP/CASE. A seed fixes a race's network and faults, but not its timing."""

from random import Random

from . import crashes, endings, games, networks, online, players, wide

GROUPS = {it.__name__.split(".")[-1]: it for it in (crashes, endings, games, networks, online, players, wide)}
NAMES = [f"{group}/{name}" for group, module in GROUPS.items() for name in module.NAMES]


def draw(full_name, seed):
    group, name = full_name.split("/")
    return GROUPS[group].draw(name, Random(f"{name}/{seed}"), seed)
