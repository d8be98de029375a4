"""Races real processes under faults, and holds the record to docs/promises.md. See README.md.

Exits with 1 if a promise broke that known.py doesn't list, if a listed case passed, or if the rig itself failed.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from random import Random

from . import cases, known, online, verdicts
from .judge import judge
from .race import Race
from .record import OVERLOADED

SOURCES = Path(__file__).resolve().parent.parent / "c"

# CI's mix, longest first.
SHORT = [
    ("crashes/p3-over-spare", 1),
    ("crashes/p4-stop-quorum-31-40", 1),
    ("crashes/p3-kill-print-record", 1),
    ("crashes/p4-gone", 1),
    ("crashes/p2-lose-disks", 1),
    ("wide/p12-stick-blow", 1),
    ("wide/p3-leave-in-a-blow", 1),
    ("crashes/p5-quit-kill", 1),
    ("crashes/p4-one", 1),
    ("crashes/p5-second", 1),
    ("crashes/p8-quits", 1),
    ("crashes/p2-quits", 2),
    ("crashes/p3-used-folder", 1),
    ("crashes/p4-at-finish", 2),
    ("crashes/p4-kill-saving", 1),
    ("crashes/p8-kill-print", 1),
    ("endings/p3-leave-at-line", 1),
    ("crashes/p3-lose-disks", 1),
]


def parse_arguments():
    parser = argparse.ArgumentParser(prog="tools/rig/run", description=__doc__)
    parser.add_argument("skidline", type=Path, nargs="?")
    parser.add_argument("--short", action="store_true", help="run CI's mix")
    parser.add_argument("--only", default="", metavar="REGEX", help="run the cases with this in their name")
    parser.add_argument("--online", action="store_true", help="run the cases over iroh, ICE and TURN. Needs root")
    parser.add_argument("--sample", type=int, metavar="COUNT", help="run so many of those cases, drawn by the seed")
    parser.add_argument("--races", type=int, default=1, help="of each case")
    parser.add_argument("--seed", type=int, default=1, help="of each case's first race")
    parser.add_argument("--input-delay", type=int, help="in frames, in place of 6")
    parser.add_argument("--state-bytes", type=int, help="in place of each case's own")
    parser.add_argument("--at-once", type=int, default=min(30, 2 * os.cpu_count()))
    parser.add_argument("--out", type=Path, help="gets judged.jsonl, and the folder of each race with a surprise")
    parser.add_argument("--keep", action="store_true", help="keep every race's folder")
    parser.add_argument("--list", action="store_true", help="only name the cases")
    parser.add_argument("--verdicts", type=Path, nargs="+", metavar="JUDGED", help="only add up these judged.jsonl")
    args = parser.parse_args()
    if not (args.list or args.skidline or args.verdicts):
        parser.error("give the path of skidline, or --list, or --verdicts")
    return args


def prepare(out, skidline):
    out.mkdir(parents=True, exist_ok=True)
    out.chmod(0o755)
    shutil.copy(skidline, out / "skidline")
    subprocess.check_call(["cc", "-O2", "-o", out / "proxy", SOURCES / "proxy.c", "-lm"])
    for name in ("shim", "synclog"):
        library = ["-shared", "-fPIC", "-o", out / f"{name}.so"]
        subprocess.check_call(["cc", "-O2", *library, SOURCES / f"{name}.c", "-ldl"])


def run_race(out: Path, name: str, seed: int, delay: float, args: argparse.Namespace) -> dict:
    time.sleep(delay)
    folder, case = out / f"{name.split('/')[1]}-{seed}", cases.draw(name, seed)
    case.set(**{it: value for it in ("input_delay", "state_bytes") if (value := getattr(args, it)) is not None})
    if case.way == "udp":
        with Race(folder, case) as race:
            race.run()
    else:
        online.run(folder, name, seed)
    judged = dict(name=name, seed=seed, **judge(folder, case))
    if not args.keep and not known.surprises(judged):
        shutil.rmtree(folder)
    return judged


def run_all(jobs, out, args):
    """Returns the judged races, and how many failed."""
    races, failures = [], 0
    with ProcessPoolExecutor(args.at_once) as pool, open(out / "judged.jsonl", "a") as log:
        delays = [0.3 * i if i < args.at_once else 0 for i in range(len(jobs))]
        running = {pool.submit(run_race, out, *job, delay, args): job for job, delay in zip(jobs, delays)}
        for done in as_completed(running):
            if error := done.exception():
                problems = ["the rig failed: " + "".join(traceback.format_exception(error))]
            else:
                races.append(done.result())
                print(json.dumps(races[-1]), file=log, flush=True)
                problems = known.surprises(races[-1])
            # CI shares its machine, and no limit in seconds is promised to a starved peer.
            fatal = [it for it in problems if not (args.short and OVERLOADED in it)]
            failures += bool(fatal)
            for problem in problems:
                name, seed = running[done]
                print(f"{'FAILED' if problem in fatal else 'noted'} {name}, seed {seed}: {problem}", flush=True)
    return races, failures


def main():
    args = parse_arguments()
    if args.verdicts:
        return verdicts.tell([json.loads(line) for path in args.verdicts for line in open(path)])
    names = [name for name in cases.NAMES if re.search(args.only, name) and name.startswith("online") == args.online]
    if args.sample:
        names = Random(args.seed).sample(names, min(args.sample, len(names)))
    if args.list:
        return print(*names, sep="\n")
    jobs = SHORT if args.short else [(name, args.seed + i) for i in range(args.races) for name in names]
    skipped = [job for job in jobs if os.geteuid() != 0 and cases.draw(*job).tmpfs]
    for name, seed in skipped:
        print(f"skipped {name}, seed {seed}: only root can mount its disk")
    jobs = [job for job in jobs if job not in skipped]
    if not jobs:
        sys.exit("there is no such case to run")
    out = (args.out or Path(tempfile.mkdtemp(prefix="rig-"))).resolve()
    prepare(out, args.skidline)
    for name in ("online", "league") if args.online else ():
        shutil.copy(f"{args.skidline}-{name}", out)
    races, failures = run_all(jobs, out, args)

    bugs = Counter(bug for it in races for bug in {known.bug_behind(it["name"], c) for c in it["broken"]} if bug)
    print(f"Recorded in {out}. Races that showed a known issue: {dict(bugs) or 'none'}")
    print(f"{len(jobs) - failures} passed, {failures} failed, {len(skipped)} skipped")
    return 1 if failures else 0


sys.exit(main())
