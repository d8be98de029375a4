"""A UDP proxy on every link of one race: a bad network of its own, which keeps all that it is given."""

import heapq
import select
import socket
import time
from itertools import count, permutations
from typing import NamedTuple

from nacl.signing import SigningKey

from . import codec
from .record import SECOND
from .signing import digest


def now():
    return time.monotonic_ns() // 1000


class Datagram(NamedTuple):
    t: int
    sender: int
    receiver: int
    data: bytes


def others(fault, seats):
    rest = [seat for seat in seats if seat not in fault["seats"]]
    return fault.get("others", rest[: len(rest) // 2] if fault["kind"] == "lie" else rest)


class Proxy:
    def __init__(self, scenario, rng, seeds):
        self.network, self.rng, self.seeds = scenario["network"], rng, seeds
        self.seats = range(len(seeds))
        self.binding, self.keys = None, {}  # known once the roster has its lives
        # Only a line that the scenario describes has a limit.
        usual = {"uplink_kbit": self.network.get("uplink_kbit", 1000)}
        own = {table["seat"]: usual | table for table in scenario.get("seat", [])}
        self.lines = [{"queue_ms": 50} | self.network | own.get(seat, {}) for seat in self.seats]
        for seat, line in enumerate(self.lines):
            line["own_loss"] = own.get(seat, {}).get("loss", 0)
        self.outages = [(0, 0) for _ in self.seats]  # when each seat's next or present one begins and ends
        self.spikes = list(self.outages)
        # Those who share a router share the first one's queues, outages and spikes.
        home = scenario.get("rig", {}).get("router", [])
        self.routers = [home[0] if seat in home else seat for seat in self.seats]
        self.clumps = [0 for _ in self.seats]  # when each seat's next one leaves
        self.faults = {}  # those that are on
        self.turned, self.longest_turn = None, 0  # a proxy that is kept waiting delays every link
        self.holds = []  # when each wait of over a frame began and ended
        self.addresses = {}  # of the peers, as learned from their datagrams
        self.last = {}  # the last datagram on each link from each address, which a short header follows
        self.liars = {seat for fault in scenario.get("fault", []) if fault["kind"] == "lie" for seat in fault["seats"]}
        self.streams = codec.Streams()  # of the liars
        self.busy_until = {}  # each seat's queue, "in" and "out"
        self.seen, self.queue, self.order = [], [], count()
        self.delivered = []  # all that was handed on uncorrupted
        self.sockets, self.links, self.poll = {}, {}, select.epoll()
        for link in permutations(self.seats, 2):
            self.sockets[link] = end = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            end.bind(("127.0.0.1", 0))
            end.setblocking(False)
            self.links[end.fileno()] = link
            self.poll.register(end, select.EPOLLIN)

    def bind(self, binding):
        self.binding = binding
        self.keys = {link: binding.link_key(self.seeds[link[0]], *link) for link in self.sockets}

    def close(self):
        for end in [self.poll, *self.sockets.values()]:
            end.close()

    def address(self, sender, receiver):
        return "%s:%d" % self.sockets[sender, receiver].getsockname()

    def turn(self):
        """Takes in what has come, sends what is due, and sleeps a little."""
        if self.turned and now() - self.turned > SECOND / 60:
            self.holds.append((self.turned, now()))
        self.longest_turn, self.turned = max(self.longest_turn, now() - (self.turned or now())), now()
        # One datagram a turn would let a proxy that is kept waiting fall behind by seconds.
        for _ in range(16):
            if not (ready := self.poll.poll(0)):
                break
            for descriptor, _ in ready:
                self.take_in(self.links[descriptor])
        while self.queue and self.queue[0][0] <= now():
            t, _, sender, receiver, data, queued = heapq.heappop(self.queue)
            if not queued:
                if (t := self.pass_line(t, receiver, "in", data)) is not None:
                    heapq.heappush(self.queue, (t, next(self.order), sender, receiver, data, True))
            elif receiver in self.addresses:
                if isinstance(data, bytes):
                    self.delivered.append(Datagram(now(), sender, receiver, data))
                self.sockets[receiver, sender].sendto(codec.as_sent(data), self.addresses[receiver])
        time.sleep(0.001)

    def take_in(self, link):
        sent, source = self.sockets[link].recvfrom(65536)
        data = codec.lengthened(sent, self.last.get((link, source))) if len(sent) > 2 else sent
        data = codec.opened(self.keys[link].crypt(data), sent)
        # Ports are reused, so a stray datagram of some other race can come.
        if codec.sender(data) == link[0] and self.authentic(data, link, source):
            self.addresses[link[0]], self.last[link, source] = source, data
            for part in codec.parts(data) if link[0] in self.liars else []:
                self.streams.in_full(part)
            self.seen.append(Datagram(now(), *link, data))
            self.carry(self.seen[-1])

    def authentic(self, data, link, source):
        """Whatever comes from a peer's known address is its own, to be judged later."""
        return self.addresses.get(link[0]) == source or data == self.keys[link].tagged(data[: -codec.TAG_BYTES])

    def is_in(self, spells, kind, seat, t):
        """Whether the seat's line has an outage, or a spike, at that time. Draws the next when one is over."""
        line = self.lines[seat]
        if line.get(f"{kind}_every_s") and t > spells[seat][1]:
            begins = t + self.rng.expovariate(1) * line[f"{kind}_every_s"] * SECOND
            spells[seat] = begins, begins + self.rng.expovariate(1) * line[f"{kind}_ms"] * 1000
        return spells[seat][0] <= t <= spells[seat][1]

    def pass_line(self, t, seat, direction, data):
        """When a datagram is through the seat's outages, spikes, clumps and queue, or None if it is lost there."""
        seat = self.routers[seat]
        line, rng = self.lines[seat], self.rng
        if self.is_in(self.outages, "outage", seat, t) or line["own_loss"] and rng.random() < line["own_loss"]:
            return None
        if self.is_in(self.spikes, "spike", seat, t):
            t = self.spikes[seat][1]
        if line.get("clump_ms"):
            if t > self.clumps[seat]:
                self.clumps[seat] = t + rng.uniform(0.5, 1.5) * line["clump_ms"] * 1000
            t = self.clumps[seat]
        return self.pass_queue(t, seat, direction, data)

    def pass_queue(self, t, seat, direction, data):
        """When a datagram leaves the seat's queue, or None if that is full. A transfer fills it to a frame short."""
        line = self.lines[seat]
        kbit, depth = line.get("uplink_kbit" if direction == "out" else "downlink_kbit"), line["queue_ms"] * 1000
        if not kbit:
            return t
        transfers = [fault for fault in self.faults.values() if fault["kind"] == "transfer"]
        filled = any(seat in fault["seats"] and fault["direction"] in (direction, "both") for fault in transfers)
        begins = max(t + filled * (depth - SECOND / 60), self.busy_until.get((seat, direction), 0))
        if begins > t + depth:
            return None
        self.busy_until[seat, direction] = begins + (len(codec.as_sent(data)) + 28) * 8000 / kbit
        return self.busy_until[seat, direction]

    def carry(self, datagram):
        t, sender, receiver, data = datagram
        network, rng = self.network, self.rng
        if (t := self.pass_line(t, sender, "out", data)) is None:
            return
        delay_ms = network["delay_ms"][network["region"][sender]][network["region"][receiver]]
        for fault in self.faults.values():
            outward = sender in fault["seats"] and receiver in others(fault, self.seats)
            inward = receiver in fault["seats"] and sender in others(fault, self.seats)
            direction = fault.get("direction", "both")
            if fault["kind"] == "cut" and (outward and direction != "in" or inward and direction != "out"):
                return
            if fault["kind"] == "delay" and (outward or inward):
                delay_ms += fault["ms"]
            if fault["kind"] == "lie" and outward:
                data = self.equivocate(datagram)
        if rng.random() < network["loss"]:
            return
        if rng.random() < network["corrupt"]:
            data = bytearray(codec.as_sent(data))
            data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        delays = [delay_ms + rng.uniform(0, network["jitter_ms"])]
        if rng.random() < network["duplicate"]:
            # Some copies come so late that they are replays, even of an earlier life.
            delays.append(delay_ms + rng.choice([0, 30, 400, 5000]) * rng.random())
        for delay in delays:
            heapq.heappush(self.queue, (t + delay * SECOND / 1000, next(self.order), sender, receiver, data, False))

    def equivocate(self, datagram):
        """The datagram with the newest input of each of its sender's runs flipped, and signed with the real key."""
        _, sender, receiver, data = datagram
        parts = [self.streams.in_full(part) for part in codec.parts(data)]
        for kind, claim in map(codec.variant, parts):
            if kind == "inputs" and (run := claim["run"])["seat"] == sender and (start := self.start()):
                self.binding.start = start
                run["body"]["spans"][0]["value"] ^= 1
                message = self.binding.signed_bytes("run", sender, run["body"])
                run["signature"] = SigningKey(self.seeds[sender]).sign(message).signature.hex()
        key = self.keys[sender, receiver]
        data = key.tagged(data[: codec.HEADER_BYTES] + b"".join(map(codec.PART.write, parts)))
        return codec.opened(data, key.crypt(data))

    def start(self):
        """START, from the latest precommit for a start."""
        if any(self.binding.start):
            return self.binding.start
        for datagram in reversed(self.seen):
            for kind, message in map(codec.variant, codec.parts(datagram.data)):
                vote = message.get("vote") if kind == "gossip" else None
                if vote and vote["body"]["height"] == 0 and "precommit" in vote["body"]["ballot"]:
                    return digest(codec.RULING.write(vote["body"]["ballot"]["precommit"]))
        return None
