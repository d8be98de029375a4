"""Runs drawn races as processes, some behind the proxy, and holds each to every promise."""

import argparse
import hashlib
import json
import multiprocessing
import os
import pickle
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from itertools import islice
from math import ceil
from pathlib import Path

from . import attacks, draw, earlier, figures, players, promises, spoil, voting, wire
from .log import OtherVersion, convicted
from .record import GHOSTWRITERS, Record, only
from .rig import Rig, end_group

RACES_IN_A_BATCH = 3
DECKS = {
    "standard": draw.scenario,
    "attacks": attacks.attack,
    "crowds": attacks.crowd,
    "lines": attacks.line,
    "homes": attacks.home,
    "failures": attacks.failure,
    "large": attacks.large,
    "players": players.deed,
}


def judge(checks, subject):
    return [f"{check.__name__}: {text[:600]}" for check in checks for text in islice(check(subject), 2)]


def tally(race):
    """What the race really contained, so that a run in which nothing happened can be told from one that passed."""
    seen = Counter({"outcome " + race.statement["outcome"]: 1})
    seen[f"seats {len(race.seats)}:"], seen["fault bad disk"] = 1, len(race.bad_disks)
    for index, fault in enumerate(race.faults):
        seen["fault " + fault.get("lie", fault["kind"])] += bool(race.spell(index)) or fault["kind"] == "absent"
        seen.update("fault " + key for key in ("at_start", "at_finish") if key in fault)
    seen.update({"told " + line["lie"] for trace in race.traces for line in only(trace, "lie") if line["attempts"]})
    seen.update(f"ruling {ruling['kind']} {ruling['why']}" for ruling in race.rulings)
    seen.update("load " + load["why"] for _, load in race.honest_events("load"))
    seen.update(f"rejoin within {ceil(ms / 2000) * 2:2} s:" for ms in figures.rejoins(race))
    late_us = max((end.get("wake_late_us", {}).get("p99", 0) for _, end in race.honest_events("end")), default=0)
    seen["woken " + ("25 ms late or more" if late_us >= 25_000 else "sooner")] += 1
    held_us = max((held["us"] for seat in race.steady for held in only(race.traces[seat], "held")), default=0)
    seen["held " + ("over 375 ms" if held_us > 375_000 else "over 100 ms" if held_us > 100_000 else "less")] += 1
    seen["checked settles"] = sum(len(only(events, "settle")) for _, events in race.lives)
    seen["checked decisions"] = sum(map(len, race.log.records.values())) if race.log else 0
    seen["checked drops"] = sum(map(len, race.drops.values()))
    seen["checked claims"], seen["checked results"] = len(race.claims), len(race.results)
    seen["scenario " + race.scenario["name"]] = 1
    seen["checked longer delays"] = len({seat for seat, line in race.honest_events("delay") if line["frames"] > 6})
    seen["checked abandonments"] = len(race.abandonments)
    seen.update({f"skipped {what}:": count for what, count in race.skipped.items()})
    return seen


def command(*arguments, says=""):
    process = subprocess.Popen(
        arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
    )
    try:
        output, _ = process.communicate(timeout=400)
    finally:
        end_group(process)
    failed = process.returncode or says not in output
    return [f"`{arguments[1]}` exited with {process.returncode}: {output[:1500]}"] if failed else []


def own_tools_accept(binary, race):
    roster = race.folder / "roster.json"
    for seat in [seat for seat in race.honest if seat in race.abandonments][:1]:
        record = race.folder / f"seat-{seat}.abandonment.json"
        yield from command(binary, "verify", record, "--roster", roster, "--abandonment")
        if not command(binary, "verify", record, "--roster", roster):
            yield "`verify` took a record of abandonment for a result"
    for proof in race.folder.glob("seat-*.proof.json"):
        yield from command(binary, "verify", proof, "--roster", roster, "--proof")
        if framed := convicted(json.loads(proof.read_text()), race.roster) & set(race.honest):
            yield f"{proof.name} convicts the honest seats {framed}"
    for seat in [seat for seat in race.honest if seat in race.results][:1]:
        result, identity = race.folder / f"seat-{seat}.result.json", race.results[seat]["statement"].encode()
        yield from command(binary, "verify", result, "--roster", roster, says=hashlib.sha256(identity).hexdigest())
        for other in [other for other in race.honest if other in race.results][1:][-1:]:
            yield from command(binary, "verify", result, race.folder / f"seat-{other}.result.json", "--roster", roster)
        files = [race.folder / f"seat-{holder}.replay" for holder in race.honest if race.replays[holder]]
        honest_only = [*files, "--roster", roster, "--result", result]
        if not race.no_disk_is_good:
            yield from command(binary, "replay", *(honest_only if race.named(*GHOSTWRITERS) else [race.folder]))


def launched(binary, deck, seed, index, count, folder):
    """Races of one scenario under `skidline race`."""
    scenario = deck(seed, index, False)
    folder.mkdir()
    (folder / "drawn.toml").write_text(draw.toml(scenario))
    found = command(
        binary, "race", folder / "drawn.toml", f"--races={count}", f"--seed={seed + index}", f"--out={folder / 'run'}"
    )
    races = [Record(folder / "run" / f"race-{number:04}") for number in range(count)]
    for race in races:
        found += judge(promises.CHECKS, race) + list(own_tools_accept(binary, race))
    summary = json.loads((folder / "run" / "summary.json").read_text())["scenarios"][scenario["name"]]
    found += [f"summary_is_true: {text}" for text in figures.summary_is_true(races, summary)]
    return found, sum(map(tally, races), Counter({"races launched": count}))


def proxied(binary, deck, seed, index, _, folder):
    """One race with none of the project's launcher or network model. The first is the one that is spoiled."""
    rig = Rig(binary, deck(seed, index, True) if index else spoil.PROXIED, folder, seed + index)
    rig.run()
    race = Record(folder)
    seen = wire.Wire(race, rig)
    found = rig.mishaps + judge(promises.CHECKS, race) + judge(wire.CHECKS, seen) + list(own_tools_accept(binary, race))
    found += [f"the proxy was held up for {rig.proxy.longest_turn // 1000} ms at most"] if found else []
    if found:
        (folder / "wire.pickle").write_bytes(pickle.dumps(seen))
    counts = {"races proxied": 1, "checked datagrams": len(seen.datagrams), "checked signatures": len(seen.sightings)}
    counts["checked strikes"] = len(seen.decisions[0].strikes)
    counts["checked namings"] = len(list(voting.namings(seen)))
    counts["checked waits"] = len(list(voting.doubted_precommits(seen))) + len(list(voting.doubted_certificates(seen)))
    counts["checked halts"] = len(seen.signed("halt"))
    counts["checked later rounds"] = sum(vote.body["round"] > 0 for vote in seen.signed("vote"))
    counts["checked syncs"] = len(seen.syncs.keys() & race.results.keys())
    # Spoiling runs the checks again, which would count what they skip again.
    counts = tally(race) + Counter(counts)
    if index == 0 and not found:
        found, counts["spoiled records"] = list(spoil.unnoticed_on_the_wire(seen)), len(spoil.WIRE)
    return found, counts


def saved(
    binary: Path, _deck: object, _seed: int, _index: int, _count: int, folder: Path
) -> tuple[list[str], Counter[str]]:
    """A race that `skidline race` or `sim` has written, with this version of the protocol or the one before."""
    race = Record(folder)
    return judge(promises.CHECKS, race) + list(own_tools_accept(binary, race)), tally(race) + Counter(
        {"races saved": 1}
    )


def spoiled(binary, _deck, _seed, _index, _count, folder):
    return [*spoil.unnoticed(binary, folder), *earlier.misread()], Counter(
        {"spoiled records": len(spoil.FOLDERS) + len(spoil.RESULTS) + 1}
    )


def work(job):
    run, *arguments, folder = job
    try:
        found, seen = run(*arguments, folder)
    except OtherVersion as why:
        found, seen = [f"not judged: {why}"], Counter()
    except Exception:
        found, seen = [traceback.format_exc()], Counter()
    if not found and run is not saved:
        shutil.rmtree(folder)
    return folder, found, seen


def jobs(options, out):
    if options.saved:
        return [(saved, options.binary.resolve(), None, 0, 0, 1, folder) for folder in options.saved]
    # Only `skidline race` can make a peer tell the attacks' lies.
    half = (options.races + 1) // 2
    behind_proxy = {"attacks": 0, "homes": options.races, "failures": half, "large": half, "players": half}.get(
        options.deck, max(1, options.races // 8)
    )
    todo = [(proxied, index, 1) for index in range(behind_proxy)]
    left, index = options.races - behind_proxy, 0
    while left > 0:
        # A few scenarios run several times, so that the summary has percentiles to get wrong.
        count = min(left, RACES_IN_A_BATCH if index % 20 == 19 else 1)
        todo.append((launched, index, count))
        left, index = left - count, index + 1
    # The proxies take the most processor, so spread them over the run.
    todo.sort(key=lambda job: job[1] * (8 if job[0] is launched else 40))
    shared = options.binary.resolve(), DECKS[options.deck], options.seed
    return [(run, *shared, i, n, out / f"{run.__name__}-{i}") for run, i, n in [(spoiled, 0, 0), *todo]]


def leave_on_signals():
    """Leaving by an exception lets every `finally` end the processes that it started."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit(130))


def begin_worker():
    # Linux gives each peer its own share of the processor by `setsid`. Without one, a proxy would starve beside them.
    os.setsid()
    leave_on_signals()
    # Not SIG_IGN, which the peers would inherit.
    signal.signal(signal.SIGINT, lambda *_: None)


def main():
    parser = argparse.ArgumentParser(prog="tools/audit/run", description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--races", type=int, default=200, help="an eighth of them are behind the proxy")
    parser.add_argument("--deck", choices=DECKS, default="standard", help="which scenarios to draw")
    parser.add_argument("--saved", type=Path, nargs="+", metavar="FOLDER", help="judge these races, and run none")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--at-once", type=int, default=len(os.sched_getaffinity(0)) * 3 // 2)
    options = parser.parse_args()
    leave_on_signals()
    out, seen, failed = Path(tempfile.mkdtemp(prefix="skidline-audit-")), Counter(), 0
    with multiprocessing.Pool(options.at_once, begin_worker) as pool:
        for folder, found, counts in pool.imap_unordered(work, jobs(options, out)):
            seen += counts
            failed += bool(found)
            print(*(f"{folder}: {text}\n" for text in found), sep="", end="", flush=True)
        # Leaving the pool would signal the workers, and an idle one can miss that and wait for ever.
        pool.close()
        pool.join()
    for group in sorted({name.split()[0] for name in seen}):
        print(
            f"{group}:",
            ", ".join(f"{name.split(' ', 1)[1]} {n}" for name, n in sorted(seen.items()) if name.startswith(group)),
        )
    if is_whole := not any(name.startswith("skipped") for name in seen):
        print("skipped: nothing")
    passed = "every promise held" if is_whole else "nothing broke, but for what was skipped"
    is_kept = any(out.iterdir())
    print(f"{failed} runs broke a promise" + f", and are kept in {out}" * is_kept if failed else passed)
    if not is_kept:
        out.rmdir()
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
