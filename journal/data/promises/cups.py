"""cups.py MEMBER OUT SEED...: one party of real processes for each seed, under faults. A folder that is there is only judged."""

import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

MEMBER, OUT = sys.argv[1], Path(sys.argv[2])
FAULTS_S, CALM_S, DRAIN_S = 70, 85, 15


def run(seed: int, folder: Path, n: int) -> None:
    rng, lives, processes = Random(seed), Counter(), {}
    begins_split = seed % 5 == 0
    folder.mkdir(parents=True)

    def spawn(m: int) -> None:
        with open(folder / f"log-{m}-{lives[m]}", "w") as log:
            words = [MEMBER, str(m), str(lives[m]), str(n)]
            processes[m] = subprocess.Popen(words, cwd=folder, env=os.environ | {"SKIDLINE_LOCKS": str(folder)}, stdout=log, stderr=log)
        lives[m] += 1

    def note(*words: object) -> None:
        with open(folder / "faults", "a") as log:
            print(f"{time.time():.3f}", *words, file=log)

    def said(m: int, what: str) -> list[str]:
        return [it for it in (folder / f"log-{m}-{lives[m] - 1}").read_text().split("\n") if f" {what} " in it]

    try:
        spawn(0)
        while not (folder / "back-0").exists():
            time.sleep(0.1)
        if begins_split:  # these begin with a split in which each half races
            (folder / "end").touch()
        for m in range(1, n):
            spawn(m)
        time.sleep(3)
        if begins_split:
            (folder / "cut").write_bytes(bytes(m % 2 for m in range(n)))
            time.sleep(13)
            (folder / "end").unlink()
            time.sleep(5)
            (folder / "cut").unlink()
        end = time.time() + (20 if begins_split else FAULTS_S)
        while time.time() < end:
            # Half of the blows come just after a race, as the next is agreed.
            who, until = rng.randrange(n), time.time() + 8
            if rng.random() < 0.5:
                had = len(said(who, "result"))
                while time.time() < until and len(said(who, "result")) == had:
                    time.sleep(0.03)
                time.sleep(rng.choice([0, 0.02, 0.05, 0.3]))
            else:
                time.sleep(rng.uniform(1, 6))
            hosts = [m for m in range(n) if f"Some({m})" in "".join(said(m, "view")[-1:])]
            who = hosts[0] if hosts and rng.random() < 0.5 else who
            kind, length = rng.choice(["kill", "kill", "pause", "cut", "split"]), rng.choice([0.2, 2, 6, 13])
            note(kind, who, length, "host" * (who in hosts))
            if kind == "kill":
                processes[who].kill()
                processes[who].wait()
                time.sleep(length)
                if rng.random() < 0.5 and (data := folder / f"data-{who}").exists():
                    data.rename(folder / f"lost-{who}-{lives[who]}")
                spawn(who)
            elif kind == "pause":
                processes[who].send_signal(signal.SIGSTOP)
                time.sleep(length)
                processes[who].send_signal(signal.SIGCONT)
            else:
                sides = [m == who or kind == "split" and rng.random() < 0.4 for m in range(n)]
                (folder / "cut").write_bytes(bytes(sides))
                time.sleep(length)
                (folder / "cut").unlink()
        note("calm")
        time.sleep(CALM_S)
        (folder / "end").touch()
        time.sleep(DRAIN_S)
        for m in (m for m, it in processes.items() if it.poll() is not None):
            note("died", m)
    finally:
        for it in processes.values():
            it.kill()
            it.wait()


def judge(folder: Path, n: int) -> tuple[Counter, list]:
    count, broken = Counter(), []
    faults = [it.split() for it in open(folder / "faults")]  # noqa: SIM115
    calm = next(float(it[0]) for it in faults if it[1] == "calm")
    count.update(it[1] for it in faults)
    count["on the host"] = sum("host" in it for it in faults)
    broken += [it for it in faults if it[1] == "died"]
    logs = {tuple(map(int, it.name.split("-")[1:])): it.read_text().split("\n")[:-1] for it in folder.glob("log-*")}
    starts, results, calls, views, last_sent, heard, whole = *(defaultdict(set) for _ in range(3)), {}, {}, {}, set()
    placings, had_places = set(), defaultdict(set)
    for (m, life), lines in sorted(logs.items()):
        last, gaps, places, loads = {}, set(), {}, set()
        for line in lines:
            if not line[:1].isdigit():
                broken.append(("error", m, life, line))
                continue
            t, what, *rest = line.split(" ")
            count[what] += 1
            if what == "load":
                starts[rest[0]].add(tuple(rest))
                broken += [("loaded twice", m, t)] * (rest[0] in loads)
                broken += [("settings lost", m, t)] * (rest[4] != "=SECRET-settings")
                loads.add(rest[0])
                for who, choice, first_life in (it.split(":") for it in rest[5].split(",")):
                    calls[first_life].add(rest[0])
                    broken += [("false choice", m, t)] * (not choice.startswith(f"SECRET-{who}-"))
            elif what == "result":
                results[rest[0]].add(rest[1])
                placed, removed = json.loads(" ".join(rest[2:]))
                seated = [int(it.split(":")[0]) for it in min(starts[rest[0]])[5].split(",")]
                racers = [100, 101, *(it + 20 * guest for seat, it in enumerate(seated) for guest in range(1 + seat % 3))]
                order = [it for it, _ in placed]
                gone = [it for it in order if it < 100 and it % 20 in removed]
                broken += [("racers differ", m, t)] * (sorted(order) != sorted(racers))
                broken += [("a removed couch is not last", m, t)] * (order[len(order) - len(gone) :] != gone)
                placings.add(frozenset(map(tuple, placed)))
                count["result with a removal"] += bool(removed)
                whole |= {m} if float(t) > calm and min(starts[rest[0]])[5].count(",") == n - 1 else set()
            elif what == "left":
                gaps |= {it for it, place in places.items() if place == rest[0]}
            elif what == "got":
                sender, number = (int(rest[2]), int(rest[3])), int(rest[4])
                if number <= last.get(sender, -1):
                    broken.append(("twice or out of order", m, t, sender))
                elif sender in last and number > last[sender] + 1 and sender not in gaps:
                    broken.append(("a gap with no Left", m, t, sender, last[sender], number))
                last[sender], places[sender] = number, rest[0]
                gaps.discard(sender)
            elif what == "sent":
                last_sent[m] = (life, int(rest[0]))
            elif what == "view":
                views[m] = " ".join(rest).split(" | ")
                for who, place in json.loads(views[m][0]):
                    had_places[who].add(place)
        heard[m] = last
    for m in range(n):
        broken += [("last message lost", m, s) for s, (life, it) in last_sent.items() if s != m and heard[m].get((s, life)) != it]
    for name, sets in (("two starts", starts), ("two results", results), ("a life twice", calls), ("two places", had_places)):
        broken += [(name, key) for key, it in sets.items() if len(it) > 1]
    broken += ["a seed twice"] * (len({min(it)[2] for it in starts.values()}) < len(starts))
    broken += ["no race of all in the calm"] * (len(whole) < n)
    for at, name in enumerate(["members", "hosts", "settings", "counts of races", "cups"]):
        broken += [(f"{name} differ", {it[at] for it in views.values()})] * (len({it[at] for it in views.values()}) > 1)
    for table in (json.loads(it[4]) for it in views.values()):
        heats = [{(row[0], row[at]) for row in table if row[at]} for at in range(2, len(table[0]) if table else 0)]
        broken += ["a cup has a race that nobody ran"] * any(it and it not in placings for it in heats)
        due = Counter(who for heat in heats for who, place in heat for _ in range(len(heat) + 1 - place))
        broken += ["wrong points"] * any(row[1] != due[row[0]] for row in table)
    broken += ["a member is missing"] * any(len(json.loads(it[0])) < n for it in views.values())
    for m in range(n):
        wire = [it.split() for it in (folder / f"wire-{m}").read_text().split("\n")[:-1]]
        count["datagrams"] += len(wire)
        broken += ["a link's name and counter twice"] * (len({it[66:114] for _, it in wire}) < len(wire))
        broken += ["a cipher's nonce twice"] * (len({it[-80:-56] for _, it in wire}) < len(wire))
        broken += ["plain text"] * any(b"SECRET".hex() in it for _, it in wire)
    count.update(starts=len(starts), results=len(results))
    return count, broken


def cup(seed: int) -> Counter:
    folder, n = OUT / str(seed), [2, 3, 4, 5, 8, 12, 6][seed % 7]
    if not folder.exists():
        run(seed, folder, n)
    count, broken = judge(folder, n)
    print(f"seed {seed}, {n} members, {count['starts']} starts, {count['results']} results:", len(broken), broken[:6], flush=True)
    return count


with ThreadPoolExecutor(24) as pool:
    print(dict(sum(pool.map(cup, map(int, sys.argv[3:])), Counter())))
