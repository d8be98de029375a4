#!/usr/bin/env bash
# time.sh build|run FOLDER, from the root: times guests, bots and choices through each interface. Each figure is the least, middle and most of its processes.
if [ "$1" = build ]; then
    set -e
    here=journal/data/grid
    mkdir -p "$2"
    cp $here/time.rs crates/bevy/examples
    (cd crates/bevy && cargo build -q --release --features league --example time) &
    cargo build -q --release -p skidline-c -p skidline-league
    wait $!
    rm crates/bevy/examples/time.rs
    cp crates/bevy/target/release/examples/time "$2/time-rs"
    cp target/release/{libskidline_c.so,skidline-league} "$2"
    cc -O2 -w -Icrates/c/include $here/time.c -L"$2" -lskidline_c -o "$2/time-c"
    mcs -unsafe -out:"$2/time.exe" crates/c/csharp/Skidline/*.cs $here/Time.cs || true
    exit
fi
bin=$(realpath "$2")
export LD_LIBRARY_PATH=$bin
declare -A programs=([Rust]="$bin/time-rs" [Bevy]="env BEVY=1 $bin/time-rs" [C]="$bin/time-c" [C#]="mono $bin/time.exe")

# row COUNT NAME LABEL ARGUMENT...
row() {
    for _ in $(seq "$1"); do (cd "$(mktemp -d -p "$bin")" && timeout 30 ${programs[$2]} "${@:4}" 2>/dev/null || echo failed 1) & done |
        sort -k1,1 -k2n | awk -v row="$2 $3:" '{ all[$1] = all[$1] " " int($2) }
            END { for (it in all) { c = split(all[it], n); row = row " " it " " n[1] "/" n[int(c / 2) + 1] "/" n[c] } print row }'
}

for name in Rust Bevy C C#; do
    for game in "0 64" "7 64" "0 1048576" "47 1048576"; do row 5 $name "$game" $game; done
done
for race in "2 " "12 " "12 $(printf %064d 0)"; do
    read -r seats choice <<<"$race"
    "$bin/skidline-league" --listen 127.0.0.1:8477 --data "$(mktemp -d -p "$bin")" --seats "$seats" --fewest "$seats" \
        --relay-secret any --relay home=turn:127.0.0.1:3477 >/dev/null 2>&1 &
    for name in Rust C C#; do row "$seats" $name "$seats ${#choice}" 0 0 http://127.0.0.1:8477 data "$choice"; done
    echo "call: $(stat -c %s "$(ls -t "$bin"/tmp.*/data/league-*/*/call* | head -n 1)") bytes"
    kill $!
    wait
done
