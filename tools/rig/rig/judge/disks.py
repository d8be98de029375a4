"""What a peer announces is on its disk, and synced, unless it has warned that it is not."""

import json
import re
from collections import namedtuple
from contextlib import suppress
from pathlib import Path

from ..record import S

Sync = namedtuple("Sync", "t size name")


def check(r):
    for path in r.torn_results:
        r.hold("P11 torn result", any(note["disk"] == "torn" for note in r.of("start", r.seat_of(path))), path)
    for note in r.of("out") + r.of("err"):
        if "disk" in note:
            check_announcement(r, note)
    for s in r.seats:
        check_recall(r, s)
        check_key(r, s)
    for note in r.of("earlier"):
        kept = statements_under(r.folder / f"data-{note['seat']}")
        r.hold("P11 earlier race's result is gone", note["disk"]["statement"] in kept, note)


def statements_under(folder):
    for path in folder.rglob("*result*.json"):
        with suppress(ValueError):
            yield json.loads(path.read_text())["statement"]


def syncs_until(r, seat, t):
    """From c/synclog.c."""
    log = r.folder / f"sync-{seat}.log"
    rows = (line.split(" ", 2) for line in log.read_text().splitlines()) if log.exists() else ()
    return [Sync(int(at), int(size), Path(path).name) for at, size, path in rows if int(at) <= t]


def check_announcement(r, note):
    s, disk, syncs = note["seat"], note["disk"], syncs_until(r, note["seat"], note["t"])
    where = (s, note["life"], r.seconds(note["t"]), note["line"])

    def drafts(name):
        return [it for it in syncs if re.fullmatch(rf"{name}(\.\w+)?\.partial", it.name)]

    def outlasts_power_cut(name):
        """Its bytes were synced, and then its name."""
        return any(it.name == f"data-{s}" and it.t >= draft.t for draft in drafts(name) for it in syncs)

    if note["what"] == "err":
        r.hold("P11 record announced, not on disk", disk["record"], where)
        r.hold("P40 record announced, not synced", outlasts_power_cut("abandonment.json"), where)
    elif "no result" not in note["line"]:
        soon = (it["line"] for it in r.of("err", s) if it["life"] == note["life"] and it["t"] <= note["t"] + S / 4)
        warned = " ".join(line for line in soon if "not saved" in line)
        if "result.json" not in warned:
            r.hold("P11 printed, not on disk", disk["statement"] in r.statements, where)
            r.hold("P40 result printed, not synced", outlasts_power_cut("result.json"), where)
        saved_it_itself = any(it.t > r.of("start", s)[note["life"]]["t"] for it in drafts("result.json"))
        if "inputs.replay" not in warned and saved_it_itself and disk["replay"]:
            is_synced = any(it.name == "inputs.replay" and it.size >= disk["replay"] for it in syncs)
            r.hold("P40 replay not synced", is_synced, where)


def check_recall(r, s):
    starts, printed = r.of("start", s), r.of("out", s)
    for start in starts[1:]:
        saved = [it for it in printed if it["life"] < start["life"] and it["disk"]["statement"]]
        if not saved or any(kill["t"] > start["t"] for kill in r.of("kill", s)):
            continue
        if all(it["disk"] == "keep" for it in starts[saved[-1]["life"] + 1 : start["life"] + 1]):
            again = any(it["life"] == start["life"] and it["line"] == saved[0]["line"] for it in printed)
            r.hold("P41 saved result not reported", again, s)


def check_key(r, s):
    key = r.folder / f"{s}.key"
    r.hold("P43 key's mode", key.stat().st_mode & 0o777 == 0o600, s)
    secrets = set(re.findall("[0-9a-f]{64}", key.read_text())) - set(r.roster["keys"])
    r.hold("P43 key printed", not any(it in note.get("line", "") for it in secrets for note in r.notes), s)
