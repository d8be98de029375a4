"""Signatures, link keys, claims and proofs: protocol.md sections 2 and 4, on libsodium."""

from functools import lru_cache

from blake3 import blake3
from nacl.bindings import crypto_scalarmult
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

from . import codec

KINDS = {
    "run": (1, codec.RUN),
    "vote": (2, codec.VOTE),
    "stance": (3, codec.STANCE),
    "checkpoint": (4, codec.CHECKPOINT_VOTE),
    "knock": (5, codec.KNOCK),
    "farewell": (6, codec.FAREWELL),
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
    """What signatures are bound to: the roster and, once it is known, the start."""

    def __init__(self, roster, start=bytes(32)):
        self.name, self.keys, self.start = roster["race"], roster["keys"], start
        self.race = digest(codec.TEXT.write(self.name) + codec.vec(codec.HASH).write(self.keys))

    def signed_bytes(self, kind, seat, body):
        number, body_type = KINDS[kind]
        unbound = kind == "knock" or (kind == "vote" and body["height"] == 0)
        start = bytes(32) if unbound else self.start
        return b"skidline/1" + self.race + start + bytes([number, seat]) + body_type.write(body)

    def good(self, kind, seat, body, signature):
        return ed25519(self.keys[seat], self.signed_bytes(kind, seat, body), signature)

    def link_key(self, seed, sender, receiver):
        """`seed` is the sender's."""
        theirs = VerifyKey(bytes.fromhex(self.keys[receiver])).to_curve25519_public_key()
        shared = crypto_scalarmult(bytes(SigningKey(seed).to_curve25519_private_key()), bytes(theirs))
        return blake3(shared + self.race + bytes([sender, receiver]), derive_key_context="skidline/1 link").digest()

    def claim_holds(self, claim):
        seat, run = claim["run"]["seat"], claim["run"]["body"]
        lengths = [span["frames"] for span in run["spans"]]
        if len(lengths) > 40 or 0 in lengths or not 1 <= sum(lengths) <= 64:
            return False
        if claim["same"]:
            steps, link = claim["same"]
            if not 1 <= steps <= 64 or walk(link, seat, run["last"] + steps, run["last"]) != run["anchor"]:
                return False
        return self.good("run", **claim["run"])

    def convicts(self, proof, cheater):
        kind, (a, b) = codec.variant(proof)
        if kind == "inputs":
            ours, theirs = values(a), values(b)
            return (
                all(self.claim_holds(claim) and claim["run"]["seat"] == cheater for claim in (a, b))
                and a["run"]["body"]["term"] == b["run"]["body"]["term"]
                and any(theirs.get(frame, value) != value for frame, value in ours.items())
            )
        return (
            all(self.good("stance", **stance) and stance["seat"] == cheater for stance in (a, b))
            and a["body"]["height"] == b["body"]["height"]
            and contradict(a["body"]["answer"], b["body"]["answer"])
        )


def contradict(a, b):
    return a != b and {codec.variant(a)[0], codec.variant(b)[0]} != {"refusal", "late_seal"}


def walk(link, seat, frame, back_to):
    link = bytes.fromhex(link)
    for step in range(frame, back_to, -1):
        link = digest(link + step.to_bytes(4, "little", signed=True) + bytes([seat]), 16)
    return link.hex()


def values(claim):
    """What a claim says of each frame."""
    run = claim["run"]["body"]
    newest_first = [span["value"] for span in run["spans"] for _ in range(span["frames"])]
    further = claim["same"][0] if claim["same"] else 0
    return {run["last"] + further - i: value for i, value in enumerate(newest_first[:1] * further + newest_first)}


def tag(key, body):
    return blake3(body, key=key).digest(codec.TAG_BYTES)
