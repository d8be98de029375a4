"""Signatures, link keys, claims and proofs: those of wire.md, on libsodium."""

from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher
from cryptography.hazmat.primitives.ciphers.algorithms import ChaCha20
from nacl.bindings import crypto_scalarmult
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

from . import codec
from .packed import NO_CHAIN

KINDS = {
    "run": (1, codec.RUN),
    "vote": (2, codec.VOTE),
    "halt": (3, codec.HALT),
    "checkpoint": (4, codec.CHECKPOINT_VOTE),
    "join_request": (5, codec.JOIN_REQUEST),
    "complaint": (6, codec.COMPLAINT),
    "presence": (7, codec.PRESENCE),
    "countersign": (8, codec.COUNTERSIGN),
}


def digest(data, length=32):
    return blake3(data).digest(length)


@lru_cache(1 << 14)
def ed25519(key, message, signature):
    try:
        VerifyKey(bytes.fromhex(key)).verify(message, bytes.fromhex(signature))
    except (CryptoError, ValueError):
        return False
    return True


class Binding:
    """What signatures are bound to: the roster and, as far as they are known, the start and the later rulings."""

    def __init__(self, roster, start=bytes(32)):
        self.name, self.keys, self.start = roster["race"], roster["keys"], start
        self.version = roster.get("protocol", codec.VERSION)
        self.logs = [bytes(32)]  # the hash of the rulings before each height
        self.terms = defaultdict(list)  # that hash after the ruling that opened each term of a seat
        self.first_lives = roster.get("first_lives")
        lives = codec.option(codec.vec(codec.LIFE)).write(self.first_lives) if self.first_lives else b""
        self.race = digest(codec.TEXT.write(self.name) + codec.vec(codec.HASH).write(self.keys) + lives)

    def extend(self, ruling):
        self.logs.append(digest(b"".join(self.logs[1:][-1:]) + codec.RULING.write(ruling)))
        self.start = self.logs[1]
        kind, fields = codec.variant(ruling)
        opened = [seat for seat, life in enumerate(fields["lives"]) if life] if kind == "start" else []
        for seat in [fields["seat"]] if kind == "admit" else opened:
            self.terms[seat].append(self.logs[-1])

    def signed_bytes(self, kind, seat, body):
        number, body_type = KINDS[kind]
        if kind == "vote":
            bound = self.logs[body["height"]]
        elif kind == "run" and body["term"] < len(self.terms[seat]):
            bound = self.terms[seat][body["term"]]
        else:
            bound = bytes(32) if kind == "join_request" else self.start
        domain = b"skidline:" + codec.U32.write(self.version)
        return domain + self.race + bound + bytes([number, seat]) + body_type.write(body)

    def good(self, kind, seat, body, signature):
        if kind == "vote" and body["height"] >= len(self.logs):
            return False
        return ed25519(self.keys[seat], self.signed_bytes(kind, seat, body), signature)

    def link_key(self, seed, sender, receiver):
        """`seed` is the sender's."""
        theirs = VerifyKey(bytes.fromhex(self.keys[receiver])).to_curve25519_public_key()
        shared = crypto_scalarmult(bytes(SigningKey(seed).to_curve25519_private_key()), bytes(theirs))
        material = codec.U32.write(self.version) + shared + self.race + bytes([sender, receiver])
        contexts = "skidline link", "skidline link cipher"
        return LinkKey(*(blake3(material, derive_key_context=context).digest() for context in contexts))

    def claim_holds(self, claim):
        seat, run = claim["run"]["seat"], claim["run"]["body"]
        spans, marks = ([span["frames"] for span in run[name]] for name in ("spans", "marks"))
        if 11 * len(spans) + 32 * len(marks) > 472 or 0 in spans + marks or not 1 <= sum(spans) == sum(marks) <= 64:
            return False
        if abs(run["last"]) >= 2**30:
            return False
        if claim["same"]:
            steps, link = claim["same"]
            if run["anchor"] == NO_CHAIN:
                return False
            if not 1 <= steps <= 64 or codec.walk(link, seat, run["last"] + steps, run["last"]) != run["anchor"]:
                return False
        return self.good("run", **claim["run"])

    def convicts(self, proof, cheater):
        a, b = proof["inputs"]
        ours, theirs = cells(a), cells(b)
        return (
            all(self.claim_holds(claim) and claim["run"]["seat"] == cheater for claim in (a, b))
            and a["run"]["body"]["term"] == b["run"]["body"]["term"]
            and any(theirs.get(frame, cell) != cell for frame, cell in ours.items())
        )


def cells(claim):
    """What a claim says of each frame: the input, and the encoded mark."""
    run = claim["run"]["body"]
    values = codec.unrolled(run["spans"])
    marks = [mark for span in run["marks"] for mark in [codec.MARK.write(span["value"])] * span["frames"]]
    newest_first, further = list(zip(values, marks)), claim["same"][0] if claim["same"] else 0
    return {run["last"] + further - i: cell for i, cell in enumerate(newest_first[:1] * further + newest_first)}


def streams(claims):
    """The cells that the claims give each (seat, term, frame)."""
    signed = defaultdict(set)
    for claim in claims:
        for frame, cell in cells(claim).items():
            signed[claim["run"]["seat"], claim["run"]["body"]["term"], frame].add(cell)
    return dict(signed)


class LinkKey(NamedTuple):
    """The two keys of one direction. Its methods take and give datagrams with long headers."""

    for_tags: bytes
    for_parts: bytes

    def tagged(self, body):
        return body + blake3(body, key=self.for_tags).digest(codec.TAG_BYTES)

    def crypt(self, datagram):
        """Encrypts the parts of a tagged datagram, or decrypts them."""
        header, rest = datagram[: codec.HEADER_BYTES], datagram[codec.HEADER_BYTES :]
        parts, tag = rest[: -codec.TAG_BYTES], rest[-codec.TAG_BYTES :]
        if not parts:
            return datagram
        # OpenSSL takes the block counter with the nonce.
        stream = Cipher(ChaCha20(self.for_parts, bytes(4) + header[2:] + tag), None).encryptor()
        return header + stream.update(parts) + tag
