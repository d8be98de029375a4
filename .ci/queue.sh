# A queue for tests that can't all run at once. Source it under `set -euo pipefail`.

# queue ROOM COMMAND JOB...: runs `COMMAND NAME` for each job, under `set -e`. List the longest first.
#
# A job is NAME, or NAME:WEIGHT if it takes more of the room than 1. Whenever one ends, the first jobs that fit begin.
# It prints each job's seconds, and leaves the names of those that failed in `$failed`. Its own status says nothing of them,
# since to test a status turns off `set -e` in all that is called.
queue() {
    local room=$1 command=$2 job ended name weight status took running=0
    local waiting=("${@:3}") later=() free=$1
    failed=()
    exec {ended}<> <(:)
    while ((${#waiting[@]} + running)); do
        later=()
        for job in "${waiting[@]}"; do
            name=${job%:*} weight=1
            [[ $job != *:* ]] || weight=${job##*:}
            # One that is bigger than the room runs alone.
            if ((weight > free && free < room)); then
                later+=("$job")
                continue
            fi
            free=$((free - weight)) running=$((running + 1))
            (
                set +e
                SECONDS=0
                (
                    set -e
                    "$command" "$name"
                ) {ended}>&-
                echo "$? $weight $SECONDS $name" >&"$ended"
            ) </dev/null &
        done
        waiting=("${later[@]}")
        read -r -u "$ended" status weight took name
        free=$((free + weight)) running=$((running - 1))
        [ "$status" = 0 ] || failed+=("$name")
        printf '%-6s %4d s  %s\n' "$([ "$status" = 0 ] && echo ok || echo FAILED)" "$took" "$name"
    done
    exec {ended}>&-
}
