"""How smooth the race was, and how loaded the machine. The proxy's count also checks what a seat says that it sent."""

from bisect import bisect

from ..record import FRAME, only

MOST_PROXY_LATE_MS = 2000


def take(r):
    log = (r.folder / "proxy.log").read_text() if r.case.way == "udp" else "0 0"
    rows = [list(map(float, line.split())) for line in log.splitlines()]
    proxy_late = max(row[1] for row in rows)
    assert proxy_late < MOST_PROXY_LATE_MS, f"the proxy stood still for {proxy_late:.0f} ms: {r.broken}"
    if r.case.may_go is not None:  # the cases that are about the network
        check_upload(r, rows)
    if r.case.most_stall is not None:
        is_smooth = stall(r, 0) <= r.case.most_stall
        r.hold_in_time("trace stalls", is_smooth, r.began, r.ended, f"seat 0 stalls {stall(r, 0)}%")
    bystanders = r.case.others(r.case.poor)
    return dict(
        stall=max((stall(r, s) for s in bystanders), default=0),
        freeze_ms=max((gap for s in bystanders for gap in gaps(r, s)), default=0) // 1000,
        held_ms=max((us for _, us in r.hold_ups()), default=0) // 1000,
        proxy_late_ms=round(proxy_late),
    )


def gaps(r, s):
    return [b["t"] - a["t"] for life in r.traces[s] for shows in [only("show", life)] for a, b in zip(shows, shows[1:])]


def stall(r, s):
    missed = sum(max(0, round(gap / FRAME) - 1) for gap in gaps(r, s))
    return round(100 * missed * FRAME / max(1, sum(gaps(r, s))), 2)


def check_upload(r, rows):
    times = [row[0] * 1e3 for row in rows]
    for s in r.seats:
        if len(r.of("start", s)) == 1 and not r.of("kill", s) and (end := r.lines("end", s)):
            at, said = bisect(times, end[0]["t"]), end[0]["sent_bytes"]
            low, high = (rows[min(max(i, 0), len(rows) - 1)][3 + 7 * s] for i in (at - 2, at + 1))
            r.hold("trace misreports upload", low <= said <= high, (s, said, low, high))
