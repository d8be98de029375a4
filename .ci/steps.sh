# How `.ci/run` runs its steps. Source it under `set -euo pipefail`, with `$logs` naming an empty folder.

# step COMMAND...: runs it, and prints how it ended, its seconds and its CPU. A failure fails the run at its end, so one run shows them all.
step() {
    local began=$SECONDS status=0 log verdict cpu TIMEFORMAT='%0U + %0S'
    log=$(mktemp "$logs/XXXXXX.log")
    say "-- started: $*, in $log"
    # In a shell of its own, whose only children are the step's.
    cpu=$({ time "$@" </dev/null >"$log" 2>&1; } 2>&1) || status=$?
    printf -v verdict '%-6s from %4d s  for %4d s  CPU %5d s  %s' \
        "$([ $status = 0 ] && echo ok || echo FAILED)" $began $((SECONDS - began)) $((${cpu##*$'\n'})) "$*"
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

# The command of each lane that has not been waited for, and its process. A lane is known by the file in which it leaves its
# status: once it has ended, another process may get its id, and then the shell forgets how it ended.
declare -A lanes=() processes=()

# behind LANE: starts this command, and leaves its name in `$started`.
behind() {
    started=$(mktemp "$logs/XXXXXX.status")
    # With job control a lane is a process group that can be ended whole, and doesn't ignore SIGINT.
    set -m
    { trap 'exit 143' INT TERM HUP; trap "echo \$? >${started@Q}" EXIT; eval "$1"; } </dev/null &
    set +m
    lanes[$started]=$1 processes[$started]=$!
}

# running LANE...: the process groups of those that have not ended.
running() {
    local lane
    for lane; do [ -s "$lane" ] || echo "${processes[$lane]}"; done
}

# await LANE...: waits for those, unless that has been done.
await() {
    local lane
    for lane; do
        [ -v "lanes[$lane]" ] || continue
        [ -s "$lane" ] || wait "${processes[$lane]}" || true
        [ "$(<"$lane")" = 0 ] || say $'\n'"== FAILED outside a step: ${lanes[$lane]}" >>"$logs/failures"
        unset "lanes[$lane]"
    done
}

# together LANE...: runs these commands side by side.
together() {
    local lane these=()
    for lane; do
        behind "$lane"
        these+=("$started")
    done
    await "${these[@]}"
}

# busy: the seconds for which the machine's cores have worked, in all.
busy() { awk -v tick="$(getconf CLK_TCK)" '$1 == "cpu" { print int(($2 + $3 + $4 + $7 + $8) / tick) }' /proc/stat; }

# longest_path: the step that ended last, after the one that ended last before it began, and so on. Only these can shorten the run.
longest_path() {
    awk '{ print $3 + $6, NR, $0 }' "$logs/verdicts" | sort -k1,1nr -k2,2nr |
        awk 'NR == 1 || $1 <= began { began = $5; sub(/^[0-9]+ [0-9]+ /, ""); print }' | tac
}

conclude() {
    local status=$? group worked=$(($(busy) - busy_before))
    for group in $(running "${!lanes[@]}"); do kill -- "-$group" 2>/dev/null || true; done
    # Nobody has seen how those would have ended.
    [ ${#lanes[@]} = 0 ] || [ $status != 0 ] || status=1
    [ $status != 0 ] || [ ! -s "$logs/failures" ] || status=1
    printf '\n== %s after %d s\n' "$([ $status = 0 ] && echo passed || echo FAILED)" $SECONDS
    cat "$logs/verdicts"
    printf '\n== The machine worked for %d s, which would fill its %d cores for %d s. The longest path:\n' $worked "$(nproc)" $((worked / $(nproc)))
    longest_path
    # What failed comes last, since a long output may be kept only in part.
    cat "$logs/failures"
    exit $status
}
busy_before=$(busy)
: >"$logs/verdicts" >"$logs/failures"
trap conclude EXIT
trap 'exit 130' INT TERM HUP
