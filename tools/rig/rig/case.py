"""The words in which a case describes one race. Times are ms on a line, and seconds in a step."""

from dataclasses import dataclass, field
from random import Random

from . import machine

SEATS = range(8)
QUORUM = {1: 1, 2: 2, 3: 2, 4: 3, 5: 4, 6: 4, 7: 5, 8: 5, 9: 6, 10: 6, 11: 7, 12: 7}
REGIONS = [[10, 35, 45, 85], [35, 10, 75, 55], [45, 75, 10, 113], [85, 55, 113, 10]]  # two seats in each

BURSTS = dict(bad_every=2000, bad_for=40, bad_loss=0.8)
CLUMPS = dict(clump_min=10, clump_max=40)


def fresh(kind):
    return field(default_factory=kind)


@dataclass
class Case:
    rng: Random

    # The race.
    n: int = 8
    seconds: int = 60
    way: str = "udp"  # or one of those in cases/online.py
    state_bytes: int = 0
    stick_bits: int = 0
    presses_per_s: int = 3
    input_delay: int = 6
    hz: int = 0  # of the display
    paces: dict = fresh(dict)  # of the seats that don't race at full pace
    start_within: float = 0  # seconds, for the roster's `start_by`
    stagger: float = 0.06  # the most seconds between two launches
    earlier_race: bool = False  # the same keys have raced in the same data folders before

    # The machines.
    late: set = fresh(set)  # they get the roster only by the step `launch`
    shimmed: set = fresh(set)  # seats whose clocks, sends or disk a step changes
    tmpfs: set = fresh(set)  # seats with a small disk of their own
    kill_on_print: set = fresh(set)  # killed the moment that they announce a result or a record
    sync_ms: int = 0  # how long every fsync takes

    # The network, and what happens. `Race.do` has the verbs, and `Race.moments` what a step can be timed from.
    delay: dict = fresh(dict)
    setup: list = fresh(list)  # commands for the proxy
    steps: list = fresh(list)  # (seconds, since, verb, argument)

    # What is due, beyond the promises that hold in any race.
    owed: str | None = "P17"  # the promise under which there must be a result
    is_rolling: bool = False  # the seats crash one after another, and nothing else befalls them
    also_shows: set = fresh(set)  # promises that this case is about: they held if nothing broke
    poor: set = fresh(set)  # seats with a fault, or a worse line than the rest
    unreachable: set = fresh(set)  # seats that are away for good, though no step cuts them off
    may_go: set | None = None  # if given, no other seat may be removed, and the others must all have the result
    must_go: set = fresh(set)
    no_copy: set = fresh(set)  # seats whose disk can't take the result
    innocent: set = fresh(set)  # seats that may not be removed, whatever else happens
    has_thin_lines: bool = False  # some line is never good, so no return is owed within 5 s
    calm: bool = False  # every line is wired and near, and stays so
    most_stall: float | None = None  # of seat 0, in percent

    @property
    def homes(self):
        """Eight at least have a line, so that a seed draws the same network for any smaller race."""
        return range(max(len(SEATS), self.n))

    @property
    def spare(self):
        return self.n - QUORUM[self.n]

    def others(self, seats):
        return [s for s in range(self.n) if s not in seats]

    def pick(self, count=1):
        seats = self.rng.sample(range(self.n), count)
        self.poor |= set(seats)
        return seats

    def set(self, **fields):
        for name, value in fields.items():
            assert hasattr(self, name), name
            setattr(self, name, value)
        return self

    def core(self, world=False):
        for a in self.homes:
            for b in range(a):
                ms = REGIONS[a // 2 % 4][b // 2 % 4] if world else self.rng.randint(10, 40)
                self.delay[a, b] = self.delay[b, a] = ms
        self.setup += [f"path {a} {b} delay {ms}" for (a, b), ms in self.delay.items()]
        return self

    def line(self, seats, ways="up down", **keys):
        self.has_thin_lines |= bool({"kbit", "pps"} & set(keys))
        self.setup += [f"{way} {s} {k} {v}" for s in seats for way in ways.split() for k, v in keys.items()]
        return self

    def paths(self, **keys):
        self.setup += [f"path {a} {b} {k} {v}" for a, b in self.delay for k, v in keys.items()]
        return self

    def home(self):
        """Half of the seats on Wi-Fi, and some jitter and loss for all."""
        wifi = self.rng.sample(self.homes, len(self.homes) // 2)
        self.line(self.homes, loss=0.002, logn_median=1, logn_sigma=1)
        return self.line(wifi, **CLUMPS, **{**BURSTS, "bad_every": 5000})

    def at(self, t, verb, argument, since="start"):
        self.steps.append((t, since, verb, argument))
        return self

    def cut(self, t, length, seats, others=None, ways="in out", since="start"):
        others = [s for s in self.homes if s not in seats] if others is None else others
        links = [(a, b) if way == "out" else (b, a) for a in seats for b in others for way in ways.split()]
        self.poor |= set(seats)
        return self.at(t, "cut", links, since).at(t + length, "heal", links, since)

    def pause(self, t, length, seats, since="start"):
        self.poor |= set(seats)
        return self.at(t, "stop", seats, since).at(t + length, "cont", seats, since)

    def kill(self, t, length, seats, disk="keep", since="start"):
        """With a length of 0, for good."""
        self.poor |= set(seats)
        if disk == "old":
            self.at(max(0, t - 5) if since == "start" else 5, "copy", seats)
        self.at(t, "kill", seats, since)
        return self.at(t + length, "restart-" + disk, seats, since) if length else self.gone(seats, since == "start")

    def gone(self, seats, must=True):
        if self.may_go is not None:
            self.may_go |= set(seats)
            self.must_go |= set(seats) if must else set()
        return self

    def poke(self, t, seat, knob, value, since="start"):
        """Turns one of the knobs in machine.py."""
        self.shimmed.add(seat)
        return self.at(t, "poke", (seat, knob, value), since)

    def wrong_clock(self, seats, seconds):
        for seat in seats:
            self.poke(0, seat, machine.WALL_NS, seconds * 1e9, "before")
        return self
