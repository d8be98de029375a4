"""Every case, by the name GROUP/CASE. A seed fixes a race's network and faults, but not its timing."""

from random import Random

from . import crashes, endings, networks, online, players, wide

GROUPS = dict(crashes=crashes, endings=endings, networks=networks, online=online, players=players, wide=wide)
NAMES = [f"{group}/{name}" for group, module in GROUPS.items() for name in module.NAMES]


def draw(full_name, seed):
    group, name = full_name.split("/")
    return GROUPS[group].draw(name, Random(f"{name}/{seed}"), seed)
