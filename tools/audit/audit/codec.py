"""The encoding of wire.md. Values have the JSON form that they have in results and replays."""

from contextlib import suppress
from typing import Callable, NamedTuple

from blake3 import blake3

from . import packed

VERSION = 7
# The versions whose saved races it reads. It reads the datagrams of the newest only.
VERSIONS = (6, VERSION)


class Type(NamedTuple):
    write: Callable  # value -> bytes
    read: Callable  # (bytes, offset) -> (value, offset). Raises ValueError or IndexError.


def varint(bits):
    def write(n):
        out = bytearray()
        while n > 127:
            out.append(n & 127 | 128)
            n >>= 7
        return bytes(out) + bytes([n])

    def read(data, at):
        n = 0
        for shift in range(0, bits, 7):
            n |= (data[at] & 127) << shift
            at += 1
            if data[at - 1] < 128 and n >> bits == 0:
                return n, at
        raise ValueError("a varint is too long")

    return Type(write, read)


def mapped(inner, to_inner, from_inner):
    def read(data, at):
        value, at = inner.read(data, at)
        return from_inner(value), at

    return Type(lambda value: inner.write(to_inner(value)), read)


def raw(n):
    def read(data, at):
        if at + n > len(data):
            raise ValueError("cut short")
        return data[at : at + n].hex(), at + n

    return Type(bytes.fromhex, read)


def row(*types):
    def read(data, at):
        values = []
        for item in types:
            value, at = item.read(data, at)
            values.append(value)
        return values, at

    return Type(lambda values: b"".join(t.write(v) for t, v in zip(types, values, strict=True)), read)


def struct(**fields):
    return mapped(row(*fields.values()), lambda d: [d[name] for name in fields], lambda v: dict(zip(fields, v)))


def vec(item):
    def read(data, at):
        count, at = U32.read(data, at)
        if count > len(data):
            raise ValueError("cut short")
        return row(*[item] * count).read(data, at)

    return Type(lambda values: U32.write(len(values)) + b"".join(map(item.write, values)), read)


def option(item):
    return mapped(
        enum(none=None, some=item),
        lambda value: "none" if value is None else {"some": value},
        lambda value: None if value == "none" else value["some"],
    )


def variant(value):
    """An enum's name and fields."""
    return (value, None) if isinstance(value, str) else next(iter(value.items()))


def enum(**variants):
    names = list(variants)

    def write(value):
        name, fields = variant(value)
        return bytes([names.index(name)]) + (variants[name].write(fields) if variants[name] else b"")

    def read(data, at):
        name = names[data[at]]
        if not variants[name]:
            return name, at + 1
        fields, at = variants[name].read(data, at + 1)
        return {name: fields}, at

    return Type(write, read)


def per_seat(item):
    """Eight values, and after those up to the last that is not blank."""
    return vec(item)


def signed(body):
    return struct(seat=SEAT, body=body, signature=SIGNATURE)


U8 = Type(lambda n: bytes([n]), lambda data, at: (data[at], at + 1))
U16, U32, U64 = varint(16), varint(32), varint(64)
FRAME = mapped(U32, lambda n: (n << 1) ^ (n >> 31), lambda z: (z >> 1) ^ -(z & 1))
SEAT, SEATS = mapped(U8, int, range(16).index), U16
BOOL = mapped(U8, int, [False, True].__getitem__)
TEXT = mapped(vec(U8), str.encode, lambda v: bytes(v).decode())
HASH, SIGNATURE, LIFE, LINK = raw(32), raw(64), raw(8), raw(12)

TERMS = vec(row(SEAT, U8))
MARK_FIELDS = dict(
    deadlines=raw(8),
    lacked=SEATS,
    blamed=SEATS,
    unheard=SEATS,
    expired=SEATS,
    ready=TERMS,
    stance=enum(racing=None, leaving=None, needed=None),
    state=raw(4),
    extra_delay=U8,
)
MARK = struct(**MARK_FIELDS)
RUN = struct(
    term=U8,
    last=FRAME,
    spans=vec(struct(value=U64, frames=U8)),
    marks=vec(struct(value=MARK, frames=U8)),
    anchor=LINK,
)
CLAIM = struct(run=signed(RUN), same=option(row(U8, LINK)))
JOIN_REQUEST = struct(life=LIFE, term=U8, setup=HASH)
DECISION = struct(
    seat=SEAT,
    change=enum(suspend=None, readmit=None, remove=None),
    frame=FRAME,
    why=enum(no_show=None, late=None, returned=None, timed_out=None, divergent=None, left=None),
)
FINISH = struct(frame=FRAME, hash=HASH, ranking=vec(SEAT))
FINISHER = struct(seat=SEAT, ahead=SEATS, open=SEATS)
CHECKPOINT = struct(
    frame=FRAME,
    state=HASH,
    inputs=raw(16),
    outline=struct(bytes=U32, state_bytes=U32, top=HASH),
    standings=per_seat(option(SEAT)),
    charged=per_seat(U32),
)


def with_tail(tally: dict) -> dict:
    if tally.get("order"):
        return tally | {"tail": {"order": tally}}
    return tally | {"tail": {"last": tally} if tally["last"] else {"nothing": None}}


def without_tail(tally: dict) -> dict:
    kind, fields = variant(tally.pop("tail"))
    if kind == "order" and not fields["order"]:
        raise ValueError("an empty order")
    return tally | (fields or {"last": None})


TAIL = enum(nothing=None, last=struct(last=CHECKPOINT), order=struct(last=option(CHECKPOINT), order=vec(U8)))
TALLY = mapped(
    struct(charged=per_seat(U32), standings=option(FINISH), tied=SEATS, payload=vec(U8), tail=TAIL),
    with_tail,
    without_tail,
)
RULING = enum(
    start=struct(lives=per_seat(option(LIFE)), setup=HASH, teams=vec(U8)),
    admit=signed(JOIN_REQUEST),
    strike=struct(after=FRAME, out=SEATS),  # only up to version 6
    resume=struct(frame=FRAME, terms=TERMS),
    record=struct(frame=FRAME, decisions=vec(DECISION), finishers=vec(FINISHER)),
    end=row(enum(finished=FINISH, void=struct(cheater=SEAT)), TALLY),
    strike_out=struct(after=FRAME, out=SEATS, kept=U8, short=SEAT),
)
VOTE = struct(height=U32, round=U32, ballot=enum(prevote=RULING, precommit=RULING, give_up=None))
ENTRY = struct(body=VOTE, signatures=vec(row(SEAT, SIGNATURE)))
COMPLAINT = struct(turn=U32, checkpoint=FRAME, seat=SEAT)
HALT = struct(turn=U32, term=U8, after=FRAME, holds=per_seat(U8))
HOLDS = option(row(per_seat(U8), raw(16)))
PRESENCE = struct(term=U8, count=U32, due=FRAME, decided=option(row(FRAME, raw(16))), holds=HOLDS, height=U32)
CHECKPOINT_VOTE = struct(checkpoint=CHECKPOINT, height=U32, fair=BOOL)
COUNTERSIGN = struct(frame=FRAME, state=HASH)
PIECE_ID = struct(level=U8, index=U32)
MESSAGE = enum(
    join_request=signed(JOIN_REQUEST),
    complaint=signed(COMPLAINT),
    naming=struct(body=COMPLAINT, signatures=vec(row(SEAT, SIGNATURE))),
    halt=signed(HALT),
    vote=signed(VOTE),
    polka=ENTRY,
    checkpoint=signed(CHECKPOINT_VOTE),
    proof=enum(inputs=row(CLAIM, CLAIM)),
    endorsement=row(SEAT, SIGNATURE),
    presence=signed(PRESENCE),
    countersign=signed(COUNTERSIGN),
)


def seats(bits):
    return {seat for seat in range(16) if bits >> seat & 1}


def walk(link, seat, frame, back_to):
    link = bytes.fromhex(link)
    for step in range(frame, back_to, -1):
        link = blake3(link + step.to_bytes(4, "little", signed=True) + bytes([seat])).digest(12)
    return link.hex()


# A report's fields from `transit` to `spread`, and from `need` to `unanchored`, are not looked into.
REPORT = struct(
    timing=raw(4),
    height=U32,
    needs=raw(2),
    decided=U32,
    digest=raw(4),
    acknowledged=row(raw(2), option(per_seat(U8)), BOOL),
    flags=row(U8, U8, U8, SEATS, SEATS, SEATS),
    heard=SEATS,
    highest=FRAME,
    behind=per_seat(U32),
    terms=TERMS,
)
PART = enum(
    report=REPORT,
    inputs=CLAIM,
    same=row(SEAT, FRAME, LINK),
    digest=row(FRAME, raw(8)),
    gossip=MESSAGE,
    have=vec(raw(4)),
    ruled=ENTRY,
    offer=option(struct(body=CHECKPOINT, signatures=vec(row(SEAT, U32, BOOL, SIGNATURE)))),
    ask=row(FRAME, vec(PIECE_ID)),
    piece=row(FRAME, PIECE_ID, vec(U8)),
    extra=None,
    fragment=row(raw(4), U8, vec(U8)),
    address=row(SEAT, enum(v4=row(raw(4), U16), v6=row(raw(16), U16))),
    skipped=None,
    trail=row(FRAME, vec(raw(2))),
    prints=row(FRAME, vec(row(SEAT, U8, vec(raw(2))))),
    sequel=struct(rest=CLAIM, frames=U8, unknown=U8),
    sheet=struct(seat=SEAT, term=U8, first=FRAME, prints=vec(struct(value=raw(2), frames=U8))),
)
SETUP = row(U32, U8, U8, U16, U64, TEXT, HASH)

HEADER_BYTES, TAG_BYTES = 9, 5


class Opened(bytes):
    """A datagram as its tag is over it: with the long header, and in the clear. `sent` is how it travels."""

    sent: bytes


def opened(data, sent):
    datagram = Opened(data)
    datagram.sent = sent
    return datagram


def sender(datagram):
    return None if not datagram else datagram[0] & 15 if datagram[0] >= 128 else datagram[0]


def as_sent(datagram):
    return getattr(datagram, "sent", datagram)


def lengthened(datagram, last):
    """`last` is the datagram before it from the same process on the same link, if there was one."""
    if datagram[0] < 128 or not last:
        return datagram
    before, low = int.from_bytes(last[5:9], "little"), (datagram[0] >> 4 & 7) << 16 | datagram[1] << 8 | datagram[2]
    stamp = (before + (low - before + 2**18) % 2**19 - 2**18) % 2**32
    return bytes([datagram[0] & 15]) + last[1:5] + stamp.to_bytes(4, "little") + datagram[3:]


def part(data, at, report=None):
    if data[at] < 64:
        return PART.read(data, at)
    kind, fields, at = packed.read(data, at, report)
    claim = fields if kind == "inputs" else fields["rest"] if kind == "sequel" else None
    if claim and claim["same"]:
        run, (steps, link) = claim["run"]["body"], claim["same"]
        run["anchor"] = walk(link, claim["run"]["seat"], run["last"] + steps, run["last"])
    return {kind: fields}, at


def parts(datagram):
    body, at, found, report = datagram[:-TAG_BYTES], HEADER_BYTES, [], None
    while at < len(body):
        one, at = part(body, at, report)
        kind, fields = variant(one)
        report = fields if kind == "report" else report
        found.append(one)
    return found


class Streams:
    """The cells that have been sent, by which sequels are completed."""

    def __init__(self):
        self.cells = {}  # by (seat, term, frame), of runs alone

    def in_full(self, part):
        """Takes each part in turn. Gives a sequel as its whole claim, if what it leaves out has been seen."""
        with suppress(LookupError):
            part = {"inputs": self.complete(**part["sequel"])} if "sequel" in part else part
        if "inputs" in part:
            seat, run = part["inputs"]["run"]["seat"], part["inputs"]["run"]["body"]
            for back, cell in enumerate(zip(unrolled(run["spans"]), unrolled(run["marks"]))):
                self.cells.setdefault((seat, run["term"], run["last"] - back), cell)
        return part

    def cell(self, seat, term, frame):
        """A frame that no run has is of a chain."""
        for back in range(65):
            if cell := self.cells.get((seat, term, frame - back)):
                return cell
        raise LookupError

    def complete(self, rest, frames, unknown):
        seat, run = rest["run"]["seat"], dict(rest["run"]["body"])
        for index, name in enumerate(("spans", "marks")):
            run[name] = spans = [dict(span) for span in run[name]]
            for back in range(len(unrolled(spans)), min(frames, 64)):
                value = self.cell(seat, run["term"], run["last"] - max(back, unknown))[index]
                if spans and spans[-1]["value"] == value:
                    spans[-1]["frames"] += 1
                else:
                    spans.append({"value": value, "frames": 1})
        return rest | {"run": rest["run"] | {"body": run}}


def unrolled(spans):
    return [span["value"] for span in spans for _ in range(span["frames"])]
