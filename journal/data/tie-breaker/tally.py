#!/usr/bin/env python3
"""tally.py COUNTS RUNS...: races with no result, by size. COUNTS is the output of `half players ... count`."""

import collections
import json
import sys
from pathlib import Path
from typing import Any

drawn = collections.Counter(int(line.split()[0]) for line in Path(sys.argv[1]).read_text().splitlines())
runs = {
    (r["race"], r["arbiter"]): r for name in sys.argv[2:] for r in map(json.loads, Path(name).read_text().splitlines())
}


def matters(r: dict[str, Any]) -> bool:
    """Enough came to start it, and somebody meant to stay."""
    n, absent = r["players"], sum(f[0] == "Absent" for f in r["faults"])
    gone = {f[1][0] for f in r["faults"] if f[0] in ("Absent", "Quit") or f[0] == "Kill" and not f[3]}
    return n - absent >= (n // 2 + 1 if n < 4 else (n + 3) // 2) and len(gone) < n


print(
    "seats, drawn, simulated | no result: off, on | of those that matter: off, on | a result before, and now a dismissal | two results"
)
for size in sorted(drawn) + [None]:
    pairs = [
        (r, runs[race, "on"]) for (race, mode), r in runs.items() if mode == "off" and size in (None, r["players"])
    ]
    lost = [sum(p[i]["results"] == 0 for p in pairs) for i in (0, 1)]
    mattering = [sum(p[i]["results"] == 0 for p in pairs if matters(p[0])) for i in (0, 1)]
    print(
        size or "all",
        drawn[size] if size else sum(drawn.values()),
        len(pairs),
        "|",
        *lost,
        "|",
        *mattering,
        "|",
        sum(a["results"] == 1 and bool(b["dismissed"]) for a, b in pairs),
        "|",
        sum(b["results"] > 1 for _, b in pairs),
    )
