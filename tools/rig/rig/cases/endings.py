"""Leavers, sleepers and deadlines on plain lines, as pN-KIND. A `control` is the case before it, less its trigger."""

from ..case import CLUMPS, QUORUM
from .crashes import Crashes


def plain(c, seconds, ms=25):
    return c.set(seconds=seconds, hz=60, state_bytes=0, setup=[f"path {a} {b} delay {ms}" for a, b in c.delay])


def unlinked_leavers(c, cut=True, leavers=(0, 1)):
    """Seats 0 and 1 have no direct link. The spare seats crash, and 2 s later 0 and 1 leave politely."""
    plain(c, 20).at(5, "quit", leavers).crash(3, 0, range(QUORUM[c.n], c.n), "keep")
    if cut:
        c.at(0.3, "proxy", ["path 0 1 cut 1", "path 1 0 cut 1"])


def early_end(c, verb, deadline=45):
    """The race is over well before the roster's deadline. 3 s later one more than the spare seats go."""
    plain(c, 8).set(start_within=deadline).at(3, verb, range(c.spare + 1), "finish")


def slow_clock(c, seconds):
    """No fault, but one duellist's wall clock is slow. The deadline is 5 s after the launch."""
    plain(c, 8).set(start_within=5, owed="P35").wrong_clock([0], -seconds)


def all_but_one_leave(c, deadline):
    plain(c, 20).set(start_within=deadline, owed="P26")
    for s in range(c.n - 1):
        c.at(2 + s, "quit", [s])


def asleep(c, verb):
    """A quorum's machines sleep for 65 s. The others never fail. Unlike SIGSTOP, a suspend stops CLOCK_MONOTONIC."""
    sleepers = list(range(QUORUM[c.n]))
    plain(c, 18).set(shimmed=set(sleepers), innocent=set(c.others(sleepers)), owed=None)
    c.at(3, "stop", sleepers).cut(3, 65, sleepers, c.others(sleepers)).at(68, verb, sleepers)


def paused_quorum(c):
    quorum = list(range(QUORUM[c.n]))
    plain(c, 18).set(innocent=set(c.others(quorum))).pause(3, 13, quorum)


def restart_in_pause(c, length, paused=None):
    """Seat 0 crashes and is back in 4 s. Meanwhile so many are paused that no quorum can admit it."""
    plain(c, 22).set(innocent={0}, owed="P9" if length < 55 else None).crash(2.5, 4, [0], "keep")
    c.pause(5.5, length, list(range(1, 1 + (paused or c.spare))))


def slow_lobby(c, wait):
    """Some seats wait in the lobby for the rest. One of those crashes in the race's first second."""
    plain(c, 16).late = set(range(c.spare + 1, c.n))
    c.at(wait, "launch", sorted(c.late), "launch").crash(1, 0, [c.n - 1], "keep")


def leave_at_line(c, low, high):
    """All but one leave politely, just before the line, at 130 ms. It takes some luck with the timing."""
    plain(c, 6, ms=130).set(owed="P26").at(c.u(low, high), "quit", range(c.n - 1))


def wifi(c):
    """No fault. Seat 0 is 60 ms from the rest, and its packets go in clumps."""
    plain(c, 20, ms=10).most_stall = 5
    c.setup += [f"path {a} {b} delay 60" for a, b in c.delay if 0 in (a, b)]
    c.line([0], **CLUMPS)


KINDS = {
    "calm": (lambda c: plain(c, 12).set(calm=True), (2, 3, 4, 5, 8)),
    "unlinked-leavers": (unlinked_leavers, (6, 8)),
    "control-linked-leavers": (lambda c: unlinked_leavers(c, cut=False), (8,)),
    "control-unlinked-stayers": (lambda c: unlinked_leavers(c, leavers=()), (8,)),
    "held-quit": (lambda c: early_end(c, "quit"), (2, 4, 8)),
    "control-past-quit": (lambda c: early_end(c, "quit", 5), (2, 8)),
    "held-kill": (lambda c: early_end(c, "kill"), (2, 8)),
    "held-slow-clock": (lambda c: slow_clock(c, 90), (2,)),
    "control-right-clock": (lambda c: slow_clock(c, 0), (2,)),
    "held-leavers": (lambda c: all_but_one_leave(c, 50), (5, 8)),
    "control-past-leavers": (lambda c: all_but_one_leave(c, 4), (8,)),
    "asleep": (lambda c: asleep(c, "wake"), (3, 8)),
    "control-stopped": (lambda c: asleep(c, "cont"), (3, 8)),
    "paused-quorum": (paused_quorum, (3, 8)),
    "restart-in-pause": (lambda c: restart_in_pause(c, 36), (3, 4, 8)),
    "control-short-pause": (lambda c: restart_in_pause(c, 24), (4,)),
    "restart-in-long-pause": (lambda c: restart_in_pause(c, 66, c.n - 1), (4,)),
    "slow-lobby": (lambda c: slow_lobby(c, 28.2), (3, 8)),
    "slower-lobby": (lambda c: slow_lobby(c, 58.2), (3, 8)),
    "control-quick-lobby": (lambda c: slow_lobby(c, 20), (8,)),
    "leave-at-line": (lambda c: leave_at_line(c, 5.4, 6.1), (3, 8)),
    "control-leave-early": (lambda c: leave_at_line(c, 3, 4.5), (3,)),
    "wifi": (wifi, (3, 4, 8)),
}
NAMES = [f"p{n}-{kind}" for kind, (_, sizes) in KINDS.items() for n in sizes]


def draw(name, rng, seed):
    size, kind = name.split("-", 1)
    c = Crashes(rng, int(size[1:]), world=seed % 2 == 0)
    KINDS[kind][0](c)
    return c
