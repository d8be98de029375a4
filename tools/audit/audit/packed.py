"""Reads the packed parts of wire.md, into the form that their plain encodings have."""

NO_CHAIN = "00" * 12
STANCES = ["racing", "leaving", "needed"]
BLANK_MARK = dict(
    deadlines="00" * 8,
    lacked=0,
    blamed=0,
    unheard=0,
    expired=0,
    ready=[],
    stance="racing",
    state="00000000",
    extra_delay=0,
)


class Bits:
    def __init__(self, data):
        self.all, self.left, self.size = int.from_bytes(data, "big"), 8 * len(data), len(data)
        # The report that says the frame of a part which leaves it out.
        self.after = None

    def used(self):
        return self.size - self.left // 8

    def bits(self, width):
        if width > self.left:
            raise ValueError("cut short")
        self.left -= width
        return self.all >> self.left & (1 << width) - 1

    def raw(self, length):
        return self.bits(8 * length).to_bytes(length, "big").hex()

    def number(self, width, most=2**32 - 1):
        least = 0
        while self.bits(1):
            least, width = least + (1 << width), width + 1
        if (number := least + self.bits(width)) > most:
            raise ValueError("a number is too large")
        return number

    def unless(self, usual, read, *arguments):
        return read(*arguments) if self.bits(1) else usual

    def frame(self):
        return (self.number(12) - 128 + 2**31) % 2**32 - 2**31

    def frame_of(self, seat: int) -> int:
        if not self.after:
            return self.frame()
        return max(self.after["highest"] - (self.after["behind"] + [0] * 16)[seat], -(2**31))

    def seats(self):
        return self.bits(8) | self.unless(0, self.bits, 8) << 8

    def terms(self):
        seats = self.seats()
        return [[seat, self.number(1, 255)] for seat in range(16) if seats >> seat & 1]

    def holdings(self) -> list[int]:
        seats = self.seats()
        return [self.number(2, 255) if seats >> seat & 1 else 0 for seat in range(max(8, seats.bit_length()))]

    def report(self):
        highest, count = self.frame(), self.unless(8, lambda: self.bits(4) + 1)
        width = self.number(2, 31) + 1
        behind = [self.bits(width) for _ in range(count)] + [0] * (8 - count)
        transit, rise, spread = self.bits(16), self.number(0, 255), self.number(0, 255)
        height, redundancy, decided = self.number(1), self.number(1, 3), self.number(3)
        digest, need, sets, heard, terms = self.raw(4), 0, [0] * 6, 2**count - 1, []
        acknowledged = [self.raw(2), None, False]
        if self.bits(1):
            need = self.number(1, 4)
            acknowledged[1:] = self.unless(None, self.holdings), bool(self.bits(1))
            waits, is_partial = self.unless(0, self.bits, 16), self.bits(1)
            sets = [waits >> 8, is_partial, waits & 255] + [self.unless(0, self.seats) for _ in range(3)]
            heard, terms = self.unless(heard, self.seats), self.unless(terms, self.terms)
        timing = transit.to_bytes(2, "little") + bytes([rise, spread])
        unread = dict(timing=timing.hex(), needs=bytes([need, redundancy]).hex(), decided=decided, flags=sets)
        unread |= dict(acknowledged=acknowledged)
        return unread | dict(height=height, digest=digest, heard=heard, highest=highest, behind=behind, terms=terms)

    def same(self):
        return [seat := self.bits(4), self.frame_of(seat), self.raw(12)]

    def sequel(self):
        frames, unknown = self.unless(8, self.number, 5, 255), self.number(3, 255)
        return {"rest": self.inputs(min(frames, unknown)), "frames": frames, "unknown": unknown}

    def inputs(self, usual_spans=0):
        """Its link stands where the anchor belongs."""
        seat, term = self.bits(4), self.number(0, 255)
        last = self.frame_of(seat)
        steps, link = self.unless((0, NO_CHAIN), lambda: (self.number(1, 64), self.raw(12)))
        width = self.number(2, 64)
        spans, marks = self.spans(usual_spans, 0, lambda _: self.bits(width)), self.spans(0, BLANK_MARK, self.mark)
        body = {"term": term, "last": last, "spans": spans, "marks": marks, "anchor": link}
        run = {"seat": seat, "body": body, "signature": self.raw(64)}
        return {"run": run, "same": [steps, link] if steps else None}

    def spans(self, usual_count, value, read):
        count, spans = self.unless(usual_count, self.number, 1, 64), []
        width = self.number(0, 8) if count else 0
        for _ in range(count):
            value = read(value)
            spans.append({"value": value, "frames": (self.bits(width) + 1) % 256})
        return spans

    def mark(self, before):
        readers = {name: (self.seats,) for name in before} | {
            "deadlines": (self.deadlines, before["deadlines"]),
            "ready": (self.terms,),
            "stance": (lambda: STANCES[self.number(1, 2)],),
            "state": (self.raw, 4),
            "extra_delay": (self.number, 2, 255),
        }
        return {name: self.unless(value, *readers[name]) for name, value in before.items()}

    def deadlines(self, before):
        changes = self.changed_deadlines() | self.unless(0, self.changed_deadlines) << 32
        return (int.from_bytes(bytes.fromhex(before), "little") ^ changes).to_bytes(8, "little").hex()

    def changed_deadlines(self):
        changes, change = 0, 0
        for seat in range(8):
            change = self.unless(change, self.bits, 4)
            changes |= change << 4 * seat
        return changes


def read(data, at, report=None):
    """The kind and fields of the packed part at that offset, and the offset of the next."""
    bits = Bits(data[at:])
    tag = bits.bits(3)
    if tag < 4 and not report:
        raise ValueError("a part leaves its frame to a report that isn't there")
    bits.after = report if tag < 4 else None
    kind = ["same", "sequel", "report", "same", "inputs", "sequel"][tag - 2]
    fields = getattr(bits, kind)()
    if bits.bits(bits.left % 8):
        raise ValueError("a part is not filled with zeros")
    return kind, fields, at + bits.used()
