"""Races real `join` clients in a league under load and faults, checks every result and receipt, and shows where the time goes."""

import argparse
import os
import resource
import sys
from pathlib import Path

import home
import servers
from job import HERE, ROLES, Host, Job, plan
from part import Part

PARTS = {
    it.__name__: it for it in (servers.database, servers.copy, servers.proxy, servers.load, servers.relay, home.home)
}
# Of `host`, and so of `here`, which passes them on.
SHAPE: dict[str, tuple[int | str, str]] = {
    "players": (3, "in each home"),
    "races": (3, "for each player"),
    "hidden": (15, "the percentage of players who race through relays alone"),
    "ramp": (3, "the seconds over which players and load come"),
    "seed": (1, "for when players come, and who hides"),
    "rate": (0, "the races a second of all the loads"),
    "filled": (0, "made-up players that the database begins with, whom the loads play"),
    "copy-flags": ("", "more for each `skidline league`"),
    "load-flags": ("--http2=4", "more for each `skidline league load`"),
}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tools/phases/run", description=__doc__)
    verbs, of = parser.add_subparsers(dest="verb", required=True), {}
    for verb, about in {
        "here": "do all of it on this machine, in network namespaces with three regions' delays. It needs root",
        "plan": "make the folder that every host needs",
        "host": "do one host's part. A home and a load end by themselves, and the others stay",
        "table": "print the tables from what the hosts have left, and exit 1 if anything is wrong",
    }.items():
        of[verb] = verbs.add_parser(verb, help=about, description=about)
        of[verb].add_argument(
            "folder", type=Path, help="a new folder" if verb in ("here", "plan") else "the one from `plan`"
        )
    for verb in ("here", "plan", "host"):
        of[verb].add_argument(
            "--programs", type=Path, default=HERE.parents[1] / "target/release", help="where they are built"
        )
    for verb, seconds in (("here", 10), ("plan", 60)):
        of[verb].add_argument("--seconds", type=int, default=seconds, help=f"of each race [{seconds}]")
    for name, (default, about) in SHAPE.items():
        for verb in ("here", "host"):
            of[verb].add_argument(f"--{name}", type=type(default), default=default, help=f"{about} [{default}]")
    for role in ROLES:
        form = {"relay": "HOST,REGION", "home": "HOST,REGION[,LINE]"}.get(role, "HOST")
        of["plan"].add_argument(
            f"--{role}", nargs="+", action="extend", default=[], required=role != "load", metavar=form
        )
    of["host"].add_argument("name", help="as in the plan")
    of["host"].add_argument("--out", type=Path, required=True, help="it leaves what `table` needs in OUT/NAME")
    of["host"].add_argument("--data", type=Path, required=True, help="it keeps its programs' data in DATA/NAME")
    of["host"].add_argument("--at", type=float, default=0, help="the Unix time at which players and load begin [now]")
    of["table"].add_argument("out", type=Path, help="a folder that has, at any depth, what each host has left")
    for verb, about in (("here", "KIND,TARGET,SECONDS after the players begin"), ("table", "KIND,TARGET,UNIX_TIME")):
        of[verb].add_argument("--fault", nargs="+", action="extend", default=[], help=f"{about}: see README.md")
    return parser.parse_args()


def do_a_part(given: argparse.Namespace) -> None:
    job, most_files = Job.read(given.folder), resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    part = Part(
        job,
        job.host(given.name),
        *(it.resolve() for it in (given.programs, given.out / given.name, given.data / given.name)),
    )
    if part.data.exists():
        raise SystemExit(f"{part.data} is of an earlier run")
    for folder in (part.out, part.data):
        folder.mkdir(parents=True, exist_ok=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    part.keep_sampling()
    PARTS[part.host.role](part, given)


def report(job: Job, out: Path, words: list[str]) -> bool:
    # Only here, since these need packages that a host may lack.
    import table
    from checks import verdict
    from faults import WINDOW_MS, Fault, costs
    from record import read

    record, faults = read(job, out), sorted(map(Fault.parse, words), key=lambda it: it.at)
    if not record.live():
        raise SystemExit(f"no race in {out} has been run to its end")
    peak = (faults[0].at - WINDOW_MS, faults[0].at) if faults else table.span(record)
    said, is_right = verdict(record, faults)

    def near_a_fault(start: float, end: float) -> bool:
        return any(it.overlaps(start, end) for it in faults)

    sections = [
        table.overview(record),
        table.phases(record, near_a_fault),
        f"Those that began before the first fault:\n\n{table.phases(record, near_a_fault, faults[0].at)}"
        if faults
        else "",
        table.LEGEND,
        table.regions(record),
        table.presses(record),
        costs(record, faults) if faults else "",
        table.hosts(record, *peak),
        table.copies(record, *peak),
        table.loads(record),
        said,
    ]
    print("\n\n".join(filter(None, sections)))
    return is_right


def main() -> bool:
    given = arguments()
    if "programs" in given and not (given.programs / "skidline-league").exists():
        raise SystemExit(f"{given.programs} lacks the programs, which `cargo build --release` makes")
    match given.verb:
        case "plan":
            plan(
                given.folder,
                [Host.parse(role, it) for role in ROLES for it in vars(given)[role]],
                given.seconds,
                given.programs,
            )
        case "host":
            do_a_part(given)
        case "table":
            return report(Job.read(given.folder), given.out, given.fault)
        case "here":
            from world import run_here

            if os.geteuid():
                raise SystemExit("it needs root, to make network namespaces")
            job, faults = run_here(given, [f"--{name}={vars(given)[name.replace('-', '_')]}" for name in SHAPE])
            return report(job, given.folder, faults)
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
