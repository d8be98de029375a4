# How `.ci/run` runs its steps. Source it under `set -euo pipefail`, with `$logs` naming an empty folder.

# step COMMAND...: runs it, and prints how it ended and how long it took. A failure fails the run at its end, so one run shows them all.
step() {
    local began=$SECONDS status=0 log verdict
    log=$(mktemp "$logs/XXXXXX.log")
    say "-- started: $*, in $log"
    "$@" </dev/null >"$log" 2>&1 || status=$?
    printf -v verdict '%-6s %4d s  %s' "$([ $status = 0 ] && echo ok || echo FAILED)" $((SECONDS - began)) "$*"
    echo "$verdict" >>"$logs/verdicts"
    [ $status = 0 ] || say $'\n'"== FAILED: $*, in $log" "$(excerpt "$log")" >>"$logs/failures"
    say "== $verdict" "$(counts "$log")"
}

# apart COMMAND...: runs it with a loopback of its own, where no other step can take its ports. Needs root.
apart() { unshare --net sh -c 'ip link set lo up && exec "$@"' - "$@"; }

# say LINE [MORE]: prints both, never in the middle of another step's.
say() { printf '%s\n' "$1" ${2:+"$2"} | flock "$logs" cat; }

# counts LOG: the sum of the tests that it reports, if any.
counts() {
    awk 'match($0, /[0-9]+ passed[,;] [0-9]+ failed/) { split(substr($0, RSTART), word); passed += word[1]; failed += word[3] }
        END { if (passed + failed) print passed " passed, " failed + 0 " failed" }' "$1"
}

# excerpt LOG: what each failed test of cargo's printed, which may be far from the end, and then the end.
excerpt() {
    awk '/^---- .* ----$/ { left = 25 } /^test result:/ { left = 0 } left-- > 0 && shown++ < 200' "$1" | cut -c 1-400
    tail -n 60 "$1" | cut -c 1-400
}

lanes=()

# together LANE...: runs these commands side by side.
together() {
    local lane at=0
    # With job control each lane is a process group that can be ended whole, and doesn't ignore SIGINT.
    set -m
    for lane; do
        eval "$lane" </dev/null &
        lanes+=($!)
    done
    set +m
    for lane; do
        wait "${lanes[at++]}" || say $'\n'"== FAILED outside a step: $lane" >>"$logs/failures"
    done
    lanes=()
}

conclude() {
    local status=$? lane
    for lane in "${lanes[@]}"; do kill -- "-$lane" 2>/dev/null || true; done
    [ $status != 0 ] || [ ! -s "$logs/failures" ] || status=1
    printf '\n== %s after %d s\n' "$([ $status = 0 ] && echo passed || echo FAILED)" $SECONDS
    # What failed comes last, since a long output may be kept only in part.
    cat "$logs/verdicts" "$logs/failures"
    exit $status
}
: >"$logs/verdicts" >"$logs/failures"
trap conclude EXIT
trap 'exit 130' INT TERM HUP
