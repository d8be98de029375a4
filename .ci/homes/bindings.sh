# The tests of .ci/nat for games in C and C#. Player N is `pN`, on `pcN`, in C if N is odd.

worlds+=([league_in_c]=50 [party_in_c]=40)

# Against the library that is beside `$skidline`.
build_bindings() {
    .ci/install mono
    mkdir "$work/bin"
    cp "$(dirname "$skidline")/libskidline_c.so" "$work/bin"
    for name in ranked cup; do
        cc -std=c99 -Wall -Wextra -Wpedantic -Werror -Icrates/c/include crates/c/examples/$name.c -L"$work/bin" -lskidline_c -o "$work/bin/$name"
        mcs -warnaserror -unsafe -out:"$work/bin/$name.exe" crates/c/csharp/Skidline/*.cs crates/c/csharp/${name^}.cs
    done
}

# game N PROGRAM ARGUMENT...
game() {
    local program=("$work/bin/$2")
    (($1 % 2)) || program=(mono "$work/bin/$2.exe")
    ip netns exec "$prefix-$world-pc$1" sh -c 'cd "$0" && mount --bind hosts /etc/hosts && exec "$@"' "$dir" \
        env LD_LIBRARY_PATH="$work/bin" "${program[@]}" "pc$1" "${@:3}" </dev/null >"$dir/p$1.log" 2>&1 &
    echo $! >"$dir/p$1.pid"
    disown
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

# One player hides, one in each language crashes and rejoins, and the league is down at the finish.
league_in_c() {
    league 5 cone cone cone symmetric symmetric
    crash league
    until_true "the league has ended" has_ended league
    league_flags+=(--mode long:seats=5,fewest=5,seconds=30)
    start_league
    watch_the_hider
    ranked() { game "$1" ranked "http://$RELAY_IP:8420" 1 long; }
    HIDE=1 ranked 2
    for n in 1 3 4 5; do ranked $n; done
    local frame=180
    for n in 4 5; do
        says p4 "frame $frame is final"
        crash p$n
        ranked $n
        says p$n "pc$n rejoins race .* in mode long of season 1$"
        frame=900
    done
    says p5 "is final"
    crash league
    for n in $seats; do says p$n "is kept until"; done
    start_league
    counted
    for n in $seats; do says p$n "The league has counted the result"; done
    for n in 4 5; do says p$n "^[1-9][0-9]+ frames, .* lag [1-9][0-9]+ ms, [1-9] rejoins, 0 desyncs"; done
    traces_agree "$dir"/pc?/league-*/*/
    has_hidden
}

# A cup of four races, in which one player hides.
party_in_c() {
    internet_with_turn
    for n in 1 2 3; do home $n cone; done
    home 4 symmetric
    inside net "$skidline" serve --listen $RELAY_IP:8080 --turn=turn:198.51.100.{2,3}:3478 --turn-secret "$dir/secret" >"$dir/serve.log" 2>&1 &
    says serve 8080
    watch_the_hider
    export INTRODUCER=http://$RELAY_IP:8080
    game 1 cup 4
    says p1 "^party1"
    HIDE=1 game 2 cup 4 "$(head -n 1 "$dir/p1.log")"
    for n in 3 4; do game $n cup 4 "$(head -n 1 "$dir/p1.log")"; done
    for n in 1 2 3 4; do patience=150 says p$n "^predicted"; done
    grep -h -e "^race" -e "^cup:" "$dir"/p?.log | sort | uniq -c | tee "$dir/agreed"
    [ "$(grep -c '^ *4 ' "$dir/agreed")" = 8 ]
    traces_agree "$dir"/pc?/earlier-1
    has_hidden
    echo "four players agree on four races and the cup" >"$dir/results"
}
