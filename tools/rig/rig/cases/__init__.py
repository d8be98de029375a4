"""Every case, by the name GROUP/CASE. A seed fixes a race's network and faults, but not its timing."""

from random import Random

<<<<<<< HEAD
from . import crashes, endings, networks, players, wide
||||||| bd98d02d (Put the tree back to 5b4cea25)
from . import crashes, endings, networks, players
=======
from . import crashes, endings, networks, online, players
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)

<<<<<<< HEAD
GROUPS = dict(crashes=crashes, endings=endings, networks=networks, players=players, wide=wide)
||||||| bd98d02d (Put the tree back to 5b4cea25)
GROUPS = dict(crashes=crashes, endings=endings, networks=networks, players=players)
=======
GROUPS = dict(crashes=crashes, endings=endings, networks=networks, online=online, players=players)
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
NAMES = [f"{group}/{name}" for group, module in GROUPS.items() for name in module.NAMES]


def draw(full_name, seed):
    group, name = full_name.split("/")
    return GROUPS[group].draw(name, Random(f"{name}/{seed}"), seed)
