# How `.ci/run` shares the cores. Source it after `.ci/steps.sh`.

# `$real` is for the races on the real clock, and `$rest` for all that runs beside them. Under 32 cores, both are `$all`.
mapfile -t cores < <(for span in $(awk '/^Cpus_allowed_list/ { gsub(",", " "); $1 = ""; print }' /proc/self/status); do seq "${span%-*}" "${span#*-}"; done)
list() { (IFS=, && echo "$*"); }
all=$(list "${cores[@]}")
real=$all rest=$all
[ ${#cores[@]} -lt 32 ] || real=$(list "${cores[@]::${#cores[@]}-12}") rest=$(list "${cores[@]: -12}")

# keep_to CORES: for this shell, and all that it starts from now on.
keep_to() { taskset --cpu-list --pid "$1" $BASHPID >/dev/null; }

# give_way: from now on this shell, and all that it starts, gets only the time that nothing else wants.
give_way() { chrt --idle --pid 0 $BASHPID; }

# move CORES LANE...: every thread that those lanes have, and so all that they start. A lane may have ended.
move() {
    local group process
    # Twice, for what was started during the first round.
    for _ in 1 2; do
        for process in $(for group in $(running "${@:2}"); do pgrep --pgroup "$group" || true; done); do
            taskset --all-tasks --cpu-list --pid "$1" "$process" &>/dev/null || true
        done
    done
}
