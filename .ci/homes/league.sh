# The worlds of .ci/nat for a league that is given nothing but its relays, and so introduces the seats itself.

worlds+=([league_alone]=35 [league_both_restart]=30 [league_of_eight]=35 [two_lines]=40 [league_down]=40 [league_again]=40 [league_in_c]=50 [league_hiding_again]=15)
worlds+=([league_hidden_feed]=20 [league_hidden_iroh]=20)
programs+=(ranked)

# league SECONDS KIND...: with a seat and a home for each kind of router.
league() {
    homes "${@:2}"
    league_flags=(--seconds "$1" --seats $(($# - 1)))
    for n in 2 3; do
        league_flags+=(--relay "r$n=turn:turn$n.test:3478,turns:turn$n.test:443")
    done
    start_league
    enter() { player "pc$1" "p$1" join --league "http://$RELAY_IP:8420" --league-cert "$dir/relay.pem" "${@:2}"; }
}

start_league() {
    SKIDLINE_RELAY_SECRET=$(cat "$dir/secret") ip netns exec "$prefix-$world-net" "$skidline" league \
        --listen '[::]:8420' --data "$dir/league" "${league_flags[@]}" >"$dir/league.log" 2>&1 &
    echo $! >"$dir/league.pid"
    disown
    until_true "the league listens" inside net bash -c "ss -Htln 'sport = 8420' | grep -q ."
}

# counted [COUNT REMOVED]: so many hold one result, by default all with nobody removed, and the league has counted just that.
counted() {
    folders='league-*/*' agree "${1:-$(wc -w <<<"$seats")}" "${2:-}" $(printf 'pc%s ' $seats)
    local race=("$dir"/pc2/league-*/*/)
    fetch() {
        inside net python3 -c 'import sys, urllib.request as it; sys.stdout.buffer.write(it.urlopen(sys.argv[1]).read())' \
            "http://$RELAY_IP:8420/v1/races/$(basename "${race[0]}")$1"
    }
    fetch "" | grep '"state":"finished"' >/dev/null
    fetch /result >"$dir/counted.json"
    local verdict
    verdict=$("$skidline" verify "$dir/counted.json" --roster "${race[0]}/roster.json" | sed -n 's/; signed by.*//p')
    grep -qF "${verdict:?}" "$dir/results"
}

# Six ordinary routers and two symmetric ones. One player hides, and one crashes and rejoins.
league_of_eight() {
    league 20 cone cone cone cone cone cone symmetric symmetric
    enter 6 --relay-only
    all_race
    now_says p6 '\(7 relayed\)'
    crash p7
    says p1 "p7 dropped out"
    enter 7
    says p1 "p7 came back"
    counted
}

# While the league is down, a relayed player crashes and rejoins, and then a direct one, who must find the first anew.
league_down() {
    league 25 cone symmetric cone
    all_race
    crash league
    for n in 2 3; do
        sleep 2
        crash p$n
        says p1 "p$n dropped out"
        enter $n
        says p1 "p$n came back"
        says p$n "Racing: 2 links by WebRTC"
    done
    says p1 "Result verified"
    start_league
    counted
}

# No introducer can be reached. Two hide, one of them with no UDP. One who hid rejoins without the flag, and then one moves to another network.
league_alone() {
    league 22 cone cone cone symmetric
    home 5 cone
    crash league
    until_true "the league has ended" has_ended league
    league_flags+=(--introducer "http://$RELAY_IP:9")
    start_league
    watch_the_hider
    rule 4 meta l4proto udp drop
    for n in 2 4; do enter $n --relay-only; done
    all_race
    inside net nft 'table ip calls { chain in { type filter hook input priority 0; tcp dport 9 counter; }; }'
    sleep 3
    inside net nft list table ip calls | grep "packets 0 "
    crash p2
    says p1 "p2 dropped out"
    enter 2
    says p1 "p2 came back"
    inside pc3 ip link delete eth
    inside pc5 ip link set eth netns "$prefix-$world-pc3" name wifi
    inside pc3 ip -batch - <<<$'link set wifi up\naddress add 192.168.5.2/24 dev wifi\nroute add default via 192.168.5.1'
    counted
    has_hidden
}

# Two crash at once, so that neither knows an address of the other's.
league_both_restart() {
    league 18 cone symmetric cone cone cone cone
    all_race
    sleep 1
    for n in 2 3; do crash p$n; done
    for n in 2 3; do says p1 "p$n dropped out"; done
    for n in 2 3; do enter $n; done
    for n in 2 3; do says p$n "Racing: 5 links by WebRTC"; done
    counted
}

# Two races by the same processes, on the same addresses. A player crashes in the second.
league_again() {
    league 12 cone cone symmetric
    all_race --races 2
    has_raced_again() { sed -n '/Result verified/,$p' "$dir/p1.log" | grep "Racing: 2 links"; }
    until_true "the second race is on" has_raced_again
    : >"$dir/p1.log"
    crash p3
    says p1 "p3 dropped out"
    enter 3
    says p1 "p3 came back"
    local races=("$dir"/pc1/league-*/*/call.json)
    [ ${#races[@]} = 2 ]
    for call in "${races[@]}"; do folders="league-*/$(basename "$(dirname "$call")")" agree 3 "" pc1 pc2 pc3; done
}

# One who hides has other addresses at the relays in its next race, so that its last rivals can't fill them.
league_hiding_again() {
    league 3 cone cone
    enter 1 --races 2 --relay-only
    enter 2 --races 2
    has_raced_twice() { [ "$(grep -c 'Result verified' "$dir/p1.log")" = 2 ]; }
    until_true "both races are over" has_raced_twice
    python3 - "$dir"/pc1/league-*/*/call.json <<'END'
import json, sys
calls = [json.loads(json.load(open(it))["text"]) for it in sys.argv[1:]]
first, second = [set(it["address"].split()[1:]) for call in calls for it in call["entrants"] if it["name"] == "p1"]
assert first and second and not first & second, (first, second)
END
}

# rejoins_hidden FLAG...: the third player hides, crashes, and is launched again with only these flags, and a feed.
rejoins_hidden() {
    for n in 1 2; do enter $n "$@"; done
    enter 3 --relay-only "$@"
    says p3 "Racing: "
    crash p3
    says p1 "p3 dropped out"
    inside router3 nft insert rule ip home through iifname lan ip daddr 198.51.100.11 counter
    enter 3 --feed-at "http://$RELAY_IP:9" "$@"
    says p1 "p3 came back"
    counted
    if grep "Spectators watch with" "$dir/p3.log"; then return 1; fi
    inside router3 nft list chain ip home through | grep "counter packets 0 "
}

league_hidden_feed() {
    league 15 cone cone cone
    rejoins_hidden
}

league_hidden_iroh() {
    internet
    touch "$dir/secret"
    seats="1 2 3" league_flags=(--seconds 15 --seats 3)
    for n in $seats; do home $n cone; done
    start_league
    enter() { player "pc$1" "p$1" join --league "http://$RELAY_IP:8420" "${@:2}"; }
    rejoins_hidden "${via_relay[@]}"
}

# A computer has a second line in reserve, behind a symmetric router. Each line in turn is dead for longer than a seat is kept.
two_lines() {
    league 28 cone cone symmetric
    home 4 symmetric
    inside pc4 ip link set eth netns "$prefix-$world-pc1" name wwan
    inside pc1 ip -batch - <<<$'link set wwan up\naddress add 192.168.4.2/24 dev wwan\nroute add default via 192.168.4.1 metric 700'
    enter 1 --reserve wwan
    all_race
    sleep 2
    cut_off 1 11
    cut_off 4 11
    counted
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
    says p2 "could offer bots"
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
    [ "$(grep -h "^the seed draws" "$dir"/p?.log | sort -u | grep Thames | grep -c Seine)" = 1 ]
    crash league
    for n in $seats; do says p$n "is kept until"; done
    start_league
    counted
    for n in $seats; do says p$n "The league has counted the result"; done
    for n in 4 5; do says p$n "^[1-9][0-9]+ frames, .* lag [1-9][0-9]+ ms, [1-9] rejoins, 0 desyncs"; done
    traces_agree "$dir"/pc?/league-*/*/
    has_hidden
}
