"""Two further decks of scenarios: the lies aimed at the protocol's own rules, and several seats rejoining at once."""

import random

from . import draw

# Each lie, with the values to draw its keys from.
LIES = {
    "link_fork": {},
    "private_chains": {},
    "fat_runs": {},
    "false_term": {},
    "junk_links": {},
    "false_links": {},
    "black_hole": {},
    "half_snapshot": {},
    "slow_snapshot": {},
    "echo": {},
    "take_turns": {},
    "churn": {"frames": [0, 480, 3000]},
    "crumbs": {},
    "sign_ahead": {"frames": [60, 600, 3000]},
    "last_gasp": {"ms": [150, 300], "frames": [20, 3500]},
    "many_lives": {},
    "whisper": {},
    "late_votes": {"ms": [700, 2600]},
    "yo_yo": {},
    "beg": {},
}
ON_SNAPSHOTS = ("half_snapshot", "slow_snapshot", "beg")
ON_RESTARTS = (*ON_SNAPSHOTS, "echo")
ON_RELAYS = ("private_chains", "fat_runs", "crumbs")


def lie(rng, name, seats, when):
    keys = {key: rng.choice(values) for key, values in LIES.get(name, {}).items()}
    return {"kind": "lie", "lie": name, "seats": seats, **when, **keys}


def away(rng, seats, at_s, for_s):
    kind = rng.choice([{"kind": "kill", **draw.disk(rng)}] * 3 + [{"kind": "pause"}, {"kind": "cut"}])
    return {**kind, "seats": seats, "at_s": round(at_s, 2), "for_s": round(for_s, 2)}


def attack(seed, index, _proxied):
    """One lie, with the trouble that gives it something to work on."""
    rng = random.Random(f"{seed} {index} attack")
    name, order = list(LIES)[index % len(LIES)], rng.sample(range(8), 8)
    restart = name in ON_RESTARTS or rng.random() < 0.4
    # Three liars and a restart leave no honest quorum, and so little to demand.
    gang = order[: rng.choice([1, 2] if restart else [1, 2, 3])]
    when = rng.choice([{"at_start": True}, *[{"at_s": round(rng.uniform(0.2, 4), 2)}] * 4])
    victims = {"others": order[-rng.randint(1, 4) :]} if name == "echo" or rng.random() < 0.7 else {}
    faults = [lie(rng, name, gang, when) | victims]
    if name in ON_RELAYS:
        faults.append(lie(rng, "withhold", gang, when) | {"others": order[-2:]})
    if name == "black_hole":
        faults.append({"kind": "cut", "seats": order[-1:], "others": order[-2:-1], "at_s": 4.0, "for_s": 8.0})
    if name == "false_term":
        faults.append({"kind": "cut", "seats": gang, "at_s": 5.0, "for_s": 1.5})
    if restart:
        down = {"kind": "kill", "seats": order[-1:], "at_s": round(rng.uniform(5, 8), 2)}
        faults.append(down | {"for_s": rng.choice([0.3, 2.0, 6.0]), **draw.disk(rng)})
    return {
        "name": name,
        "seconds": 45 if name in ON_SNAPSHOTS else rng.randint(24, 32),
        "game": {"state_bytes": rng.choice([20000, 65536] if name in ON_SNAPSHOTS else [0, 0, 2000])},
        "network": draw.network(rng),
        "fault": faults,
    }


def crowd(seed, index, proxied):
    """Two or three seats come back together, to a big state over a lossy or thin line."""
    rng = random.Random(f"{seed} {index} crowd {proxied}")
    order, at_s, for_s = rng.sample(range(8), 8), rng.uniform(2, 5), rng.choice([0.5, 2, 5, 9])
    line = [
        {"loss": 0.1},
        {"uplink_kbit": 500},
        {"loss": 0.05, "uplink_kbit": 600},
        {"loss": 0.15},
        {"uplink_kbit": 400},
    ]
    return {
        "name": "crowd",
        # Long enough for the time allowed for loading to run out.
        "seconds": 50,
        "game": {"state_bytes": rng.choice([20000, 33000, 50000, 90000]), "presses_per_s": rng.choice([3, 3, 8])},
        "network": draw.network(rng) | line[index % len(line)],
        "fault": [away(rng, [seat], at_s + rng.uniform(0, 0.4), for_s) for seat in order[: rng.randint(2, 3)]],
    }
