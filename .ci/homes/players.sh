# The players of .ci/nat. Each has a log, `$dir/NAME.log`, and a data folder for its computer.

# launch COMPUTER NAME PROGRAM ARGUMENT...
launch() {
    # What `ip netns exec` starts has mounts of its own.
    local with_names=(sh -c '[ ! -e "$0" ] || mount --bind "$0" /etc/hosts && exec "$@"' "$dir/hosts")
    ip netns exec "$prefix-$world-$1" "${with_names[@]}" "${@:3}" --name "$2" --data "$dir/$1" \
        0<>"${keyboard:-/dev/null}" >"$dir/$2.log" 2>&1 &
    echo $! >"$dir/$2.pid"
    disown
}

# player COMPUTER NAME COMMAND...
player() { launch "$1" "$2" "$skidline" "${@:3}" --headless; }

# A fitted input delay would depend on how busy this machine is.
host() {
    player "$1" "$2" host --input-delay 6 "${@:3}"
    says "$2" "skidline join "
    ticket=$(grep -o 'skid1[0-9a-z]*' "$dir/$2.log")
}

join() { player "$1" "$2" join "$ticket" "${@:3}"; }

crash() { kill -9 "$(cat "$dir/$1.pid")"; }

power_off() { ip netns pids "$prefix-$world-$1" | xargs kill -9; }

# ---- What must hold.

until_true() {
    # By the clock and not by turns, or a wait would be longer on a slow machine, and pass only there.
    local until=$((SECONDS + ${patience:-50}))
    while ((SECONDS <= until)); do
        "${@:2}" && return
        sleep 0.1
    done
    echo "gave up waiting until $1"
    return 1
}

says() { until_true "$1 says \"$2\"" grep -sqE "$2" "$dir/$1.log"; }

has_ended() { ! kill -0 "$(cat "$dir/$1.pid")" 2>/dev/null; }

is_idle() { [ -z "$(ip netns pids "$prefix-$world-$1")" ]; }

# agree COUNT REMOVED COMPUTER...: every process ends, and so many hold one result, which verifies.
# It is that of the first race with the ticket, or of race number `$heat`, or of the race in `$folders`.
agree() {
    for computer in "${@:3}"; do
        until_true "all on $computer have ended" is_idle "$computer"
    done
    for result in "$dir"/*/${folders:-race-*/*/heat-${heat:-1}}/result.json; do
        "$skidline" verify "$result" --roster "$(dirname "$result")/roster.json"
    done | sed -n 's/; signed by.*//p' | sort | uniq -c | tee "$dir/results"
    [ "$(wc -l <"$dir/results")" = 1 ]
    grep -qE "^ *$1 valid: finished [^;]*; ranking [0-7 ]*$2\$" "$dir/results"
}

# traces_agree FOLDER...: each has a trace, and together they pass the checker.
traces_agree() {
    local folder count=0
    mkdir "$dir/traced"
    for folder; do
        [ -s "$folder/trace.jsonl" ]
        cp -r "$folder" "$dir/traced/$((count += 1))"
    done
    "$skidline" check "$dir/traced"
}
