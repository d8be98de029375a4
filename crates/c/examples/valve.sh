#!/usr/bin/env bash
# Builds valve.cpp against Debian sid's GameNetworkingSockets, and races four of it on loopback. One is killed, and rejoins.
set -euo pipefail
cd "$(dirname "$0")/../../.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
sid=${SID:-$target/valve}
[ -x "$sid/run" ] || tools/from-sid "$sid" libgamenetworkingsockets-dev
cargo build --quiet -p skidline-c

work=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null || true; rm -rf "$work"' EXIT
# Sid's library needs sid's others, which it finds only as it runs.
c++ -std=c++17 -Wall -Wextra -Werror -Icrates/c/include -isystem "$sid/root/usr/include/GameNetworkingSockets" crates/c/examples/valve.cpp \
    "$target/debug/libskidline_c.a" "$sid"/root/usr/lib/*/libGameNetworkingSockets.so -Wl,--allow-shlib-undefined -lpthread -ldl -lm -o "$work/valve"
cd "$work"
keys=$(for place in 0 1 2 3; do "$sid/run" ./valve key $place.key; done)
race() { "$sid/run" ./valve "$1" 27100 $keys >>"$1.log" & }
for place in 0 1 2 3; do race $place; done
# The limits only turn a hang into a failure.
timeout 100 bash -c 'until grep -q "frame 120 is certified" 3.log; do sleep 0.1; done'
kill -9 $!
wait $! 2>/dev/null || true
race 3
timeout 100 bash -c 'until [ "$(cat ?.log | grep -c ^verified)" = 4 ]; do sleep 0.1; done'
grep rejoined 3.log
grep -h ^verified ./?.log | uniq -c | grep -v removed | grep -E '^ *4 '
