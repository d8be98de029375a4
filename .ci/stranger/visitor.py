"""A client of the introducer that says whatever a test wants. The formats are those of crates/webrtc, crates/lobby and crates/party."""

import asyncio
import base64
import hmac
import os
import re
import struct
import zlib

import nacl.signing
import websockets
from blake3 import blake3

OFFER, ANSWER, MAIL = range(3)
REFUSED, GATHERING, FILLING, START, CLOSED, CALLING = range(6)


def sized(data):
    """Behind its length."""
    data = data.encode() if isinstance(data, str) else data
    length, head = len(data), b""
    while length >= 128:
        length, head = length >> 7, head + bytes([length & 127 | 128])
    return head + bytes([length]) + data


def unsize(data):
    """What `data` begins with, and the rest."""
    head = next(at for at, byte in enumerate(data) if byte < 128) + 1
    end = head + sum((byte & 127) << 7 * at for at, byte in enumerate(data[:head]))
    return data[head:end], data[end:]


def room_of(secret):
    return "race-" + blake3(secret).hexdigest()[:24]


class Visitor:
    """One key in one room."""

    def __init__(self, server, room):
        self.server, self.room = server, room
        # Of two offers, the lower key's wins.
        keys = (nacl.signing.SigningKey.generate() for _ in range(2000))
        self.signer = min(keys, key=lambda it: bytes(it.verify_key))
        self.key = bytes(self.signer.verify_key)

    async def enter(self):
        url = self.server.replace("http", "ws", 1) + "/meet/" + self.room
        self.socket = await websockets.connect(url, proxy=None, ping_interval=None, max_queue=None, open_timeout=30)
        nonce = (await self.socket.recv())[1:17]
        await self.socket.send(b"\0" + self.key + self.sign(b"skidline/hello/1", nonce))
        return self

    def sign(self, domain, message):
        return self.signer.sign(domain + sized(self.room) + message).signature

    async def write(self, to, body):
        await self.socket.send(b"\1" + self.key + to + body + self.sign(b"skidline/letter/1", to + body))

    async def post(self, to, data):
        await self.write(to, bytes([MAIL]) + sized(data))

    async def describe(self, to, kind, attempt, sdp):
        await self.write(to, bytes([kind]) + attempt + sized(sdp))

    async def read(self, kind=MAIL, seconds=60):
        """The next letter of that kind: its writer, and its bytes or its attempt and SDP."""
        async with asyncio.timeout(seconds):
            while (message := await self.socket.recv())[0] != 1 or message[65] != kind:
                pass
        writer, body = message[1:33], message[66:]
        return writer, unsize(body)[0] if kind == MAIL else (body[:8], unsize(body[8:])[0].decode())

    async def ask(self, to, data, is_answer):
        """Posts `data` until it is answered, since letters can be lost."""
        for _ in range(120):
            await self.post(to, data)
            try:
                while not is_answer(answer := (await self.read(seconds=0.5))[1]):
                    pass
                return answer
            except TimeoutError:
                pass
        raise TimeoutError(f"{data} is not answered")


class Guest(Visitor):
    def __init__(self, link):
        server, code = link.split("/#race=")
        body = base64.b32hexdecode(code.upper() + "=" * (-len(code) % 8))
        self.secret, self.host, self.life = body[:16], body[16:48], os.urandom(8)
        self.share, self.vouch = os.urandom(32), b"\0"
        super().__init__(server, room_of(self.secret))

    async def enter(self):
        await super().enter()
        # A host answers nonsense with its version.
        self.version = (await self.ask(self.host, b"?", lambda it: it[0] == REFUSED))[2:]
        return self

    def hello(self, name):
        word = blake3(self.secret + self.key, derive_key_context="skidline lobby pass").digest()
        pledge = self.life + blake3(self.share, derive_key_context="skidline party commitment").digest()
        return self.version + word + sized(name) + b"\0" + self.key + b"\0" + self.life + b"\0" + pledge + self.vouch

    async def is_told(self, notice):
        """It vouches for whatever it is called to on the way."""
        heard = None

        def is_news(told):
            return told[0] == notice or told[0] == CALLING and told != heard

        while (heard := await self.ask(self.host, self.hello("stranger"), is_news))[0] != notice:
            protocol = bytes([int(self.version.split()[-1])])
            call = blake3(protocol + heard[1:], derive_key_context="skidline party call").digest()
            self.vouch = b"\1" + self.share + self.signer.sign(b"skidline/vouch/1" + call).signature
        return heard


class Host(Visitor):
    def __init__(self, server):
        secret = os.urandom(16)
        super().__init__(server, room_of(secret))
        body = secret + self.key
        code = base64.b32hexencode(body + blake3(body).digest()[:2]).decode()
        self.link = f"{server}/#race={code.rstrip('=').lower()}"

    async def next_hello(self):
        """Its key, its version, its name, and the rest of it as a card has it."""
        key, letter = await self.read()
        version, rest = unsize(letter)
        name, rest = unsize(rest[32:])
        return key, version.decode(), name.decode(), rest[:42]


class Spectator(Visitor):
    def __init__(self, follow):
        server, racer, room = re.match(r"(.*)/#follow=(\w+),.*room=([\w-]+)", follow).groups()
        self.racer = bytes.fromhex(racer)
        super().__init__(server, room)

    async def take_a_place(self):
        """Gives the racer's offer: its attempt and SDP."""
        link = await self.ask(self.racer, b"", lambda it: b"#watch=" in it)
        race, visit = bytes.fromhex(link.split(b"#watch=")[1][:16].decode()), os.urandom(8)

        def wish(its_pass):
            return b"\0" + visit + its_pass + race + b"\0\1\0\0"

        its_pass = (await self.ask(self.racer, wish(bytes(8)), lambda it: it[:10] == b"\1" + visit + b"\0"))[10:18]
        for _ in range(120):
            await self.post(self.racer, wish(its_pass))
            try:
                return (await self.read(OFFER, seconds=0.5))[1]
            except TimeoutError:
                pass
        raise TimeoutError("the racer makes no offer")


def offer(ufrag):
    lines = [
        "v=0", "o=- 1 2 IN IP4 0.0.0.0", "s=-", "t=0 0", "a=group:BUNDLE 0",
        "m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0", "a=mid:0", "a=sctp-port:5000",
        f"a=ice-ufrag:{ufrag}", "a=ice-pwd:" + "p" * 24, "a=fingerprint:sha-256 " + ":".join(["AB"] * 32), "a=setup:actpass",
    ]
    return "".join(f"{line}\r\n" for line in lines)


def stun_check(username, password):
    def attribute(kind, value):
        return struct.pack("!HH", kind, len(value)) + value + bytes(-len(value) % 4)

    def head(length):
        return struct.pack("!HHI", 1, length, 0x2112A442) + transaction

    transaction = os.urandom(12)
    body = attribute(6, username.encode()) + attribute(0x24, struct.pack("!I", 1 << 30)) + attribute(0x802A, bytes(8))
    body += attribute(8, hmac.digest(password.encode(), head(len(body) + 24) + body, "sha1"))
    message = head(len(body) + 8) + body
    return message + attribute(0x8028, struct.pack("!I", zlib.crc32(message) ^ 0x5354554E))
