"""Kills, pauses, cuts and leaves at awkward moments, as pN-KIND for N seats. Even seeds span the world.

`owed` is P17 if a quorum is honest and timely throughout or soon again, P26 if the rest only left politely, and P9 if
every fault passes.
"""

from ..case import QUORUM, REGIONS, Case

DISKS = ["keep", "old", "empty", "torn"]


class Crashes(Case):
    """A case whose blows are drawn by its seed."""

    def __init__(self, rng, n, world):
        super().__init__(rng, n, seconds=12, stagger=0.03)
        self.hz, is_wired = rng.choice([0, 60, 60]), rng.random() < 0.5
        self.state_bytes = rng.choice([0, 0, 0, 16384])
        self.u, self.order = rng.uniform, rng.sample(range(n), n)
        self.core(world)
        if world and n < 8:  # its first seats alone would be in one or two regions
            where = [rng.randrange(4) for _ in range(8)]
            self.delay = {(a, b): REGIONS[where[a]][where[b]] for a, b in self.delay}
            self.setup = [f"path {a} {b} delay {ms}" for (a, b), ms in self.delay.items()]
        if not is_wired:
            self.home()

    def pick(self, count=1):
        """No seat is picked again before all have been."""
        seats, self.order = self.order[:count], self.order[count:] + self.order[:count]
        self.poor |= set(seats)
        return seats

    def crash(self, t, length, seats, disk=None, since="start"):
        for s in seats:
            its_disk = disk or self.rng.choice(DISKS)
            if its_disk == "old":
                copied_at, copied_since = self.rng.choice([(0.01, "launch"), (max(0, min(t, 6) - 3), "start")])
                self.at(copied_at, "copy", [s], copied_since)
            self.at(t, "kill", [s], since)
            if length:
                self.at(t + length, "restart-" + its_disk, [s], since)

    def blow(self, t, length, seats, kinds="kill pause cut in out"):
        kind = self.rng.choice(kinds.split())
        if kind == "kill":
            self.crash(t, length, seats)
        elif kind == "pause":
            self.pause(t, length, seats)
        else:
            self.cut(t, length, seats, self.others(seats), "in out" if kind == "cut" else kind)
        return kind

    def restarts(self, count):
        self.owed = "P17" if count <= self.spare else "P9"


# ---- Blows in mid-race


def one(c):
    c.seconds = 22
    c.restarts(c.blow(c.u(1, 5), c.rng.choice([c.u(0.1, 2), c.u(2, 9.3)]), c.pick()) == "kill")
    if c.owed == "P17":
        c.also_shows = {"P29"}


def second(c):
    """A second failure within 150 ms of a first. No more restart than a quorum can spare."""
    c.seconds = 20
    for t in (c.u(2, 4), c.u(9, 10)):
        kills = 0
        for s, later in ((c.pick(), 0), (c.pick(), c.u(0, 0.15))):
            kinds = "kill pause cut out" if kills < c.spare else "pause cut out"
            kills += c.blow(t + later, c.u(0.3, 3), s, kinds) == "kill"


def during_rejoin(c):
    """The second blow falls as the first seat is being let back in."""
    c.seconds, seat, t, away = 22, c.pick(), c.u(2, 4), c.u(0.3, 4)
    c.crash(t, away, seat)
    if c.rng.random() < 0.4:
        c.crash(t + away + c.u(0.02, 0.8), c.u(0.05, 2), seat)
    else:
        kinds = "kill pause cut in out" if c.spare > 1 else "pause cut in out"
        c.blow(t + away + c.u(0, 0.8), c.u(0.2, 3), c.pick(), kinds)
    c.restarts(1)


def storm(c):
    """Blows on any seats for 6 s, with no more restarts in all than a quorum can spare."""
    c.seconds, kills = 22, 0
    for s in c.pick(c.n):
        if c.rng.random() < 0.75:
            t, kinds = c.u(2, 7), "kill pause cut in out" if kills < c.spare else "pause cut in out"
            kills += c.blow(t, c.u(0.1, min(4, 9 - t + 2)), [s], kinds) == "kill"


def starved(c):
    """For 25 s every seat stands still again and again, as on a machine with far too little CPU. Then all is well."""
    c.seconds, c.owed = 25, "P9"
    for s in c.pick(c.n):
        t, longest = c.u(1, 2), c.u(0.2, 0.8)
        while t < 25:
            c.pause(t, length := c.u(0.05, longest), [s])
            t += length + c.u(0.02, 0.4)


def too_few_left(c):
    """The spare seats are put out. Before they are back in, two more stall, one of them twice."""
    c.seconds, c.owed, t, away = 14, "P9", c.u(2, 4), c.u(1, 2)
    out, (first, second) = c.pick(c.spare), c.pick(2)
    c.cut(t, away, out, c.others(out), "out")
    t += away + c.u(-0.5, 0.2)
    c.pause(t, 1.2, [first]).pause(t + c.u(0, 0.3), 1.5, [second]).pause(t + 2.2, c.u(1, 3), [second])
    c.pause(t + c.u(0, 1), c.u(1, 3), out[:1])


def gone(c):
    """Away for longer than the window."""
    c.seconds, c.also_shows = 20, {"P12", "P29"}
    c.blow(c.u(1, 3), c.u(12.5, 15), c.pick(c.rng.randint(1, c.spare)), "kill pause cut")


def near_line(c):
    c.seconds = 10
    c.blow(c.u(8, 10.5), c.rng.choice([c.u(1, 9), 14]), c.pick(c.rng.randint(1, c.spare)), "kill pause cut out")


def junk(c):
    """A stranger sends every seat 1,000 datagrams of noise a second."""
    c.also_shows = {"P36"}
    for i in range(80):
        c.at(i / 10, "junk", range(c.n))


# ---- Restarts


def restart_many(c, disk, count=None, since="start"):
    t, c.owed = c.u(2, 8) if since == "start" else c.u(0, 0.5), "P9"
    for s in c.pick(count or c.n):
        c.crash(t + c.u(0, 0.05), c.u(0.3, 1.5), [s], disk, since)


def rolling(c):
    gap = c.u(1.5, 3)
    c.seconds, c.owed, c.is_rolling = int(8 + gap * c.n), "P9", True
    for i, s in enumerate(c.pick(c.n)):
        c.crash(2 + gap * i, c.u(0.05, 0.5), [s])


def crash_loop(c):
    c.seconds, seat = 45, c.pick()
    c.restarts(1)
    for i in range(12):
        c.crash(1 + 2 * i, 0.2, seat)


def around(c, since, low, high, most):
    """Up to `most` seats crash between `low` and `high` seconds after that moment."""
    count = c.rng.randint(1, most)
    c.restarts(count)
    for s in c.pick(count):
        c.crash(c.u(low, high), c.rng.choice([c.u(0.02, 0.5), c.u(0.5, 8)]), [s], since=since)
    return c


# ---- Leaving


def quits(c):
    t, c.owed = c.u(1, 8), "P26"
    for s in c.pick(c.rng.randint(1, c.n - 1)):
        c.at(t + c.rng.choice([0, c.u(0, 1), c.u(0, 5)]), "quit", [s])


def quit_kill(c):
    t, seat = c.u(2, 6), c.pick()
    c.at(t, "quit", seat).at(t + c.u(0.05, 1.2), c.rng.choice(["kill", "kill", "quit"]), seat)
    c.seconds, c.owed = 18, "P17" if c.spare else None


def quit_kill_back(c):
    c.seconds, t, seat, later = 20, c.u(2, 6), c.pick(), c.u(0.05, 1.0)
    c.at(t, "quit", seat).crash(t + later, c.u(0.1, 3), seat)
    c.restarts(1)


def crash_quits(c):
    t, c.owed, c.seconds, crashes = c.u(1, 8), "P26", c.rng.choice([12, 22]), c.rng.randint(1, c.spare)
    c.crash(t, 0, c.pick(crashes))
    for s in c.pick(c.rng.randint(1, c.n - crashes - 1)):
        c.at(t + c.u(-0.6, 3), "quit", [s])


def quit_out(c):
    """A player quits while it is out, or just back, late in the race."""
    c.owed, seat, t, away = "P26", c.pick(), c.u(3, 9), c.u(1, 3)
    kind = c.blow(t, away, seat, "kill cut out" if c.spare else "cut out")
    c.at(t + away + (c.u(0.15, 0.6) if kind == "kill" else c.u(-0.8, 0.3)), "quit", seat)


def quit_pause(c):
    """A leaver, while another seat's line is down for less than its window."""
    c.owed, c.seconds, t = "P26", 20, c.u(2, 4)
    c.blow(t, c.u(3, 9), c.pick(max(1, c.spare)), "pause cut")
    c.at(t + c.u(-0.3, 1.5), "quit", c.pick())


def quit_lobby(c):
    c.set(owed="P26").at(c.u(0.15, 1.8), "quit", c.pick(c.rng.randint(1, max(1, c.n - 2))), "launch")


# ---- Saving


def kill_print(c, restart):
    """Seats are killed the moment that they print the result."""
    c.kill_on_print = set(c.pick(c.rng.randint(1, c.n) if restart else c.n))
    c.seconds, c.sync_ms = 6, c.rng.choice([0, 0, 30, 150])
    if restart:
        c.start_within = 5
        for s in c.kill_on_print:
            c.at(c.u(0, 2), "restart-" + c.rng.choice(["keep", "keep", "torn"]), [s], f"print{s}")


def kill_print_record(c):
    """The quorum is lost, and the rest are killed the moment that they announce their record."""
    c.crash(c.u(1, 5), 0, c.pick(c.spare + 1))
    c.kill_on_print, c.owed, c.sync_ms = set(c.order) - c.poor, None, c.rng.choice([0, 30, 150])
    if c.rng.random() < 0.6:
        c.at(c.u(7, 9), "quit", sorted(c.kill_on_print))


def kill_saving(c):
    """One seat is killed while its disk is busy with the result, and is back within 2 s."""
    c.seconds, seat, c.sync_ms = 6, c.pick(), c.rng.choice([50, 150, 400])
    c.crash(c.u(0.02, 0.09), c.u(0.8, 2), seat, "keep", f"ended{seat[0]}")


def lose_disks(c, deadline, clock=0):
    """The race ends. Then enough seats for a start come back with nothing."""
    c.seconds, c.start_within, seats = 6, deadline, c.pick({8: 6, 5: 4, 4: 3}.get(c.n, c.n))
    c.wrong_clock(seats if clock else [], clock).crash(c.u(2, 4), 0.5, seats, "empty", "print")


def straggler(c):
    """One seat misses the last second. The rest print the result, and are restarted with their disks."""
    c.seconds, c.owed, seat = 8, "P9", c.pick()
    c.cut(0, c.u(2, 4), seat, c.others(seat), "in", "finish")
    c.crash(0.5, 0.2, c.others(seat), "keep", "print")


def used_folder(c):
    """The folders hold an earlier race, and a seat crashes in this one."""
    c.earlier_race = True
    c.crash(c.u(0, 4), c.u(0.1, 2), c.pick(min(1, c.spare)), "keep")


# ---- Standstills. Past about a minute the seats give up, so no result is owed, but none may be wrong.


def owed_after(length):
    return None if length > 55 else "P9" if length > 25 else "P17"


def stop_many(c, low, high, count=None):
    length = c.u(low, high)
    c.set(seconds=20, owed=owed_after(length)).pause(c.u(2, 5), length, c.pick(count or c.n // 2 + 1))


def split(c, low, high):
    seats, length = c.pick(c.spare + 1 if c.n != 3 else 1), c.u(low, high)
    c.set(seconds=20, owed="P9").cut(c.u(2, 5), length, seats, c.others(seats))


def blackout(c, low, high):
    t, length = c.u(2, 5), c.u(low, high)
    c.seconds, c.owed = 18, owed_after(length)
    for s in c.pick(c.n):
        c.cut(t, length + c.u(0, 1), [s], c.others([s]), "out")


def old_resignations(c):
    """A standstill of just over 30 s, in which one more seat lags. Later some leave politely."""
    c.seconds, c.owed, stopped, lagging = 22, "P26", c.pick(c.spare + 1), c.pick()
    c.pause(3, 31.6, stopped).pause(9, 4, lagging).at(42, "quit", stopped[:2])


# ---- The start


def late(c):
    c.seconds, c.late = 18, set(c.pick())
    c.at(c.u(2.5, 12), "launch", sorted(c.late), "launch")


def absent(c):
    c.late, c.owed = set(c.pick()), "P29"


def start_by_edge(c):
    c.start_within, c.owed, c.seconds = c.u(0.15, 0.9), None, 8


def start_by_fast(c):
    """A duel can't start without the fast clock, and so is owed no result."""
    c.set(start_within=30, seconds=10, owed="P35" if c.spare else None)
    c.wrong_clock(c.pick(c.rng.randint(1, max(1, c.spare))), 120)


def start_by_restart(c):
    c.start_within, c.seconds = 3, 18
    c.crash(c.u(2, 5), c.u(0.2, 5), c.pick(max(1, c.spare)), "empty")
    c.restarts(max(1, c.spare))


KINDS = {
    "one": one,
    "second": second,
    "during-rejoin": during_rejoin,
    "storm": storm,
    "starved": starved,
    "too-few-left": too_few_left,
    "gone": gone,
    "near-line": near_line,
    "junk": junk,
    "all-keep": lambda c: restart_many(c, "keep"),
    "all-empty": lambda c: restart_many(c, "empty"),
    "over-spare": lambda c: restart_many(c, None, c.spare + 1),
    "all-at-finish": lambda c: restart_many(c, "keep", since="finish"),
    "rolling": rolling,
    "crash-loop": crash_loop,
    "at-launch": lambda c: around(c, "launch", 0.05, 0.7, c.n),
    "at-start": lambda c: around(c, "begun", 0, 1.6, max(1, c.spare)),
    "at-start-many": lambda c: around(c, "begun", 0, 0.2, c.n),
    "at-finish": lambda c: around(c, "finish", 0, 0.4, max(1, c.spare)),
    "at-finish-many": lambda c: around(c, "finish", 0, 0.5, c.n),
    "quits": quits,
    "quit-kill": quit_kill,
    "quit-kill-back": quit_kill_back,
    "crash-quits": crash_quits,
    "quit-out": quit_out,
    "quit-pause": quit_pause,
    "quit-lobby": quit_lobby,
    "kill-print": lambda c: kill_print(c, False),
    "kill-print-back": lambda c: kill_print(c, True),
    "kill-print-record": kill_print_record,
    "kill-saving": kill_saving,
    "lose-disks": lambda c: lose_disks(c, 0),
    "lose-disks-deadline": lambda c: lose_disks(c, 5),
    "lose-disks-slow-clock": lambda c: lose_disks(c, 5, -60),
    "straggler": straggler,
    "used-folder": used_folder,
    "stop-5-12": lambda c: stop_many(c, 5, 12),
    "stop-12-28": lambda c: stop_many(c, 12, 28),
    "stop-28-40": lambda c: stop_many(c, 28, 40),
    "stop-55-70": lambda c: stop_many(c, 55, 70),
    "stop-quorum-31-40": lambda c: stop_many(c, 31, 40, QUORUM[c.n]),
    "stop-quorum-57-66": lambda c: stop_many(c, 57, 66, QUORUM[c.n]),
    "stop-all": lambda c: stop_many(c, 5, 40, c.n),
    "split-5-28": lambda c: split(c, 5, 28),
    "blackout-5-28": lambda c: blackout(c, 5, 28),
    "blackout-28-33": lambda c: blackout(c, 28, 33),
    "blackout-57-63": lambda c: blackout(c, 57, 63),
    "old-resignations": old_resignations,
    "late": late,
    "absent": absent,
    "start-by-edge": start_by_edge,
    "start-by-fast": start_by_fast,
    "start-by-restart": start_by_restart,
}

NO_DUEL = (
    *(
        "too-few-left",
        "during-rejoin",
        "gone",
        "near-line",
        "rolling",
        "crash-loop",
        "crash-quits",
        "straggler",
        "absent",
    ),
    *("stop-quorum-31-40", "stop-quorum-57-66", "start-by-restart"),
)
NAMES = [f"p{n}-{kind}" for kind in KINDS for n in range(2, 13) if n > 2 or kind not in NO_DUEL]


def draw(name, rng, seed):
    size, kind = name.split("-", 1)
    c = Crashes(rng, int(size[1:]), world=seed % 2 == 0)
    KINDS[kind](c)
    return c
