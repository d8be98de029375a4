"""Holds the audit's reading of version 6 to races that the release of that version saved."""

import json
from collections.abc import Iterator
from pathlib import Path

from .log import verify, version_in
from .record import json_lines
from .roll import Roll
from .signing import streams

SAVED = Path(__file__).parents[3] / "fixtures" / "saved-by-054b4d11"
# One has a strike, one inputs that a later jury decides otherwise, and one a removal.
RACES = "strike", "wifi", "removal"


def misread() -> Iterator[str]:
    """Each result must verify, and its replay must give the digest of the inputs that its signers had."""
    for name in RACES:
        result = json.loads((SAVED / name / "data" / "result.json").read_text())
        roster = json.loads((SAVED / name / "roster.json").read_text())
        log = verify(result, roster | {"protocol": version_in(json.loads(result["statement"]))})
        lines, _ = json_lines(SAVED / name / "data" / "inputs.replay", bool)
        roll = Roll(log, streams(line["claim"] for line in lines if "claim" in line))
        last = log.tally["last"]
        if last["frame"] not in roll.frames or roll.frames[last["frame"]].digest.hex() != last["inputs"]:
            yield f"the saved race `{name}` of version {log.version} has other inputs than its result"
