# The worlds of .ci/nat for games in C and C#. Player N is `pN`, on `pcN`, in C if N is odd.

worlds+=([party_in_c]=30)
programs+=(cup)

# Against the library that is beside `$skidline`.
build_bindings() {
    .ci/install mono
    mkdir "$work/bin"
    cp "$(dirname "$skidline")/libskidline_c.so" "$work/bin"
    for name in "${programs[@]}"; do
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
