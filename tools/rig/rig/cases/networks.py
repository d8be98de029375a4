"""Eight seats on poor lines, and faults on top of home lines. Only the seats that a case gives up may be removed."""

from ..case import BURSTS, CLUMPS, SEATS, Case

BAD_WIFI = dict(bad_every=3000, bad_for=150, bad_loss=0.9, loss=0.01, logn_median=4, logn_sigma=1, **CLUMPS)


def bloat(kbit, queue, every=15000):
    return dict(kbit=kbit, queue=queue, cross_every=every, cross_for=2000)


def one_download(c, kbit, queue, length=2):
    """A clean race, but for a single download at 8 s that shares one seat's downlink."""
    (seat,) = c.pick()
    c.core().line([seat], "down", kbit=kbit, queue=queue, cross_for=1e9)
    c.at(8, "proxy", [f"down {seat} cross_every 1"]).at(8 + length, "proxy", [f"down {seat} cross_every 0"])


def flaps(c):
    """Every 15 s or so one seat's route changes: 100 to 500 ms of black hole, then 0 to 40 ms more delay."""
    t = 0
    while (t := t + c.rng.expovariate(1 / 15)) < c.seconds:
        seat, extra, hole = c.rng.choice(SEATS), c.rng.uniform(0, 40), c.rng.uniform(0.1, 0.5)
        c.cut(t, hole, [seat])
        c.at(t, "proxy", [f"path {a} {b} delay {ms + extra}" for (a, b), ms in c.delay.items() if seat in (a, b)])
    c.poor = set()


def rebind(c, seats):
    """The seat's router gives it a new public port."""
    for s in seats:
        c.at(15, "proxy", [f"rebind {s}"])
    return c


def behind_strict_nats(c):
    """Every router lets in only those whom its seat has sent to, so no datagram gets through again."""
    rebind(c.core(), seats := c.pick()).gone(seats, False).set(unreachable=set(seats))
    c.setup += [f"restrict {s}" for s in SEATS]


NETWORKS = {
    "clean": lambda c: c.core().set(calm=True),
    "clean-world": lambda c: c.core(True),
    "bursts": lambda c: c.core().line(SEATS, **BURSTS),
    "bursts-world": lambda c: c.core(True).line(SEATS, **BURSTS),
    "pareto": lambda c: c.core().paths(pareto_min=5, pareto_alpha=1.3),
    "lognormal": lambda c: c.core().line(SEATS, logn_median=4, logn_sigma=1),
    "clumps": lambda c: c.core().line(SEATS, **CLUMPS),
    "clumps-world": lambda c: c.core(True).line(SEATS, **CLUMPS),
    "home": lambda c: c.core().home(),
    "home-world": lambda c: c.core(True).home(),
    "flaps": lambda c: flaps(c.core()),
    "bloat-all": lambda c: c.core().line(SEATS, "up", **bloat(2000, 300, 60000)),
    "one-bad-wifi": lambda c: c.core().line(c.pick(), **BAD_WIFI),
    "one-bloat-2m": lambda c: c.core().line(c.pick(), "up", **bloat(2000, 300)),
    "one-bloat-500k": lambda c: c.core().line(c.pick(), "up", **bloat(500, 1000)),
    "one-bloat-down": lambda c: c.core().line(c.pick(), "down", **bloat(2000, 600)),
    "one-up-500k-world": lambda c: c.core(True).home().line(c.pick(), "up", kbit=500, queue=1000),
    "one-down-500k-world": lambda c: c.core(True).home().line(c.pick(), "down", kbit=500, queue=500),
    "one-down-300k": lambda c: c.core().line(c.pick(), "down", kbit=300, queue=500),
    "down-1m-idle": lambda c: c.core().line(c.pick(), "down", kbit=1000, queue=600),
    "down-1m-download": lambda c: one_download(c, 1000, 600),
    "down-1m-short-queue": lambda c: one_download(c, 1000, 50),
    "down-2m-download": lambda c: one_download(c, 2000, 600),
    "down-5m-download": lambda c: one_download(c, 5000, 600),
    "one-pps-300": lambda c: c.core().line(c.pick(), pps=300),
    "all-pps-500-world": lambda c: c.core(True).home().line(SEATS, pps=500),
    "one-mtu-576": lambda c: c.core().home().line(c.pick(), mtu=576),
    "all-mtu-1000": lambda c: c.core().home().line(SEATS, mtu=1000),
    "rebind-one": lambda c: rebind(c.core(), c.pick()),
    "rebind-two": lambda c: rebind(c.core(), c.pick(2)),
    "rebind-strict-nat": behind_strict_nats,
}


def mixed(c):
    """Two to five overlapping faults on at most three seats, none of which keeps a seat away for over 9.5 s."""
    seats, began = c.pick(3), c.rng.uniform(3, 15)
    for i in range(c.rng.randint(2, 5)):
        seat, t = seats[i % 3], began + c.rng.uniform(0, 4)
        length = c.rng.uniform(0.1, began + 9.5 - t)
        kind = c.rng.choice(["kill", "pause", "cut"] if i < 3 else ["cut"])
        if kind == "kill":
            c.kill(t, length, [seat], c.rng.choice(["keep", "old", "empty"]))
        elif kind == "pause":
            c.pause(t, length, [seat])
        else:
            c.cut(t, length, [seat], ways=c.rng.choice(["in", "out", "in out"]))


def wide(c, began, spread, since="start"):
    """Overlapping faults on four to eight seats, all over within 9.5 s. At most three seats restart."""
    for i, seat in enumerate(c.pick(c.rng.randint(4, 8))):
        t = began + c.rng.uniform(0, spread)
        length = c.rng.uniform(0.1, c.rng.choice([1, began + 9.5 - t]))
        if i < 3 and c.rng.random() < 0.7:
            c.kill(t, length, [seat], c.rng.choice(["keep", "empty"]), since)
        elif c.rng.random() < 0.4:
            c.pause(t, length, [seat], since)
        else:
            others = c.rng.sample([s for s in SEATS if s != seat], c.rng.randint(3, 7))
            c.cut(t, length, [seat], others, c.rng.choice(["in", "out", "in out"]), since)


def rolling(c, apart):
    c.is_rolling = True
    for i, s in enumerate(c.pick(8)):
        c.kill(5 + i * apart, 1, [s], c.rng.choice(["keep", "empty"]))


def shifting(c):
    for i in range(6):
        c.cut(5 + 3 * i, 3, c.pick(c.rng.choice([3, 4])), ways=c.rng.choice(["in", "out", "in out"]))


def shrinking(c):
    seats = c.pick(5)
    c.cut(4, 100, seats[:3]).cut(19, 100, seats[3:]).gone(seats)


def stutter(c):
    seat, t = c.pick(), 3
    while (t := t + c.rng.uniform(1, 4)) < 36:
        c.pause(t, c.rng.uniform(0.1, 0.8), seat)


def at_finish(c):
    for s in c.pick(3):
        t, length = c.rng.uniform(0, 0.25), c.rng.uniform(0.2, 9)
        c.rng.choice(
            [
                lambda: c.kill(t, length, [s], c.rng.choice(["keep", "old", "empty"]), "finish"),
                lambda: c.pause(t, length, [s], "finish"),
                lambda: c.cut(t, length, [s], since="finish"),
            ]
        )()


def disk(c, kind, count, t=10):
    c.no_copy, c.also_shows = set(c.pick(count)), {"P39"}
    c.at(t, kind, sorted(c.no_copy))


def thin_rejoin(c, state_bytes, **line):
    c.state_bytes, seat = state_bytes, c.pick()
    c.line(seat, **line).kill(8, 3, seat)


FAULTS = {
    "kill-9.5s": lambda c: c.kill(8, 9.5, c.pick(), c.rng.choice(["keep", "old", "empty"])),
    "pause-9.5s": lambda c: c.pause(8, 9.5, c.pick()),
    "cut-9.5s": lambda c: c.cut(8, 9.5, c.pick(c.rng.randint(1, 3)), ways=c.rng.choice(["in", "out", "in out"])),
    "kill-13s": lambda c: c.kill(8, 13, s := c.pick()).gone(s),
    "deaf-15s": lambda c: c.cut(8, 15, s := c.pick(), ways="in").gone(s, False),
    "mixed": mixed,
    "wide": lambda c: wide(c, 8, 4),
    "wide-lobby": lambda c: wide(c, 0, 0.3, "launch"),
    "wide-countdown": lambda c: wide(c, -1.5, 1.5),
    "wide-finish": lambda c: wide(c, 0, 0.3, "finish"),
    "split-4-4": lambda c: c.cut(8, c.rng.uniform(1, 9.5), c.pick(4)),
    "shifting": shifting,
    "shrinking": shrinking,
    "four-of-seven": lambda c: (s := c.pick(4), c.kill(4, 0, s[:1]).kill(20, 0, s[1:])),
    "rolling-3s": lambda c: rolling(c, 3),
    "rolling-1s": lambda c: rolling(c, 1),
    "kill-4": lambda c: c.kill(8, 1, c.pick(4)),
    "kill-8-empty": lambda c: c.set(start_within=7, owed=None).kill(8, 1, c.pick(8), "empty"),  # no state is left
    "kill-3-pause-1": lambda c: (s := c.pick(4), c.kill(8, 2, s[:3]).pause(8, 9, s[3:])),
    "finish": at_finish,
    "finish-kill-4": lambda c: c.kill(c.rng.uniform(0, 0.4), 1, c.pick(4), since="finish"),
    "finish-lose-6-disks": lambda c: c.set(start_within=7).kill(3, 1, c.pick(6), "empty", "finish"),
    "stutter": stutter,
    "disk-full": lambda c: disk(c, "refuse-result", c.rng.choice([1, 3, 7])),
    "disk-read-only": lambda c: disk(c, "read-only", c.rng.choice([1, 3, 7])),
    "rejoin-mtu-576": lambda c: thin_rejoin(c, 0, mtu=576),
    "rejoin-mtu-1000": lambda c: thin_rejoin(c, 16384, mtu=1000),
    "rejoin-mtu-1000-log": lambda c: (thin_rejoin(c, 0, mtu=1000), c.pause(2, 1, [(min(c.poor) + 1) % 8])),
    "rejoin-down-1m": lambda c: thin_rejoin(c, 0, ways="down", kbit=1000, queue=600),
    "rejoin-bloat": lambda c: thin_rejoin(c, 65536, **bloat(1000, 600)),
}

NAMES = [*NETWORKS, *FAULTS]


def draw(name, rng, _seed):
    """Faults happen on the `home` network, half of the time across the world."""
    c = Case(rng, may_go=set())
    if name in NETWORKS:
        NETWORKS[name](c)
    else:
        FAULTS[name](c.set(seconds=40).core(rng.random() < 0.5).home())
    return c
