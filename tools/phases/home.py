"""A home's part: it launches its players, waits for them, and packs what they logged and saved."""

import hashlib
import json
import lzma
import random
import re
import signal
import socket
import ssl
import subprocess
import threading
import time
import urllib.request
from argparse import Namespace
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from http import HTTPStatus
from http.client import HTTPException
from pathlib import Path
from typing import Any

from part import Part, round_trip_ms, until

LOG = "skidline::phases=info,skidline::screen=debug"
LINE = re.compile(r'(\S+Z) +\w+ skidline::\w+: (\w+)(?: race="(\w+)")?(?: ms=(\d+))?(?: summary=(.*))?')
# Beside its length, for each race: the queue, the start and the result.
BETWEEN_SECONDS = 6
# After its last race is due, for a result that a fault holds up and its receipt.
GRACE_SECONDS = 90
# Of reads of the league at the end, by path. After so many in all it is down, and to try each again would only keep the host.
FAILURES: Counter[str] = Counter()
MOST_FAILURES = 80


@dataclass
class Player:
    name: str
    hides: bool
    launched: float
    process: subprocess.Popen[bytes]
    log: Path
    was_stopped: bool = False
    """As it seemed stranded. It may have been called in that moment."""

    def is_stranded(self) -> bool:
        """It has long been in the queue, and has a receipt for each race."""
        text = self.log.read_text(errors="replace")
        last = [it for it in LINE.findall(text) if it[1] in ("Queued", "Called")][-1:]
        is_late = [it[1] == "Queued" and time.time() - datetime.fromisoformat(it[0]).timestamp() > 10 for it in last]
        return all(is_late) and text.count(": Confirmed") >= text.count(": Saved")


def least_trip_ms(at: str) -> float | None:
    return min(filter(None, (round_trip_ms(at) for _ in range(5))), default=None)


def home(part: Part, given: Namespace) -> None:
    job, proxy = part.job, part.job.proxy_for(part.host)
    until("the proxy listens", lambda: round_trip_ms(proxy.at))
    far = {"league": proxy.at} | {it.region: it.at for it in job.all("relay")}
    with ThreadPoolExecutor() as pool:
        trips = dict(zip(far, pool.map(least_trip_ms, far.values()), strict=True))
    began = max(given.at, time.time())
    players = launch(part, given, began)
    closing = began + given.ramp + (given.races - 1) * (job.seconds + BETWEEN_SECONDS)
    is_cut_short = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: is_cut_short.set())
    while left := [it for it in players if it.process.poll() is None]:
        for it in left:
            if is_cut_short.is_set() or time.time() > closing + job.seconds + GRACE_SECONDS:
                it.process.kill()
            elif time.time() > closing and not it.was_stopped and it.is_stranded():
                it.process.terminate()
                it.was_stopped = True
        time.sleep(0.5)
    with ThreadPoolExecutor(32) as pool:
        packed = list(pool.map(lambda it: pack(part, it), players))
    addresses = {it.name: socket.gethostbyname(it.name) for it in job.all("relay")}
    with lzma.open(part.out / "partial", "wt", preset=6) as file:
        json.dump({"trips": trips, "relays": addresses, "players": packed}, file)
    (part.out / "partial").rename(part.out / "players.json.xz")


def launch(part: Part, given: Namespace, began: float) -> list[Player]:
    draw, players = random.Random(f"{given.seed} {part.host.name}"), []
    share = draw.random()
    for n, after in enumerate(sorted(draw.uniform(0, given.ramp) for _ in range(given.players))):
        time.sleep(max(0, began + after - time.time()))
        hides, share = divmod(share + given.hidden / 100, 1)
        name, league = f"{part.job.prefix(part.host)}{n}", f"https://{part.job.proxy_for(part.host).at}"
        words = f"join --league {league} --headless --races {given.races} --name {name}".split()
        words += [
            f"--league-cert={part.job.folder}/proxy.pem",
            f"--data={part.data}/{n}",
            *["--relay-only"] * int(hides),
        ]
        env = {
            "LD_PRELOAD": f"{part.job.folder}/meter.so",
            "PHASES_ADDRESS": part.address,
            "SKIDLINE_LOG": LOG,
            "NO_COLOR": "1",
        }
        launched, log = time.time(), part.data / f"{n}.log"
        players.append(
            Player(
                name, bool(hides), launched, part.start([part.programs / "skidline-online", *words], log, **env), log
            )
        )
    return players


def pack(part: Part, player: Player) -> dict[str, Any]:
    """Each event is its time in ms, its name, its race, and the meter, a length in ms, or a summary."""
    events: list[list[Any]] = []
    meter, remarks = [0.0] * 4, set()
    for line in player.log.read_text(errors="replace").splitlines():
        if line.startswith("meter "):
            meter = [int(it) / 1000 for it in line.split()[1:]]
        elif found := LINE.match(line):
            stamp, name, race, ms, summary = found.groups()
            detail = json.loads(ms or summary) if ms or summary else meter
            events.append([round(datetime.fromisoformat(stamp).timestamp() * 1000, 1), name, race, detail])
        elif line.startswith(
            ("warning", "skidline:", "error", "note", "thread", "The race is called", "The league has lost")
        ):
            remarks.add(line[:200])
    raced = {race for _, name, race, _ in events if name == "LastFrame"}
    folders = [it.parent for it in player.log.with_suffix("").glob("league-*/*/call.json")]
    return {
        "name": player.name,
        "hides": player.hides,
        "launched": player.launched * 1000,
        "status": 0 if player.was_stopped else player.process.returncode,
        "was_stopped": player.was_stopped,
        "events": events,
        "remarks": sorted(remarks)[:10],
        "races": {it.name: papers(part, it, player.name, it.name in raced) for it in folders},
    }


def identity(result: bytes) -> str:
    return hashlib.sha256(json.loads(result)["statement"].encode()).hexdigest()


def papers(part: Part, folder: Path, name: str, has_raced: bool) -> dict[str, Any]:
    """What one seat has of one race, and what the league now shows of it."""
    call = json.loads(json.loads((folder / "call.json").read_text())["text"])
    found: dict[str, Any] = {"entrants": {it["name"]: it["address"] for it in call["entrants"]}}
    if (result := folder / "result.json").exists():
        verify: list[Path | str] = [part.programs / "skidline", "verify", result, "--roster", folder / "roster.json"]
        found["verifies"] = subprocess.run(verify, capture_output=True, check=False).returncode == 0
        found["result"] = identity(result.read_bytes())
        found["receipts"] = [json.loads(it.read_text()) for it in folder.glob("result*receipt.json")]
        found["counted"] = (counted := shown(part, f"races/{folder.name}/result")) and identity(counted)
    if not (has_raced and result.exists()):
        found["fate"] = fate(part, folder.name, call["roster"]["keys"][list(found["entrants"]).index(name)])
    return found


def fate(part: Part, race: str, key: str) -> str:
    """What the league has made of a seat that missed its race, or the end of it."""
    if not (text := shown(part, f"races/{race}")):
        return "its race is not shown"
    page = json.loads(text)
    placing: dict[str, Any] = next((it for it in page["placings"] if it["key"] == key), {})
    words = [f"its race is {page['state']}", "it is rated" if placing.get("place") else "it is not rated"]
    if placing.get("note") == "no_show":
        player = shown(part, f"players/{key}")
        is_barred = player and json.loads(player)["standing"]["barred_until"] > page["since"]
        words.append(f"a no-show, {'barred' if is_barred else 'not barred' if player else 'with no page'}")
    return ", ".join(words)


def shown(part: Part, path: str) -> bytes | None:
    trust = ssl.create_default_context(cafile=part.job.folder / "proxy.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    for _ in range(10):
        try:
            return bytes(opener.open(f"https://{part.job.proxy_for(part.host).at}/v1/{path}", timeout=10).read())
        except (OSError, HTTPException) as error:
            FAILURES[path] += 1
            if getattr(error, "code", None) == HTTPStatus.NOT_FOUND or FAILURES.total() >= MOST_FAILURES:
                break
        time.sleep(1)
    return None
