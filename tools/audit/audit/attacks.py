"""Further decks of scenarios: lies aimed at the protocol's own rules, crowds that rejoin, bad lines and lost disks."""

import random

from . import draw
from .log import QUORUM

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
    "burst": {},
    "peek": {},
    "tease": {},
    "split_farewell": {},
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


def line(seed, index, proxied):
    """One bad line among good ones, or restarts that lose disks."""
    rng = random.Random(f"{seed} {index} line {proxied}")
    deck = ["in_turn", "amnesia", "blinks", "pair", "transfer"] + ([] if proxied else ["wifi", "slow"])
    name, order, at_s = deck[index % len(deck)], rng.sample(range(8), 8), round(rng.uniform(5, 7), 2)
    faults, table = [], {}
    if name == "in_turn":
        down = {"kind": "kill", "for_s": rng.choice([0.1, 0.3, 0.5])}
        faults = [down | {"seats": [seat], "at_s": 1 + turn, **draw.disk(rng)} for turn, seat in enumerate(order)]
    elif name == "amnesia":
        lost = rng.randint(4, 8)
        faults = [{"kind": "kill", "seats": order[:lost], "at_s": at_s, "for_s": 0.5, "disk": "empty"}]
        faults += [{"kind": "cut", "seats": order[lost:], "at_s": at_s, "for_s": 8.0}] if lost < 8 else []
    elif name == "blinks":
        faults = [away(rng, order[:1], 1 + 1.5 * turn, rng.uniform(0.05, 0.5)) for turn in range(8)]
    elif name == "pair":
        faults = [away(rng, order[:2], 1 + 3 * turn, rng.uniform(0.1, 1.5)) for turn in range(4)]
    elif name == "transfer":
        full = {"direction": rng.choice(["in", "out"]), "for_s": rng.choice([2.0, 12.0])}
        faults = [{"kind": "transfer", "seats": order[:1], "at_s": 2.0, **full}]
        table = {"downlink_kbit": rng.choice([1000, 2000]), "queue_ms": rng.choice([300, 600, 1000])}
    elif name == "wifi":
        table = {"loss": 0.03, "spike_every_s": 3, "spike_ms": 120, "outage_every_s": 4, "outage_ms": 80}
    else:
        faults = [{"kind": "delay", "seats": order[:1], "at_s": 2.0, "for_s": 14.0, "ms": rng.choice([300, 900])}]
    drawn = {"name": name, "seconds": 22, "game": {"state_bytes": rng.choice([0, 0, 20000]), "presses_per_s": 3}}
    drawn |= {"network": draw.network(rng), "fault": faults}
    return drawn | ({"seat": [{"seat": order[0], **table}]} if table else {})


def home(seed, index, _proxied):
    """The proxy's usual faults, among a line whose deep queue fills, one that loses in bursts and one that clumps."""
    rng, drawn = random.Random(f"{seed} {index} home"), draw.scenario(seed, index, True)
    queued, bursty, clumpy = rng.sample(range(8), 3)
    full = {"direction": rng.choice(["in", "out", "both"]), "for_s": rng.choice([1.0, 3.0, 6.0])}
    drawn["fault"].append({"kind": "transfer", "seats": [queued], "at_s": round(rng.uniform(0.5, 6), 2), **full})
    drawn["seat"] = [
        {"seat": queued, "downlink_kbit": rng.choice([1000, 2000]), "queue_ms": rng.choice([300, 600, 1000])},
        {"seat": bursty, "outage_every_s": rng.choice([2, 4]), "outage_ms": 80},
        {"seat": clumpy, "clump_ms": rng.choice([10, 25, 50])},
    ]
    return drawn


FAILURES = (
    "together staggered disks leavers crash_and_leave lopsided old_disks bare_quorum frozen mixed again doubted finish"
).split()


def failure(seed, index, proxied, sizes=(8, 3, 5, 8, 2, 5, 3, 8)):
    """Failures that the marks can't settle alone, so that peers must halt and vote, in races of any size."""
    rng = random.Random(f"{seed} {index} failure {proxied}")
    name, players = FAILURES[index % len(FAILURES)], sizes[index % len(sizes)]
    order, spare = rng.sample(range(players), players), max(1, players - QUORUM[players])
    # Half of them come about a checkpoint, where a strike and a certificate can cross.
    at_s = round(rng.choice([rng.uniform(1, 5), rng.choice([2, 4]) + rng.uniform(-0.25, 0.1)]), 2)
    some, spell = order[: rng.randint(min(2, spare), spare)], lambda: rng.choice([0.3, 0.5, 0.9, 1.3, 2.0, 4.0])

    def kill(seats, at_s, **keys):
        return {"kind": "kill", "seats": seats, "at_s": round(at_s, 2), "disk": rng.choice(["old", "empty"]), **keys}

    def leave(seats, at_s):
        return [{"kind": "quit", "seats": [seat], "at_s": round(at_s + rng.choice([0, 0, 0.4]), 2)} for seat in seats]

    faults = {
        "together": [kill(some, at_s, **rng.choice([{}, {"for_s": spell()}, {"for_s": spell()}]))],
        "staggered": [away(rng, [seat], at_s + rng.uniform(0, 0.7), spell()) for seat in order[: spare + 1]],
        "disks": [],
        "leavers": leave(order[: rng.randint(spare, players - 1)], at_s),
        "crash_and_leave": [kill(order[:spare], at_s), *leave(order[spare:-1][: rng.randint(1, 4)], at_s + 0.1)],
        "lopsided": [
            {"kind": "cut", "seats": some, "at_s": at_s, "for_s": spell(), "direction": rng.choice(["in", "out"])},
            {"kind": "delay", "seats": order[-2:][:spare], "at_s": at_s, "for_s": 3.0, "ms": rng.choice([150, 300])},
        ],
        "old_disks": [kill([order[turn % spare]], at_s + 3 * turn, for_s=0.3) for turn in range(3)],
        "bare_quorum": [kill(order[:spare], at_s, for_s=7.0), away(rng, order[-1:], at_s + rng.uniform(0, 3), spell())],
        "frozen": [{"kind": "pause", "seats": order[: rng.randint(spare, players)], "at_s": at_s, "for_s": spell()}],
        "mixed": [away(rng, rng.sample(order, spare), at_s + rng.uniform(0, 6), spell()) for _ in range(3)],
        "again": [away(rng, some, at_s + 2 * turn, rng.uniform(0.2, 1.2)) for turn in range(4)],
        # Voters that are heard all the time, and whose votes come over 2D late.
        "doubted": [
            {
                "kind": "delay",
                "seats": order[-min(2, spare) :],
                "at_s": 0.5,
                "for_s": 12.0,
                "ms": rng.choice([500, 900]),
            },
            away(rng, order[:1], at_s + 2, spell()),
        ],
        "finish": [away(rng, [seat], rng.uniform(17.5, 19), spell()) for seat in some],
    }[name]
    game = {"state_bytes": rng.choice([0, 0, 20000]), "presses_per_s": 3}
    return {
        "name": name,
        "seconds": 18,
        "players": players,
        "game": game,
        "network": draw.network(rng, max(8, players)),
        "fault": faults,
    }


def large(seed, index, proxied):
    """The same failures among 9 to 12."""
    return failure(seed, index, proxied, (12, 9, 10, 12, 11))
