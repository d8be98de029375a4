"""What a real player meets: a lid that closes, a change of network, a rage quit, a wrong clock, a bad disk.

Games run at 60 Hz, on the `home` network unless the name begins with `wired`. Even seeds span the world.
"""

from errno import ENETUNREACH

from ..case import CLUMPS, SEATS, Case
from ..machine import FSYNC_MS, SEND_ERRNO, WALL_NS, WRITE_MS


def another(c):
    seat = c.rng.choice(c.others(c.poor))
    c.poor.add(seat)
    return [seat]


# ---- Lines


def sleep(c, length, wifi=1.0):
    """A real suspend: stopped, packets lost, CLOCK_MONOTONIC stands still, and Wi-Fi needs `wifi` s after the wake."""
    seat = c.pick()
    c.set(shimmed=set(seat)).at(8, "stop", seat).at(8 + length, "wake", seat).cut(8, length + wifi, seat)


def handover(c, gap, strict=()):
    """The interface is down for `gap`, and comes back with a new address on a slower, jittery line."""
    (s,) = c.pick()
    c.poke(10, s, SEND_ERRNO, ENETUNREACH).poke(10 + gap, s, SEND_ERRNO, 0).cut(10, gap, [s])
    line = dict(logn_median=8, logn_sigma=0.5, clump_min=0, clump_max=0, bad_every=0)
    lines = [f"{way} {s} {key} {value}" for way in ("up", "down") for key, value in line.items()]
    paths = [f"path {a} {b} delay {min(133, ms + 20)}" for (a, b), ms in c.delay.items() if s in (a, b)]
    c.at(10 + gap, "proxy", [f"rebind {s}", *lines, *paths])
    c.setup += [f"restrict {seat}" for seat in strict]
    if len(strict) == len(SEATS):
        c.unreachable = {s}


def house(c, count, length, rebind=False, times=(8,)):
    """Seats behind one router, whose line goes down."""
    seats = c.pick(count)
    c.setup += [f"path {a} {b} delay 1" for a in seats for b in seats if a != b]
    for t in times:
        c.cut(t, length, seats)
    if rebind:
        c.at(8 + length / 2, "proxy", [f"rebind {s}" for s in seats])


def spikes(c, count, length):
    seats = c.pick(count)
    for t in range(5, 30, 5):
        for s in seats:
            c.cut(t + c.rng.uniform(0, 0.05), length, [s])
    return c


def three_cuts(c, count):
    c.seconds, seats = 60, c.pick(count)
    for t in (10, 25, 40):
        c.cut(t, 0.6, seats)
    return c


def own_wifi(c):
    c.line(sorted(c.poor), **CLUMPS)


def late(c, count):
    c.late = set(seats := c.pick(count))
    c.at(6, "launch", seats, "launch")


# ---- Going


def rage(c, count, apart, first, verb="kill"):
    """Seats go one after another. If too many die too soon for the rest to shrink the race, no result is owed."""
    for i, s in enumerate(c.pick(count)):
        c.at(first + i * apart, verb, [s])
    c.owed = "P26" if verb == "quit" else "P17" if count <= c.spare or apart >= 12 else None
    return c


def quit_kill(c, after):
    c.owed = None  # four of eight may die before their leave is heard
    for i, s in enumerate(c.pick(4)):
        c.at(18 + 2 * i, "quit", [s]).at(18 + 2 * i + after, "kill", [s])


def one_then_three(c):
    rage(c, 1, 0, 3)
    for i in range(3):
        c.kill(20 + 2 * i, 0, another(c))


def waiting(c, count, verb):
    """A loser is killed just before the line, so the result waits 10 s. Meanwhile some who have finished go."""
    rage(c, 1, 0, 28)
    for i in range(count):
        c.at(33.5 + 0.5 * i, verb, another(c))
    c.owed = "P26" if verb == "quit" else "P17" if count < c.spare else None


# ---- Clocks and disks


def clock_jump(c, seconds, count=1):
    c.owed = "P35"
    for s in c.pick(count):
        c.poke(8, s, WALL_NS, seconds * 1e9).poke(16, s, WALL_NS, 0)


def fast_clock(c, count):
    c.set(start_within=30, owed="P35").wrong_clock(c.pick(count), 120)


def disk(c, verb, count, t, restart=False):
    seats = c.pick(count)
    c.set(tmpfs=set(seats), no_copy=set(seats), owed="P39").at(t, verb, seats, "start" if t else "before")
    if restart:
        c.kill(12, 1, seats)


def slow_disk(c, knob, ms):
    (s,) = c.pick()
    c.set(no_copy={s}, owed="P39").poke(0, s, knob, ms, "before")


CASES = {
    "base": lambda c: c,
    **{f"stop-{t}s": lambda c, t=t: c.pause(8, t, c.pick()) for t in (3, 6, 9)},
    **{f"sleep-{t}s": lambda c, t=t: sleep(c, t) for t in (3, 6, 8)},
    "b-sleep-9s": lambda c: sleep(c, 9, 0.8),
    "b-sleep-20s": lambda c: sleep(c.set(seconds=40), 20),
    **{f"b-away-{t}s": lambda c, t=t: c.kill(8, t, c.pick()) for t in (9.9, 10.4, 11)},
    "handover-0.5s": lambda c: handover(c, 0.5),
    "handover-3s": lambda c: handover(c, 3),
    "handover-strictnat": lambda c: handover(c, 1, SEATS),
    "handover-halfstrict": lambda c: handover(c, 1, c.rng.sample(SEATS, 5)),
    "house2-3s": lambda c: house(c, 2, 3),
    "house2-9s": lambda c: house(c, 2, 9),
    "house2-newip": lambda c: house(c, 2, 5, rebind=True),
    "house2-blips": lambda c: house(c, 2, 0.7, times=range(5, 30, 6)),
    "region3-2s": lambda c: house(c, 3, 2),
    "region3-9s": lambda c: house(c, 3, 9),
    "region3-forgood": lambda c: house(c, 3, 200),
    "spike1-300ms": lambda c: spikes(c, 1, 0.3),
    "spike2-300ms": lambda c: spikes(c, 2, 0.3),
    "spike2-700ms": lambda c: spikes(c, 2, 0.7),
    "late1-6s": lambda c: late(c, 1),
    "late3-6s": lambda c: late(c, 3),
    **{f"rage{n}-2s": lambda c, n=n: rage(c, n, 2, 28 - 2 * n) for n in (1, 2, 3, 4, 5)},
    "rage4-3s": lambda c: rage(c, 4, 3, 17),
    "rage4-4s": lambda c: rage(c.set(seconds=40), 4, 4, 23),
    "rage4-6s": lambda c: rage(c.set(seconds=40), 4, 6, 18),
    "rage5-6s": lambda c: rage(c.set(seconds=40), 5, 6, 12),
    "rage5-12s": lambda c: rage(c.set(seconds=60), 5, 12, 6),
    "quit4-2s": lambda c: rage(c, 4, 2, 20, "quit"),
    "quit7-1s": lambda c: rage(c, 7, 1, 20, "quit"),
    "quit5-at-once": lambda c: rage(c, 5, 0, 24, "quit"),
    "term4-2s": lambda c: rage(c, 4, 2, 20, "term"),
    "rage3-then-blip": lambda c: rage(c, 3, 2, 10).cut(16, 2, another(c)),
    "rage3-then-crash": lambda c: rage(c, 3, 2, 10).set(owed="P9").kill(16, 1, another(c)),
    "rage3-crash-later": lambda c: rage(c.set(seconds=40), 3, 1, 4).kill(22, 1, another(c)),
    "b-rage3-then-quit": lambda c: rage(c, 3, 2, 10).set(owed="P26").at(16, "quit", another(c)),
    "b-rage2-then-quit": lambda c: rage(c, 2, 2, 10).set(owed="P26").at(16, "quit", another(c)),
    "b-p3-kill-then-quit": lambda c: rage(c.set(n=3), 1, 2, 10).set(owed="P26").at(14, "quit", another(c)),
    "b-p6-kill2-then-quit": lambda c: rage(c.set(n=6), 2, 2, 10).set(owed="P26").at(16, "quit", another(c)),
    "b-quit-kill-100ms": lambda c: quit_kill(c, 0.1),
    "b-quit-kill-500ms": lambda c: quit_kill(c, 0.5),
    "b-rage1-then3": one_then_three,
    **{f"c-wait-kill{n}": lambda c, n=n: waiting(c, n, "kill") for n in (2, 3)},
    **{f"c-wait-quit{n}": lambda c, n=n: waiting(c, n, "quit") for n in (1, 3, 4, 6)},
    **{f"p{n}-kill": lambda c, n=n: rage(c.set(n=n), 1, 0, 24) for n in (2, 3, 4, 5)},
    **{f"p{n}-quit": lambda c, n=n: rage(c.set(n=n), 1, 0, 24, "quit") for n in (2, 3, 4, 5)},
    "p2-restart": lambda c: c.set(n=2, owed="P9").kill(10, 1, c.pick()),
    "p3-restart": lambda c: c.set(n=3).kill(10, 1, c.pick()),
    "p2-sleep": lambda c: sleep(c.set(n=2), 5),
    "p3-sleep": lambda c: sleep(c.set(n=3), 5),
    "p2-handover": lambda c: handover(c.set(n=2), 1),
    "p5-rage2": lambda c: rage(c.set(n=5), 2, 4, 20),
    "wall+1h": lambda c: clock_jump(c, 3600),
    "wall-1h": lambda c: clock_jump(c, -3600),
    "wall+2s-all": lambda c: clock_jump(c, 2, 8),
    "wall-fast-startby": lambda c: fast_clock(c, 1),
    "wall-fast3-startby": lambda c: fast_clock(c, 3),
    "full-before": lambda c: disk(c, "fill", 1, 0),
    "full-mid": lambda c: disk(c, "fill", 1, 8),
    "full-mid-4": lambda c: disk(c, "fill", 4, 8),
    "full-restart": lambda c: disk(c, "fill", 1, 8, restart=True),
    "ro-before": lambda c: disk(c, "remount-read-only", 1, 0),
    "slow-write-300ms": lambda c: slow_disk(c, WRITE_MS, 300),
    "slow-fsync-2s": lambda c: slow_disk(c, FSYNC_MS, 2000),
    "wired-rage1": lambda c: rage(c, 1, 0, 10),
    "wired-rage1-ownwifi": lambda c: own_wifi(rage(c, 1, 0, 10)),
    "wired-spike1": lambda c: spikes(c, 1, 0.3),
    "wired-spike1-ownwifi": lambda c: own_wifi(spikes(c, 1, 0.3)),
    "wired-spike2": lambda c: spikes(c, 2, 0.3),
    "wired-house2-3s": lambda c: house(c, 2, 3),
    "wired-three600": lambda c: three_cuts(c, 1),
    "wired-three600-ownwifi": lambda c: own_wifi(three_cuts(c, 1)),
    "wired-three600-house": lambda c: three_cuts(c, 2),
}
NAMES = list(CASES)


def draw(name, rng, seed):
    c = Case(rng, seconds=30, hz=60).core(world=seed % 2 == 0)
    CASES[name](c if name.startswith("wired") else c.home())
    return c
