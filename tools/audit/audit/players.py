"""A deck of what players really do, in twos, threes, fives and eights."""

import random

from . import draw
from .log import QUORUM

DEEDS = "temper lid poor_line walkout router poor_line_and_crash sulk".split()
# Only the proxy has routers, and only the rig can fill a disk.
PROXY_DEEDS = "router filling temper poor_line lid walkout poor_line_and_crash router_reboot sulk".split()
POOR_LINES = [
    {"loss": 0.03, "spike_every_s": 2, "spike_ms": 120, "outage_every_s": 4, "outage_ms": 80},
    {"spike_every_s": 1, "spike_ms": 90, "clump_ms": 25},
    {"loss": 0.1, "outage_every_s": 2, "outage_ms": 150},
    {"uplink_kbit": 400, "queue_ms": 300, "spike_every_s": 5, "spike_ms": 300},
]


def deed(seed, index, proxied):
    rng = random.Random(f"{seed} {index} deed {proxied}")
    deck = PROXY_DEEDS if proxied else DEEDS
    name, players = deck[index % len(deck)], [5, 3, 2, 8][index % 4]
    order, spare = rng.sample(range(players), players), players - QUORUM[players]
    at_s, seconds, faults, tables, rig = round(rng.uniform(1, 7), 2), 16, [], [], {}
    some = order[: rng.randint(1, max(1, spare))]

    def fault(kind, seats, later=0.0, **keys):
        faults.append({"kind": kind, "seats": seats, "at_s": round(at_s + later, 2), **keys})

    if name == "temper":
        # Escape, and at once again. One in three thinks better of it.
        for seat in some:
            fault("quit", [seat])
            fault("kill", [seat], rng.choice([0.05, 0.2, 0.5]), disk="keep", **rng.choice([{}, {}, {"for_s": 2.0}]))
    elif name in ("walkout", "sulk"):
        # One too many pull the plug. Then the rest wait it out, or one leaves the race that is held up.
        fault("kill", order[: spare + 1], disk="keep")
        if name == "sulk":
            fault("quit", order[-1:], rng.choice([3.0, 8.0]))
    elif name == "lid":
        # A sleeping laptop loses what is sent to it, and its Wi-Fi comes back a moment after it does.
        asleep = rng.choice([1.0, 4.0, 8.0, 14.0, 40.0])
        fault("pause", some[:1], for_s=asleep)
        fault("cut", some[:1], for_s=asleep + rng.choice([0.2, 1.5]))
        seconds = 22
    elif name.startswith("router"):
        home = order[: rng.randint(2, max(2, spare))]
        line = {"uplink_kbit": rng.choice([1000, 3000]), "downlink_kbit": 5000, "queue_ms": rng.choice([100, 400])}
        tables = [{"seat": seat, **line} for seat in home]
        if proxied:
            rig["router"] = home
            tables = [table | {"outage_every_s": 6, "outage_ms": 100} for table in tables]
        if name == "router" and rng.random() < 0.5:
            fault("transfer", home, for_s=rng.choice([2.0, 6.0]), direction=rng.choice(["in", "out"]))
        elif name == "router_reboot" or not proxied:
            faults += [{"kind": "cut", "seats": [seat], "at_s": at_s, "for_s": 1 + at_s} for seat in home]
    elif name == "filling":
        rig = {"filling": order[: rng.choice([1, players])], "full_at_s": at_s}
        rig |= rng.choice([{}, {"full_for_s": 4.0}])
    else:
        tables = [{"seat": seat, **rng.choice(POOR_LINES)} for seat in order[: rng.randint(1, 2)]]
        seconds = 24
        if name == "poor_line_and_crash":
            fault("kill", [rng.choice(order)], 5, for_s=rng.choice([0.5, 3.0]), **draw.disk(rng))
    game = {"state_bytes": rng.choice([0, 0, 20000]), "presses_per_s": 3}
    drawn = {"name": name, "seconds": seconds, "players": players, "game": game, "network": draw.network(rng)}
    return drawn | {"fault": faults, "seat": tables} | ({"rig": rig} if rig else {})
