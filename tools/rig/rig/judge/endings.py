"""Every process ends, in time and with the right status. One that gives up said why, and leaves a record."""

import json
import signal

from ..case import QUORUM
from ..record import S, only, outcome

GIVE_UP_S = 60
STAY_S, NEEDED_STAY_S = 20, 80
INTERVAL = 120  # frames between two checkpoints
LONG_STOP_S = 10


def check(r):
    r.hold("P31 hung", not r.of("hung"), r.of("hung"))
    for note in r.of("out") + r.of("err"):
        r.hold("P71 panic", "panicked" not in note["line"], note)
    for note in r.of("strays"):
        r.hold("P146 a seat that hides sent past its relays", not note["packets"], note)
    for note in r.of("exit"):
        check_exit(r, note)
    for s, life in r.lives:
        if outcome(life) == "no_quorum":
            check_giving_up(r, s, life)
            if life is r.traces[s][-1]:
                check_record(r, s, life)
    for s in r.case.no_copy if r.said else ():
        printed = [note for note in r.of("out", s) if "no result" not in note["line"]]
        r.hold("P39 result not printed", printed and r.ends[s] == "finished", (s, r.ends[s]))


def check_exit(r, exit):
    s, code = exit["seat"], exit["code"]
    began = r.of("start", s)[exit["life"]]["t"]
    quits, kills = ([it for it in r.of(what, s) if began <= it["t"] <= exit["t"]] for what in ("quit", "kill"))
    allowed = {0, *(-kill["signal"] for kill in kills)}
    allowed |= {-signal.SIGINT} if quits else set()  # before it has its handler
    allowed |= {130} if len(quits) > 1 else set()
    r.hold("P71 exit status", code in allowed, (exit, [note["line"] for note in r.of("err", s)][-2:]))
    if quits:
        stayed = exit["t"] - quits[0]["t"] - r.paused(s, quits[0]["t"], exit["t"])
        limit = NEEDED_STAY_S if is_needed(r, s, quits[0]["t"]) else STAY_S
        r.hold_in_time("P28 slow to leave", stayed < (limit + 0.5) * S, quits[0]["t"], exit["t"], (s, stayed / S))
    if len(quits) > 1 and quits[1]["t"] - quits[0]["t"] > S / 5:
        r.hold("P28 second SIGINT", exit["t"] - quits[1]["t"] < S, (s, (exit["t"] - quits[1]["t"]) / S))


def is_needed(r, s, left):
    """Whether a member was away in the first 20 s that the leaver ran on, and those who stayed were no quorum."""
    until = left + STAY_S * S + r.paused(s, left, r.ended)
    members = set(r.seats) - {e["seat"] for e in r.lines("ruling", s) if e["kind"] == "remove" and e["t"] < left}
    away = {other for other in members if any(a < until and left < b for a, b in r.away[other])}
    leavers = {note["seat"] for note in r.of("quit") if note["t"] < until}
    return bool(away) and len(members - away - leavers) < QUORUM[len(members)]


def check_giving_up(r, s, life):
    def awake(since, until):
        return until - since - r.paused(s, since, until)

    progress = max(e["t"] for e in life if e["ev"] in ("start", "checkpoint") or e.get("kind") == "remove")
    blocked_since = None
    for e in life:
        if e["ev"] in ("blocked", "unblocked"):
            blocked_since = (blocked_since or e["t"]) if e["ev"] == "blocked" else None
    is_told = blocked_since and awake(progress, blocked_since) < 15.5 * S
    detail = (s, r.seconds(progress), blocked_since and r.seconds(blocked_since))
    r.hold_in_time("P30 not told", is_told, progress, blocked_since or progress, detail)
    last = max(e["t"] for e in life if e["ev"] in ("start", "settle", "checkpoint", "ruling"))
    end = only("end", life)[0]["t"]
    if not only("settle", life) and not only("load", life):  # a lobby waits anew for each seat that shows up
        last = max(last, *(note["t"] for note in r.of("start") if note["t"] < end))
    waited = awake(last, end)
    r.hold_in_time("P31 slow to give up", waited < (GIVE_UP_S + 6.5) * S, last, end, (s, waited / S))


def check_record(r, s, life):
    path = r.folder / f"data-{s}/abandonment.json"
    status, text = r.skidline("verify", path, "--abandonment")
    r.hold("P32 no record", status == 0, (s, text))
    if status != 0:
        return
    record = json.loads(json.loads(path.read_text())["abandonment"])
    standings = record["standings"] or dict(frame=-1)
    r.hold("P49 cheater with no liar", record["cheater"] is None, record)
    if len(r.starts) <= 1:
        newest = max((e["frame"] for e in only("checkpoint", life)), default=-1)
        r.hold("P32 stale record", standings["frame"] >= newest, (s, standings, newest))
        floor = last_checkpoint_before_the_standstill(r, life) - INTERVAL
        r.hold("P32 record from before the standstill", standings["frame"] >= floor, (s, standings, floor))
        certified = [e["hash"] for e in r.lines("checkpoint") if e["frame"] == standings["frame"]]
        r.hold("P49 standings", all(it == standings["hash"] for it in certified), record)


def last_checkpoint_before_the_standstill(r, life):
    """Its frame, or -1. If no seat was stopped for long, any standstill was the lobby's."""
    pauses = (it for s in r.seats for it in zip(r.of("stop", s), r.of("cont", s)))
    began = min((stop["t"] for stop, cont in pauses if cont["t"] - stop["t"] > LONG_STOP_S * S), default=r.began)
    return max((e["frame"] for e in only("checkpoint", life) if e["t"] < began), default=-1)
