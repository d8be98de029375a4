# How `.ci/run` runs its steps. Source it under `set -euo pipefail`, with `$logs` naming an empty folder.

# step COMMAND...: runs it, and then prints its output in one piece, with how it ended and how long it took.
step() {
    local began=$SECONDS status=0 log
    log=$(mktemp "$logs/XXXXXX.log")
    say "-- started: $*" /dev/null
    "$@" </dev/null >"$log" 2>&1 || status=$?
    local verdict
    printf -v verdict '%-6s %4d s  %s' "$([ $status = 0 ] && echo ok || echo FAILED)" $((SECONDS - began)) "$*"
    echo "$verdict" >>"$logs/verdicts"
    [ $status = 0 ] || say $'\n'"== the end of: $*" <(tail -n 60 "$log" | cut -c 1-400) >>"$logs/failures"
    say $'\n'"== $verdict" "$log"
    return $status
}

# say LINE FILE: prints both, never in the middle of another step's output.
say() { flock "$logs" cat <(echo "$1") "$2"; }

lanes=()

# together LANE...: runs these commands side by side, each up to its first failure, and fails if any did.
together() {
    local lane failed=0
    # With job control each lane is a process group that can be ended whole, and doesn't ignore SIGINT.
    set -m
    for lane; do
        eval "$lane" </dev/null &
        lanes+=($!)
    done
    set +m
    for lane in "${lanes[@]}"; do
        wait "$lane" || failed=1
    done
    lanes=()
    return $failed
}

conclude() {
    local status=$? lane
    for lane in "${lanes[@]}"; do kill -- "-$lane" 2>/dev/null || true; done
    printf '\n== %s after %d s\n' "$([ $status = 0 ] && echo passed || echo FAILED)" $SECONDS
    # What failed comes last, since a long output may be kept only in part.
    cat "$logs/verdicts" "$logs/failures"
}
: >"$logs/verdicts" >"$logs/failures"
trap conclude EXIT
trap 'exit 130' INT TERM HUP
