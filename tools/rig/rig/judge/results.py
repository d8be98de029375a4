"""There is one result, a majority signed it, and it is this race's."""

import json
import re
import struct

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from ..case import QUORUM
from ..record import S, only


def check_all_disks(r):
    r.hold("P10 started twice", len(r.starts) <= 1, f"{len(r.starts)} starts")
    r.hold("P33 started twice", len(r.starts) <= 1)
    if r.case.start_within and not r.case.shimmed:
        r.hold("P34 started twice", len(r.starts) <= 1)
    if r.case.owed and r.stayers:
        why = sorted({e["why"] for e in r.lines("blocked")})[:2]
        members = set(r.seats) - {it.seat for it in r.removals}
        if r.case.is_rolling and len(seats := members.intersection(admitted(r))) >= QUORUM[len(members)]:
            r.hold("P9 no result though a quorum was admitted", r.results, (seats, r.ends, why))
        else:
            r.hold(f"{r.case.owed} no result", r.results, (r.ends, why))
    for path, result in r.results.items():
        check_signatures(r, path, result)
    if not r.results:
        return
    rankings = [(path.parent.name, json.loads(it["statement"]).get("ranking")) for path, it in r.results.items()]
    r.hold("P18 two results", len(r.statements) == 1, rankings)
    r.hold("P45 two identities", len(r.statements) == 1)
    for note in r.of("counted"):
        r.hold("P50 the league lacks the result", note["statement"] in r.statements, note)
    first, result = next(iter(r.results.items()))
    status, text = r.skidline("verify", first)
    r.hold("P44 verify refuses", status == 0, text)
    said = json.loads(result["statement"])
    forged = result["statement"].replace(f'"frame":{said.get("frame")}', f'"frame":{said.get("frame", 0) + 1}', 1)
    (r.folder / "forged.json").write_text(json.dumps(result | {"statement": forged}))
    status, text = r.skidline("verify", "forged.json")
    r.hold("P44 verify takes a changed result", status == 1, text)
    for other in [path for path, it in r.results.items() if it["statement"] != result["statement"]][:1]:
        status, text = r.skidline("verify", first, other)
        r.hold("P47 conflict", status == 1 and "conflict" in text and not re.search(r"seat \d+, key", text), text)


def admitted(r):
    """The seats that gave up with a vote. Where seats only crash, `dropped_out` marks a life that was never let in."""
    paths = (r.folder / f"data-{s}/abandonment.json" for s in r.seats)
    records = {r.seat_of(it): json.loads(json.loads(it.read_text())["abandonment"]) for it in paths if it.exists()}
    return [s for s, it in records.items() if not it["account"].get("dropped_out") and s not in it["removed"]]


def check_signatures(r, path, result):
    said, signers = json.loads(result["statement"]), set()
    for seat, signature in result["signatures"].items():
        key = VerifyKey(bytes.fromhex(r.roster["keys"][int(seat)]))
        try:
            key.verify(result["statement"].encode(), bytes.fromhex(signature))
            signers.add(int(seat))
        except BadSignatureError:
            r.hold("P8 bad signature", False, (path, seat))
    remaining = set(r.seats) - set(said["removed"])
    r.hold("P8 no majority", said["race"] == r.roster["race"] and 2 * len(remaining & signers) > len(remaining), path)
    r.hold("P19 void with no liar", said["outcome"] == "finished", said)


def crossings(said):
    """The frame in which each kart crossed the line, or a negative number."""
    return struct.unpack(f"<{len(said['payload']) // 8}i", bytes.fromhex(said["payload"]))


def last_places(r):
    """The seats that were removed, or that quit, before they crossed the line, with the frame of the removal."""
    crossed = crossings(r.said)
    is_in_time = {it.seat: 0 <= crossed[it.seat] < it.frame and not coasted_over(r, it.seat) for it in r.removals}
    return {it.seat: it.frame for it in r.removals if not is_in_time[it.seat]}


def coasted_over(r, seat):
    """Whether it crossed after all that it had signed when it quit, and has no place by the log.

    A leaver is removed some 30 frames after its leave. The trace doesn't say in which frame its process took the signal.
    """
    quits, crossed = r.of("quit", seat), crossings(r.said)[seat]
    if not quits or any(e["frame"] >= crossed for e in r.lines("input", seat) if e["t"] < quits[0]["t"]):
        return False
    # One that is out signs nothing, and may have crossed long before it quit.
    if quits[0]["t"] > r.first_settled.get(crossed, r.ended) + S:
        return False
    rulings = (entry["body"]["ballot"]["precommit"] for entry in next(iter(r.results.values()))["log"])
    return not any(seat == kept["seat"] for it in rulings if "record" in it for kept in it["record"]["finishers"])


def check_against_the_race(r):
    said = r.said
    is_settled = said["frame"] in r.history and r.history[said["frame"]].hash == said["hash"]
    r.hold("P8 result is not the race's", is_settled and set(said["removed"]) == {it.seat for it in r.removals}, said)
    stay = [s for s in r.stayers if s not in said["removed"]]
    check_ranking(r, stay)
    check_replays(r, stay)


def check_ranking(r, stay):
    ranking, crossed, gone = r.said["ranking"], crossings(r.said), last_places(r)
    rank, tail = ranking.index, ranking[r.n - len(gone) :]
    is_in_order = set(tail) == set(gone) and all(gone[a] >= gone[b] for a, b in zip(tail, tail[1:]))
    r.hold("P46 removed seats", is_in_order, (ranking, r.removals, crossed))
    overtaken = [(a, b) for a in stay for b in stay if rank(a) < rank(b) and 0 <= crossed[b] < crossed[a]]
    r.hold("P46 order", not overtaken, (ranking, crossed))
    for s in (s for s in r.seats if r.of("quit", s)):
        quit_at = r.of("quit", s)[0]["t"]
        crossed_at = r.first_settled.get(crossed[s], r.first_settled.get(r.said["frame"], r.ended))
        is_polite = all(note["t"] <= quit_at for what in ("start", "kill", "quit") for note in r.of(what, s))
        if is_polite and quit_at + S < crossed_at:
            detail = f"seat {s} quit at {r.seconds(quit_at)}, crossed at {r.seconds(crossed_at)}, ranking {ranking}"
            r.hold("P27 leaver beats a stayer", all(rank(s) > rank(other) for other in stay), detail)


def check_replays(r, stay):
    case = r.case
    never_away = [s for s in r.seats if len(r.traces[s]) == 1 and not only("load", r.traces[s][0])]
    whole = [s for s in never_away if s in stay and s not in case.poor and r.ends[s] == "finished"]
    if not whole and case.kill_on_print:
        whole = [s for s in never_away if s in case.poor and (r.folder / f"data-{s}/result.json").exists()]
    for s in whole[:2]:
        status, text = r.skidline("replay", f"data-{s}")
        r.hold("P48 own replay", status == 0, (s, text))
    status, text = r.skidline("replay", *r.replays, "--result", next(iter(r.results)))
    r.hold("P48 all replays", status == 0, text)
