"""What the league's checks share: copies of the service, PostgreSQL, a client and a notary.

It signs with the audit's codec and log, and has none of the league's code. Use it through `run`.
"""

import asyncio
import glob
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import aiohttp
from audit.log import Log
from nacl.signing import SigningKey, VerifyKey

HERE = Path(__file__).resolve().parent
PROTOCOL = 7
ZERO = "00" * 32


def now_ms():
    return int(time.time() * 1000)


CLAIMS = []


def free_port(ports=iter(random.sample(range(20000, 32000), 2000))):
    """Nobody takes it while its owner is down: the system hands out higher ones, and other runs see its claim."""
    for port in ports:
        claim = socket.socket(type=socket.SOCK_DGRAM)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            claim.bind(("127.0.0.1", port))
            CLAIMS.append(claim)
            return port


def compact(value):
    return json.dumps(value, separators=(",", ":"))


class Key:
    def __init__(self):
        self.secret = SigningKey.generate()
        self.hex = bytes(self.secret.verify_key).hex()

    def sign(self, message):
        return self.secret.sign(message).signature.hex()


def keys(count):
    return [Key() for _ in range(count)]


class Copy:
    """One process of the service."""

    def __init__(self, rig, data, *flags, env=None):
        self.rig, self.data, self.flags, self.env = rig, Path(data), [str(it) for it in flags], env or {}
        self.port, self.process, self.prefix = free_port(), None, []
        self.url, self.log = f"http://127.0.0.1:{self.port}", rig.work / f"copy-{self.port}.log"
        rig.cleanups.append(self.kill)

    def spawn(self):
        command = [self.rig.binary, "league", "--listen", f"127.0.0.1:{self.port}", "--data", self.data, *self.flags]
        with open(self.log, "ab") as log:
            env = os.environ | {"TOKIO_WORKER_THREADS": "3"} | self.env
            self.process = subprocess.Popen(self.prefix + command, stdout=log, stderr=log, env=env)

    async def start(self):
        self.spawn()
        for _ in range(300):
            if self.process.poll() is not None:
                raise RuntimeError(self.log.read_text().strip().splitlines()[-1])
            status, about = await self.get("/v1/league")
            if status == 200:
                self.key = about["key"]
                return self
            await asyncio.sleep(0.1)
        raise RuntimeError("it does not serve")

    def kill(self, how=signal.SIGKILL):
        if self.process and self.process.poll() is None:
            self.process.send_signal(how)
            self.process.wait()

    async def send(self, method, path, body=b"", headers=None, patience=15, http=None):
        """The status and the answer, or None and why there is none."""
        try:
            timeout = aiohttp.ClientTimeout(total=patience)
            request = (http or self.rig.http).request(
                method, self.url + path, data=body, headers=headers, timeout=timeout
            )
            async with request as answer:
                text = await answer.text()
                return answer.status, json.loads(text) if answer.content_type == "application/json" else text
        except (aiohttp.ClientError, asyncio.TimeoutError, OSError) as error:
            return None, repr(error)

    async def get(self, path, **more):
        while (answer := await self.send("GET", path, **more))[0] == 429:
            await asyncio.sleep(0.2)
        return answer

    def credentials(self, key, method, path, body):
        at, nonce = now_ms(), os.urandom(8).hex()
        signature = key.sign(f"skidline league request\n{self.key}\n{method} {path}\n{at}\n{nonce}\n".encode() + body)
        return {"Authorization": f"Skidline {key.hex}.{at}.{nonce}.{signature}"}

    async def signed(self, key, method, path, body=None, **more):
        body = b"" if body is None else body if isinstance(body, bytes) else compact(body).encode()
        return await self.send(method, path, body, self.credentials(key, method, path, body), **more)

    def opened(self, kind, sealed):
        text = f"skidline league {kind}\n{sealed['text']}".encode()
        VerifyKey(bytes.fromhex(self.key)).verify(text, bytes.fromhex(sealed["signature"]))
        return json.loads(sealed["text"])

    async def queue(self, key, patience=120, http=None, **fields):
        """The call, or None."""
        body, until = entry(**fields), time.time() + patience
        while time.time() < until:
            status, answer = await self.signed(key, "POST", "/v1/queue", body, http=http)
            if status == 200:
                return self.opened("call", answer) | {"signed": answer}
            if status != 202:
                await asyncio.sleep(0.1)

    async def race(self, players, **fields):
        fields = {"build": os.urandom(4).hex()} | fields
        calls = await asyncio.gather(*(self.queue(key, **fields) for key in players))
        return Race(calls[0]["roster"], players, calls[0]["signed"])

    async def hand_in(self, race, paper, by=None, **more):
        """The receipt, or else the status and the refusal."""
        kind = "result" if "statement" in paper else "proof" if "forks" in paper else "abandonment"
        path = f"/v1/races/{race.id}/{kind}"
        status, answer = await self.signed(by or race.keys[0], "POST", path, paper, **more)
        return self.opened("receipt", answer) if status == 200 else {"status": status, "answer": answer}

    async def until(self, race, state, patience=30):
        for _ in range(patience * 5):
            status, page = await self.get(f"/v1/races/{race.id}")
            if status == 200 and page["state"] == state:
                return page
            await asyncio.sleep(0.2)

    async def placings(self, race):
        page = (await self.get(f"/v1/races/{race.id}"))[1]
        return [next((it for it in page["placings"] if it["key"] == key.hex), None) for key in race.keys]

    async def standing(self, key):
        status, page = await self.get(f"/v1/players/{key.hex}")
        return page["standing"] if status == 200 else None


def entry(**fields):
    return {"name": "Ann", "life": os.urandom(8).hex(), "build": "test", "protocol": PROTOCOL, "address": ""} | fields


class Race:
    def __init__(self, roster, players, call=None):
        self.roster, self.id, self.call = roster, roster["race"], call
        self.keys = sorted(players, key=lambda key: roster["keys"].index(key.hex))
        self.seats = list(range(len(self.keys)))

    def seat(self, key):
        return self.keys.index(key)

    def start(self, present=None, signers=None):
        return Notary(self, self.seats if present is None else present, signers)


class Notary:
    """Signs what a race's players would, without running the race."""

    def __init__(self, race, present, signers=None, teams=()):
        self.race, self.log, self.entries = race, Log(race.roster), []
        self.signers = signers or list(present)[: self.log.quorum()]
        lives = [race.roster["first_lives"][seat] if seat in present else None for seat in range(8)]
        self.rule({"start": {"lives": lives, "setup": ZERO, "teams": list(teams)}})

    def sign(self, kind, seat, body):
        return self.race.keys[seat].sign(self.log.binding.signed_bytes(kind, seat, body))

    def rule(self, ruling, round=0):
        body = {"height": len(self.entries), "round": round, "ballot": {"precommit": ruling}}
        self.entries.append({"body": body, "signatures": [[it, self.sign("vote", it, body)] for it in self.signers]})
        # It was signed just now, so it is not checked.
        self.log.binding.good = lambda *_, **__: True
        self.log.append(self.entries[-1])
        return self

    def end(self, outcome, standings=None, tied=0, round=0):
        tally = {"charged": [0] * 8, "standings": standings, "tied": tied, "payload": [], "last": None}
        return self.rule({"end": [outcome, tally]}, round)

    def result(self, proof=None):
        statement = self.log.statement()
        signatures = {str(seat): self.race.keys[seat].sign(statement.encode()) for seat in self.signers}
        return {"statement": statement, "signatures": signatures, "log": self.entries} | (
            {"proof": proof} if proof else {}
        )

    def finish(self, ranking, frame=3600, **more):
        return self.end({"finished": {"frame": frame, "hash": ZERO, "ranking": list(ranking)}}, **more).result()

    def proof(self, seat):
        mark = dict(deadlines="00" * 8, lacked=0, blamed=0, unheard=0, expired=0, ready=[], stance="racing")
        mark |= dict(state="00" * 4, extra_delay=0)

        def claim(value):
            run = dict(
                term=0,
                last=5,
                spans=[dict(value=value, frames=1)],
                marks=[dict(value=mark, frames=1)],
                anchor="00" * 12,
            )
            return {"run": {"seat": seat, "body": run, "signature": self.sign("run", seat, run)}, "same": None}

        return {"inputs": [claim(1), claim(2)]}

    def late_proof(self, seat):
        return {"protocol": PROTOCOL, "log": list(self.entries), "forks": [self.proof(seat)]}

    def certificate(self, frame, ranking):
        body = dict(frame=frame, state=ZERO, inputs="00" * 16, outline=dict(bytes=0, state_bytes=0, top=ZERO))
        body |= dict(standings=(list(ranking) + [None] * 8)[:8], charged=[0] * 8)
        vote = {"checkpoint": body, "height": len(self.entries), "fair": True}
        return {
            "body": body,
            "signatures": [[it, [vote["height"], True, self.sign("checkpoint", it, vote)]] for it in self.signers],
        }

    def record(self, seat, in_touch, certificate=None, proof=None):
        return record(self.race, self.log, self.entries, seat, in_touch, certificate, proof)


def record(race, log, entries, seat, in_touch, certificate=None, proof=None):
    body = certificate and certificate["body"]
    lives = log.rulings[0]["start"]["lives"] if log.rulings else []
    account = dict(race=race.id, seat=seat, left=False, frame=body["frame"] if body else 0)
    account |= dict(in_touch=sorted(set(in_touch) - {seat}), silent_ms=[0] * len(race.seats))
    ranking = body and [it for it in body["standings"] if it is not None]
    text = compact({
        "protocol": PROTOCOL,
        "starters": [it for it, life in enumerate(lives) if life],
        "admitted": [it for it in log.seats if log.terms[it]],
        "rulings": len(log.rulings),
        "removed": [it for _, it in sorted(log.removals, key=lambda removal: removal[0])],
        "standings": body and {"frame": body["frame"], "hash": body["state"], "ranking": ranking},
        "certifiers": sorted(it for it, _ in certificate["signatures"]) if certificate else [],
        "ruled": log.outcome,
        "cheater": proof and proof["inputs"][0]["run"]["seat"],
        "account": account,
    })  # fmt: skip
    paper = {"abandonment": text, "signature": race.keys[seat].sign(text.encode()), "log": list(entries)}
    return paper | {"certificate": certificate} | ({"proof": proof} if proof else {})


def identity(paper):
    return hashlib.sha256((paper.get("statement") or paper["abandonment"]).encode()).hexdigest()


class Postgres:
    """A server of its own, as in .ci/league."""

    def __init__(self, rig, settings="", standby_of=None):
        self.port, self.settings, self.data = free_port(), settings, Path(tempfile.mkdtemp(prefix="league-pg-"))
        self.owner = ["runuser", "-u", "postgres", "--"] if os.getuid() == 0 else []
        if self.owner:
            shutil.chown(self.data, "postgres")
        rig.cleanups += [lambda: shutil.rmtree(self.data), lambda: self.run("pg_ctl", "-m", "immediate", "stop")]
        if standby_of:
            self.run("pg_basebackup", "-d", standby_of.url(), "-D", f"{self.data}/pg", "-R", "-c", "fast", "--no-sync")
        else:
            self.run("initdb", "--no-sync", "-U", "postgres", "-A", "trust")
        self.start()

    def run(self, program, *words):
        path = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
        command = [*self.owner, "env", f"PGDATA={self.data}/pg", f"{path}/{program}", *words]
        return subprocess.run(command, cwd="/", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).returncode

    def start(self):
        options = f"-p {self.port} -k {self.data} -c max_connections=300 {self.settings}"
        for _ in range(50):
            if self.run("pg_ctl", "-l", f"{self.data}/log", "-o", options, "start") == 0:
                return
            time.sleep(0.3)
        raise RuntimeError("PostgreSQL does not start")

    def signal(self, how):
        """To the server and all its children."""
        first = int((self.data / "pg/postmaster.pid").read_text().split()[0])
        os.kill(first, signal.SIGSTOP)
        children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(first)], capture_output=True).stdout.split()
        for pid in [*map(int, children), first]:
            with suppress(ProcessLookupError):
                os.kill(pid, how)

    def url(self, port=None, name="postgres"):
        return f"postgres://postgres@127.0.0.1:{port or self.port}/{name}"

    def select(self, sql, name="postgres"):
        import psycopg2

        connection = psycopg2.connect(self.url(name=name))
        connection.autocommit = True
        try:
            cursor = connection.cursor()
            cursor.execute(sql)
            return cursor.fetchall() if cursor.description else None
        finally:
            connection.close()


class Line:
    """A TCP line from a copy to the database."""

    def __init__(self, to):
        self.to, self.up, self.ends, self.generation, self.is_swallowing = to, asyncio.Event(), [], 0, False
        self.up.set()

    async def open(self):
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        self.port = self.server.sockets[0].getsockname()[1]
        return self

    async def serve(self, reader, writer):
        generation = self.generation

        async def pump(source, sink):
            with suppress(OSError):
                while data := await source.read(1 << 16):
                    await self.up.wait()
                    if generation == self.generation and not self.is_swallowing:
                        sink.write(data)
                        await sink.drain()
                    elif generation != self.generation and source is reader:
                        # A machine that has forgotten a connection answers its next segment with a reset.
                        writer.transport.abort()
            if generation == self.generation or source is reader:
                sink.close()

        with suppress(asyncio.CancelledError):
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.to)
            except OSError:
                return writer.close()
            self.ends.append((writer, far_writer))
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    def reset(self):
        for ends in self.ends:
            for end in ends:
                end.transport.abort()
        self.ends = []

    def forget(self):
        """The far machine loses power, so it closes nothing. New connections work."""
        self.generation, self.is_swallowing = self.generation + 1, False
        for _, far in self.ends:
            far.transport.abort()


class Rig:
    def __init__(self, binary):
        self.binary, self.cleanups = os.path.abspath(binary), []

    async def __aenter__(self):
        self.work = Path(tempfile.mkdtemp(prefix="league-"))
        self.http = self.session()
        return self

    def session(self, address=None):
        connector = aiohttp.TCPConnector(limit=0, local_addr=address and (address, 0), keepalive_timeout=10)
        return aiohttp.ClientSession(connector=connector)

    async def __aexit__(self, *_):
        for cleanup in reversed(self.cleanups):
            cleanup()
        await self.http.close()
        logs = (it.read_text(errors="replace") for it in self.work.glob("*.log"))
        panics = [it[it.index("panicked") :][:1000] for it in logs if "panicked" in it]
        shutil.rmtree(self.work, ignore_errors=True)
        assert not panics, panics

    async def copy(self, *flags, data="league", env=None):
        return await Copy(self, self.work / data, *flags, env=env).start()

    async def program(self, *words, env=None):
        """Runs it to its end in the rig's folder, and gives its exit status and all that it said."""
        env = os.environ | (env or {})
        process = await asyncio.create_subprocess_exec(*map(str, words), cwd=self.work, env=env, stdout=-1, stderr=-2)
        self.cleanups.append(lambda: process.returncode is None and process.kill())
        said = (await process.communicate())[0].decode()
        return process.returncode, said

    async def found(self, database):
        """Begins a league in this database, and gives the path of its key."""
        key = self.work / f"{os.urandom(4).hex()}.key"
        for words in (["keygen", key], ["league", "init", "--key", key, "--database", database]):
            status, said = await self.program(self.binary, *words)
            assert status == 0, said
        return key

    def disk(self):
        """The environment that gives a copy the disk of disk.c."""
        library = self.work / "disk.so"
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", library, HERE / "disk.c", "-ldl", "-lpthread"], check=True
        )
        return {"LD_PRELOAD": str(library), "DISK_FULL": str(self.work / "full"), "DISK_BAD": str(self.work / "bad")}
