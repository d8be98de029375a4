"""lost_answers.py SKIDLINE [SECONDS]: kills a league on SQLite under load, and holds it to what its clients were told.

`league load` sends the requests, through a proxy that keeps each with its answer, and loses one answer in twenty.
Its own verdict is not used.
"""

import asyncio
import hashlib
import json
import random
import sqlite3
import subprocess
import sys
import tempfile
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress

from nacl.signing import VerifyKey
from rig import free_port


async def message(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    lengths = [int(line[15:]) for line in head.lower().split(b"\r\n") if line.startswith(b"content-length:")]
    return head, await reader.readexactly(sum(lengths))


async def run(binary, data, seconds, port):
    """(request line, body, status, answer) of each request, with no status if no answer came, and the live service."""
    record, rng = [], random.Random(1)

    async def relay(reader, writer):
        with suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            answers, requests = await asyncio.open_connection("127.0.0.1", port)
            while True:
                head, body = await message(reader)
                record.append(entry := [head.split(b" HTTP")[0].decode(), body, None, None])
                requests.write(head + body)
                head, body = await message(answers)
                entry[2:] = int(head[9:12]), body
                if entry[0].startswith("POST") and rng.random() < 0.05:
                    break
                writer.write(head + body)
        writer.close()

    def serve():
        command = [binary, "league", "--listen", f"127.0.0.1:{port}", "--data", data, "--rate", "100000"]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)

    proxy, service, kills = await asyncio.start_server(relay, "127.0.0.1", 0, backlog=4096), serve(), 0
    await asyncio.sleep(2)
    url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
    load = subprocess.Popen(
        [binary, "league", "load", "--rate=30", "--race=1", f"--seconds={seconds}", "--busy=4", url]
    )
    until = asyncio.get_running_loop().time() + seconds
    while True:
        await asyncio.sleep(rng.uniform(1, 4))
        is_over = load.poll() is not None
        # The last kill comes after the last answer, so that what is read afterwards is from the disk.
        if is_over or asyncio.get_running_loop().time() < until:
            service.kill()
            service.wait()
            await asyncio.sleep(rng.uniform(0, 0.7))
            service, kills = serve(), kills + 1
        if is_over:
            await asyncio.sleep(2)
            print(f"{kills} kills, {len(record)} requests, of which {sum(not it[2] for it in record)} were cut off")
            return record, service


def violations(record, get, database):
    key = VerifyKey(bytes.fromhex(get("/v1/league")["key"]))

    def opened(kind, answer):
        sealed = json.loads(answer)
        key.verify(f"skidline league {kind}\n{sealed['text']}".encode(), bytes.fromhex(sealed["signature"]))
        # A copy with further signatures is filed in a later commit.
        return {name: it for name, it in json.loads(sealed["text"]).items() if name != "folio"}

    rosters, calls, receipts, sent = {}, defaultdict(set), defaultdict(set), {}
    for request, body, status, answer in record:
        if request in ("POST /v1/queue", "POST /v1/errands") and (rider := json.loads(body)["errands"]["result"]):
            sent[rider["race"]] = json.loads(rider["file"])["statement"]
            if status in (200, 202) and (receipt := json.loads(answer)["errands"]["receipt"]):
                receipts[rider["race"]].add(json.dumps(opened("receipt", json.dumps(receipt))))
        if request == "POST /v1/queue" and status == 200:
            roster = opened("call", answer)["roster"]
            calls[json.loads(body)["life"]].add(roster["race"])
            if rosters.setdefault(roster["race"], roster) != roster:
                yield f"{roster['race']} has two rosters"
        elif request.startswith("POST") and request.endswith("/result"):
            race = request.split("/")[3]
            sent[race] = json.loads(body)["statement"]
            if status == 200:
                receipts[race].add(json.dumps(opened("receipt", answer)))
    yield from (f"the life {life} was called to {races}" for life, races in calls.items() if len(races) > 1)
    stored = dict(database.execute("SELECT id, result FROM races"))
    yield from (f"the roster of {race} is lost" for race in rosters.keys() - stored.keys())
    for race, told in receipts.items():
        identity = hashlib.sha256(sent[race].encode()).hexdigest()
        if len(told) > 1 or json.loads(min(told))["result"] != identity or stored.get(race) != identity:
            yield f"{race} has the receipts {told}, and is stored as {stored.get(race)}"
    # A result that was sent and never confirmed may count, once.
    races, wins = Counter(), Counter()
    for race in (race for race in sent if race in receipts or stored.get(race)):
        races.update(rosters[race]["keys"])
        wins.update(key for key, place in zip(rosters[race]["keys"], json.loads(sent[race])["places"]) if place == 1)
    players = database.execute("SELECT key, races, wins FROM players WHERE races > 0")
    counted = {key.hex(): row for key, *row in players}
    for player in races.keys() | counted.keys():
        if counted.get(player) != [races[player], wins[player]]:
            yield f"{player} has {counted.get(player)} races and wins, not {races[player]} and {wins[player]}"
    again = sum(b"statement" in body for _, body, *_ in record)
    print(f"{len(rosters)} rosters; {len(receipts)} of {len(sent)} results confirmed, in {again} copies")
    print(f"{len(races)} players, the busiest in {max(races.values())} races")


def main(binary, seconds=60):
    port = free_port()

    def get(path):
        return json.load(urllib.request.urlopen(f"http://127.0.0.1:{port}{path}"))

    with tempfile.TemporaryDirectory() as data:
        record, service = asyncio.run(run(binary, data, int(seconds), port))
        try:
            database = sqlite3.connect(f"{data}/league.sqlite")
            found = list(violations(record, get, database))
            for spoil in (
                "UPDATE players SET races = races + 1 WHERE key = (SELECT min(key) FROM players)",
                "DELETE FROM races WHERE id = (SELECT min(id) FROM races WHERE result IS NOT NULL)",
            ):
                database.execute(spoil)
                found += [] if any(violations(record, get, database)) else [f"unnoticed: {spoil}"]
                database.rollback()
        finally:
            service.kill()
    print(*found[:20] or ["nothing confirmed was lost or counted twice"], sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
