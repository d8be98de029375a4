"""The record of abandonment, as wire.md has it."""

import json

from blake3 import blake3

from . import codec
from .log import QUORUM, Log, need
from .signing import ed25519


def is_valid(certificate, log):
    """Whether, at some height, a quorum of the members voted who knew the log that far."""
    checkpoint, votes = certificate["body"], {seat: vote for seat, vote in certificate["signatures"]}
    struck = [height + 1 for height, after in log.undoings if after < checkpoint["frame"]]

    def has_quorum(height):
        members = log.memberships[height]
        return len({seat for seat in members if seat in votes and votes[seat][0] >= height}) >= QUORUM[len(members)]

    return (
        len(votes) == len(certificate["signatures"])
        and checkpoint["state"] != "ff" * 32
        and any(
            has_quorum(min(knew, len(log.rulings))) for knew, *_ in votes.values() if knew >= max(struck, default=0)
        )
        and all(
            log.binding.good("checkpoint", seat, {"checkpoint": checkpoint, "height": knew, "fair": fair}, signature)
            for seat, (knew, fair, signature) in votes.items()
        )
    )


def verify(record, roster):
    """What the record says, or Invalid."""
    text, log = record["abandonment"], Log(roster)
    account = json.loads(text)["account"]
    keys = ["race", "seat", "left", "frame", "in_touch", "silent_ms"]
    need(list(account) == keys + ["dropped_out"] * (account.get("dropped_out") is True), "its account has other keys")
    need(account["race"] == roster["race"] and len(account["silent_ms"]) == len(log.seats), "it is of another race")
    need(ed25519(roster["keys"][account["seat"]], text.encode(), record["signature"]), "its seat did not sign it")
    for entry in record["log"]:
        log.append(entry)
    certificate, proof, standings, cheater = record["certificate"], record.get("proof"), None, None
    if certificate:
        need(is_valid(certificate, log), "its checkpoint is not certified")
        body = certificate["body"]
        ranking = [seat for seat in body["standings"] if seat is not None]
        need(sorted(ranking) in ([], list(log.seats)), "its standings are not of all seats")
        if is_valid({**certificate, "signatures": [it for it in certificate["signatures"] if it[1][1]]}, log):
            standings = {"frame": body["frame"], "hash": body["state"], "ranking": ranking}
    if proof:
        cheater = proof["inputs"][0]["run"]["seat"]
        need(log.binding.convicts(proof, cheater), "no proof of cheating")
    racers = sorted(claim["run"]["seat"] for claim in record.get("claims", []))
    need(len(set(racers)) == len(racers) and all(log.terms[seat] for seat in racers), "its claims are of other seats")
    need(all(map(log.binding.claim_holds, record.get("claims", []))), "a claim is not signed")
    if log.outcome and codec.variant(log.outcome)[0] == "finished":
        need(sorted(log.outcome["finished"]["ranking"]) == list(log.seats), "the ranking is not of all seats")
        log.need_recorded_places()
    lives = log.rulings[0]["start"]["lives"] if log.rulings else []
    said = {
        "protocol": log.version,
        "starters": [seat for seat, life in zip(log.seats, lives) if life],
        "admitted": [seat for seat in log.seats if log.terms[seat]],
        "rulings": len(log.rulings),
        "removed": [seat for _, seat in sorted(log.removals, key=lambda removal: removal[0])],
        "standings": standings,
        "certifiers": sorted(seat for seat, _ in certificate["signatures"]) if certificate else [],
        "ruled": log.outcome,
        "cheater": cheater,
        **({"racers": racers} if racers else {}),
        "account": account,
        **({"claims": blake3(codec.vec(codec.CLAIM).write(record["claims"])).hexdigest()} if racers else {}),
    }
    need(text == json.dumps(said, separators=(",", ":"), ensure_ascii=False), "its text does not follow")
    return said
