#!/usr/bin/env python3
"""scenes_tally.py RUNS...: results, and the longest freeze of a seat that is not removed, for each scenario."""

import collections
import json
import statistics
import sys
from pathlib import Path

groups = collections.defaultdict(list)
for r in (json.loads(line) for name in sys.argv[1:] for line in Path(name).read_text().splitlines()):
    groups[r["name"], r["arbiter"]].append(r)
for (name, mode), runs in sorted(groups.items()):
    done = [r for r in runs if r.get("results")]
    freezes = [
        max((ms or 0) for seat, ms in enumerate(r["freeze_ms"]) if seat not in r["removed"] + r["dismissed"]) / 1e3
        for r in done
    ]
    is_last = sum(
        bool(r["dismissed"]) and set(r["ranking"][-len(r["dismissed"]) :]) == set(r["dismissed"])
        for r in done
        if r["ranking"]
    )
    print(
        f"{name:44}{mode:4} result in {len(done)} of {len(runs)}, two in {sum(r['results'] > 1 for r in done)}, dismissal in {sum(bool(r['dismissed']) for r in done)} (last in {is_last})"
        + (f", freeze {statistics.median(freezes):.1f} / {max(freezes):.1f} s" if done else "")
    )
