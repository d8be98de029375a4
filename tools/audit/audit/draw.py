"""Draws scenarios. The first fault of each is dealt in turn, so that even a small run meets every kind."""

import json
import random

LIES = (
    "equivocate frame_ahead frame_behind bad_snapshot stale_snapshot bad_hash no_votes withhold lag_switch accuse "
    "double_vote bad_result flood"
).split()
TROUBLES = "kill pause cut quit absent delay clock glitch diverge".split()
ORDEALS = "late just_in_time split majority_paused majority_killed again rolling shrinking finish".split()
DECK = TROUBLES + LIES + ORDEALS
PROXY_DECK = (
    "kill late cut equivocate just_in_time pause split again rolling finish shrinking quit majority_killed absent "
    "majority_paused delay"
).split()


def network(rng, seats=8):
    reach = rng.choice([10, 40, 70, 110])
    return {
        "region": [rng.randrange(4) for _ in range(seats)],
        "delay_ms": [[rng.randint(2, 10 if a == b else reach) for b in range(4)] for a in range(4)],
        "jitter_ms": rng.choice([0, 5, 20, 30]),
        "loss": rng.choice([0, 0.02, 0.02, 0.05]),
        "duplicate": rng.choice([0, 0.02, 0.1]),
        "corrupt": rng.choice([0, 0.01]),
    }


def when(rng, seconds):
    return rng.choices(
        [{"at_s": round(rng.uniform(0.2, seconds * 0.7), 2)}, {"at_start": True}, {"at_finish": True}], [6, 1, 1]
    )[0]


def disk(rng):
    return {"disk": rng.choice(["keep", "old", "empty"]), "new_address": rng.random() < 0.3}


def trouble(rng, kind, seats, seconds):
    fault = {"kind": kind, "seats": seats, **when(rng, seconds)}
    if kind in ("kill", "pause", "cut", "delay") and rng.random() < 0.9:
        fault["for_s"] = round(rng.choice([rng.uniform(0.05, 0.6), rng.uniform(0.6, 4), rng.uniform(4, 9)]), 2)
    if kind == "kill":
        fault |= disk(rng)
    if kind == "cut":
        fault["direction"] = rng.choice(["both", "both", "in", "out"])
        if rng.random() < 0.4:
            fault["others"] = rng.sample([seat for seat in range(8) if seat not in seats], rng.randint(1, 4))
    if kind in ("delay", "clock"):
        fault["ms"] = rng.choice([30, 150, 400] if kind == "delay" else [50, 2000, 60000])
    return fault


def ordeal(rng, kind, order):
    at = {"at_s": round(rng.uniform(0.5, 3), 2)}
    away = rng.choice([{"kind": "kill", **disk(rng)}, {"kind": "pause"}, {"kind": "cut"}])
    if kind == "again":
        gap = rng.uniform(0.6, 3)
        return [{**away, "seats": order[:1], "at_s": round(at["at_s"] + i * gap, 2), "for_s": 0.5} for i in range(4)]
    if kind == "rolling":
        return [
            {"kind": "kill", "seats": [seat], "at_s": 0.5 + 2 * i, "for_s": 0.2, **disk(rng)}
            for i, seat in enumerate(order)
        ]
    if kind == "shrinking":
        gap = rng.choice([0.3, 1.5])
        quits = [{"kind": "quit", "seats": [seat], "at_s": 1 + gap * i} for i, seat in enumerate(order[:4])]
        return [*quits, {**away, "seats": order[4:5], "at_s": 8.0, "for_s": 1.0}]
    if kind == "finish":
        return [{**away, "seats": order[: rng.randint(3, 4)], "at_finish": True, "for_s": rng.choice([0.2, 3.0, 12.0])}]
    fault = {
        "late": {**away, "seats": order[: rng.randint(1, 2)], "for_s": 13.0},
        "just_in_time": {**away, "seats": order[: rng.randint(1, 3)], "for_s": 9.7},
        "split": {
            "kind": "cut",
            "seats": order[:4],
            **rng.choice([{"for_s": 0.4}, {"for_s": 3.0}, {"for_s": 12.0}, {}]),
        },
        "majority_paused": {"kind": "pause", "seats": order[:5], "for_s": rng.choice([1.0, 12.0])},
        # Six that all lose their disks can start the race again, unless the roster rules that out.
        "majority_killed": {"kind": "kill", "seats": order[: rng.randint(4, 5)], "for_s": 1.0, **disk(rng)},
    }[kind]
    return [fault | at]


def faults(rng, first, seconds, kinds):
    order = rng.sample(range(8), 8)
    # Two who sign both sides of a split are beyond reach.
    count = 1 if first in ("equivocate", "double_vote") else rng.choice([1, 1, 2, 3])
    if first in ORDEALS:
        return ordeal(rng, first, order)
    if first in LIES:
        count = min(count, 2) if "snapshot" in first else count
        drawn = [{"kind": "lie", "lie": first, "seats": order[:count], **when(rng, seconds / 2)}]
        if "snapshot" in first:
            drawn.append({"kind": "kill", "seats": order[2:3], "at_s": seconds / 2, "for_s": 2.0, **disk(rng)})
    else:
        drawn = [trouble(rng, first, order[: min(count, 2) if first == "absent" else count], seconds)]
    if "diverge" in kinds and rng.random() < 0.3:
        lie = rng.choice([lie for lie in LIES if lie not in ("equivocate", "double_vote")])
        drawn.append({"kind": "lie", "lie": lie, "seats": [rng.choice(order[:3])], **when(rng, seconds / 2)})
    # More on top, mostly overlapping, and all among three seats so that a quorum stays.
    for _ in range(rng.choice([0, 1, 1, 2])):
        kind = rng.choice([kind for kind in kinds if kind != "absent"])
        extra = trouble(rng, kind, [rng.choice(order[:3])], seconds)
        if "at_s" in extra and "at_s" in drawn[-1] and rng.random() < 0.7:
            extra["at_s"] = round(drawn[-1]["at_s"] + rng.uniform(0, 1.5), 2)
        drawn.append(extra)
    return drawn


def scenario(seed, index, proxied):
    rng = random.Random(f"{seed} {index} {proxied}")
    deck = PROXY_DECK if proxied else DECK
    first = deck[index % len(deck)]
    seconds = 24 if first in ("late", "just_in_time", "rolling") else rng.randint(10, 18)
    drawn = {
        "name": first,
        "seconds": seconds,
        "game": {"state_bytes": rng.choice([0, 0, 0, 2000, 50000]), "presses_per_s": rng.choice([3, 3, 8])},
        "network": network(rng),
        "fault": faults(rng, first, seconds, [kind for kind in TROUBLES if kind in deck]),
    }
    if index % 8 == 3:
        drawn["game"]["stick_bits"] = 16
    if not proxied:
        drawn["network"] |= rng.choice([{}, {"jitter_hold_ms": 50, "outage_every_s": 20, "outage_ms": 40}])
        wifi = rng.choice([{}, {"loss": 0.03, "spike_every_s": 10, "spike_ms": 100}])
        drawn["seat"] = [{"seat": rng.randrange(8), "clock_ppm": rng.randint(-500, 500), **wifi}]
    return drawn


def toml(scenario):
    def table(pairs):
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in pairs)

    text = table((key, value) for key, value in scenario.items() if not isinstance(value, (dict, list)))
    for key, value in scenario.items():
        if isinstance(value, dict):
            text += f"\n[{key}]\n{table(value.items())}"
        elif isinstance(value, list):
            text += "".join(f"\n[[{key}]]\n{table(item.items())}" for item in value)
    return text
