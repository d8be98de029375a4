# The worlds of .ci/nat for races over ICE: a party's, and a link's. Player N is `pN`, on `pcN`.

worlds+=([party_of_eight]=40 [ice_cones]=30 [ice_symmetric]=40 [ice_lossy]=35 [ice_again]=35 [ice_outage]=35 [ice_forgotten]=35
    [new_address]=40 [other_interface]=35 [relays_die]=45 [ice_throttled]=25 [expired_login]=25 [ipv6_alone]=30 [no_udp]=35 [ice_hidden]=25
    [hidden_by_link]=30 [many_networks]=25)

# homes KIND...: the relays, and a seat and a home for each kind of router.
homes() {
    internet_with_turn
    seats=$(seq $#)
    for n in $seats; do
        if [ "${!n}" = ipv6 ]; then home_on_ipv6 $n; else home $n "${!n}"; fi
    done
}

# party SECONDS KIND...: with an introducer that names both relays.
party() {
    homes "${@:2}"
    party_flags=(--seconds "$1" --players $(($# - 1)) --certificate "$dir/relay.pem")
    ip netns exec "$prefix-$world-net" "$skidline" serve --listen '[::]:8080' --turn-secret "$dir/secret" \
        --turn=turn:turn{2,3}.test:3478 --turn=turns:turn{2,3}.test:443 >"$dir/serve.log" 2>&1 &
    echo $! >"$dir/serve.pid"
    disown
    says serve 8080
}

# enter N FLAG...: the first to do so founds the party.
enter() {
    launch "pc$1" "p$1" "$(dirname "$skidline")/partygoer" "http://${introducer_at:-$RELAY_IP}:8080" "${party_flags[@]}" \
        ${invitation:+--invitation "$invitation"} "${@:2}"
    [ -n "${invitation:-}" ] || { says "p$1" ^party1 && invitation=$(grep ^party1 "$dir/p$1.log"); }
}

# Those who have not entered yet do so, and soon all race with every link up.
all_race() {
    for n in $seats; do [ -e "$dir/p$n.pid" ] || enter $n "$@"; done
    for n in $seats; do says p$n "Racing: $(($(wc -w <<<"$seats") - 1)) links by WebRTC"; done
}

# all_agree [COUNT REMOVED]: so many hold one result, by default all with nobody removed.
all_agree() {
    folders=race-${heat:-1} agree "${1:-$(wc -w <<<"$seats")}" "${2:-}" $(printf 'pc%s ' $seats)
}

# rule N RULE...: for what passes that home's router.
rule() { inside "router$1" nft insert rule ip home through "${@:2}"; }

# now_says NAME PATTERN: in the last thing that it has said of its links.
now_says() {
    until_true "$1 now says \"$2\"" bash -c 'grep -a ^Racing "$0" | tail -n 1 | grep -qE "$1"' "$dir/$1.log" "$2"
}

# Every address has been given back. One that was not would stay for ten minutes.
relays_are_free() {
    is_free() { ! inside turn$1 ss -Huan 'sport >= 49152' | grep -q .; }
    for n in 2 3; do until_true "relay $n holds no address" is_free $n; done
}

# ---- A party's races.

# Six ordinary routers, and two symmetric ones whose every link is relayed. One player crashes and rejoins.
party_of_eight() {
    party 20 cone cone cone cone cone cone symmetric symmetric
    all_race
    for n in 1 2 3 4 5 6; do now_says p$n '7 links.*\(2 relayed\)'; done
    for n in 7 8; do now_says p$n '\(7 relayed\)'; done
    crash p7
    says p1 "p7 dropped out"
    enter 7
    says p1 "p7 came back"
    all_agree
    traces_agree "$dir"/pc?/race-1
}

# Holes are punched between ordinary routers. When that path dies a relay takes over, though the introducer is down.
ice_cones() {
    party 20 cone cone cone
    all_race
    for n in $seats; do now_says p$n '\(0 relayed\)'; done
    crash serve
    for way in saddr daddr; do rule 1 ip $way '{ 198.51.100.12, 198.51.100.13 }' drop; done
    now_says p1 '\(2 relayed\)'
    all_agree
    relays_are_free
}

# No hole can be punched. One computer dies, and then another player crashes and rejoins.
ice_symmetric() {
    party 25 symmetric symmetric symmetric symmetric symmetric symmetric
    all_race
    sleep 2
    power_off pc1
    says p2 "p1 dropped out"
    crash p3
    says p2 "p3 dropped out"
    enter 3
    says p2 "p3 came back"
    all_agree 5 "; removed [0-7]"
}

# Lines that lose packets from the start. Holes are punched all the same, and a player crashes and rejoins.
ice_lossy() {
    party 20 cone cone symmetric
    lose_packets
    rule 2 ip saddr 198.51.100.11 ct state established @th,64,8 0xfe counter
    all_race
    until_true "the race goes direct" inside router2 bash -c 'nft list chain ip home through | grep -E "packets [0-9]{3}"'
    crash p1
    says p2 "p1 dropped out"
    enter 1
    says p2 "p1 came back"
    all_agree
}

# Two races by the same processes. A player crashes in the second.
ice_again() {
    party 12 cone cone symmetric
    all_race --races 2
    has_raced_again() { sed -n '/Result verified/,$p' "$dir/p1.log" | grep "Racing: 2 links"; }
    until_true "the second race is on" has_raced_again
    : >"$dir/p1.log"
    crash p3
    says p1 "p3 dropped out"
    enter 3 --races 2
    says p1 "p3 came back"
    for heat in 1 2; do all_agree; done
}

# A player who races through the relays is cut off for 7 s.
ice_outage() {
    party 25 cone cone cone
    enter 1 --relay-only
    all_race
    cut_off 1 7
    all_agree
}

# A router forgets a player's mappings and connections. Its packets leave from other ports, and those for the old ones are lost.
ice_forgotten() {
    party 25 symmetric cone cone
    all_race
    local ports
    ports=$(inside pc1 ss -Htn dst $RELAY_IP | awk '{ sub(/.*:/, "", $4); print $4 }' | paste -sd,)
    for way in sport dport; do rule 1 tcp $way "{ $ports }" drop; done
    inside router1 nft -f - <<<'table ip forget {
        chain anew { type filter hook prerouting priority raw; meta l4proto udp ct zone set 1; }
    }'
    all_agree
}

# The router of a relayed player is given another address, and then that of a direct one.
new_address() {
    party 30 symmetric cone cone cone
    all_race
    for n in 1 2; do
        inside router$n ip address del 198.51.100.1$n/24 dev wan
        inside router$n ip address add 198.51.100.2$n/24 dev wan
        sleep 12
    done
    all_agree
}

# A computer loses its cable, and a second later is on another network, behind another router.
other_interface() {
    party 25 cone cone cone
    home 4 cone
    all_race
    inside pc1 ip link delete eth
    sleep 1
    inside pc4 ip link set eth netns "$prefix-$world-pc1" name wifi
    inside pc1 ip link set wifi up
    inside pc1 ip address add 192.168.4.2/24 dev wifi
    inside pc1 ip route add default via 192.168.4.1
    all_agree
}

# Every link is relayed. Each relay in turn is dead for longer than a seat is kept.
relays_die() {
    party 36 symmetric symmetric symmetric
    all_race
    sleep 2
    power_off turn2
    sleep 12
    turn 2
    sleep 6
    power_off turn3
    all_agree
    for n in 2 3; do says p1 "^warning: this seat can't use turns?:turn$n.test"; done
}

# The relays take less than a hidden player sends, who is told so.
ice_throttled() {
    turn_limits='--max-bps 5000' party 40 cone cone cone cone
    enter 1 --relay-only
    for n in 2 3 4; do enter $n; done
    says p1 "^warning: the relay turn:.* throttles this seat"
    for n in $seats; do power_off pc$n; done
    grep -m1 "throttles this seat" "$dir/p1.log" >"$dir/results"
}

# A player who hides serves part of a state of 4 MB to one who rejoins. She sends her relay no more than it carries.
# It runs only by name, since a busy machine takes longer over that state than the race lasts.
big_state() {
    party 20 cone cone cone cone
    party_flags+=(--state-bytes 4000000)
    enter 1 --relay-only
    all_race
    # Its burst is one second's worth. Until the crash she sends a fifth of that.
    rule 1 iifname lan udp dport 3478 limit rate over 250000 bytes/second counter
    sleep 5
    crash p4
    says p1 "p4 dropped out"
    enter 4
    says p1 "p4 came back"
    all_agree
    inside router1 nft list chain ip home through | grep "counter packets 0 "
}

# One player has only IPv6, and the others only IPv4. It crashes and rejoins.
ipv6_alone() {
    party 20 ipv6 cone symmetric
    local on_ipv6='[2001:db8::1]'
    introducer_at=$on_ipv6 enter 1
    all_race
    crash p1
    says p2 "p1 dropped out"
    introducer_at=$on_ipv6 enter 1
    all_agree
}

# A router passes no UDP at all, so its player races over TLS. That player is then cut off for 7 s.
no_udp() {
    party 25 cone cone cone
    rule 1 meta l4proto udp drop
    all_race
    now_says p1 '\(2 relayed\)'
    cut_off 1 7
    all_agree
}

# capture N: keeps every IP packet that comes to that home's router.
capture() {
    inside "router$1" python3 -uc '
import socket, sys
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
wire.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
wire.bind(("wan", 0x800))
print("capturing")
while True: print(wire.recv(1 << 16).hex(" "))' >"$dir/capture$1.txt" &
    disown
    until_true "the capture runs" grep -sq capturing "$dir/capture$1.txt"
}

# has_seen N M: whether home N's capture has an address of home M's: as bytes, as STUN masks them, or as text.
has_seen() {
    python3 -c '
import socket, sys
for ip in sys.argv[1:]:
    plain = socket.inet_aton(ip)
    for form in plain, (int.from_bytes(plain, "big") ^ 0x2112A442).to_bytes(4, "big"), ip.encode():
        print(form.hex(" "))' "198.51.100.1$2" "192.168.$2.2" | grep -cFf - "$dir/capture$1.txt"
}

# The second player is to hide. Her router counts what she sends to any but the servers.
watch_the_hider() {
    rule 2 iifname lan ip daddr != "{ $RELAY_IP, 198.51.100.2, 198.51.100.3 }" counter
    capture 1
}

# Her address is in no packet that a rival got, though the third player's is.
has_hidden() {
    inside router2 nft list chain ip home through | grep "counter packets 0 "
    has_seen 1 3
    if has_seen 1 2; then return 1; fi
}

ice_hidden() {
    party 12 cone cone cone
    watch_the_hider
    enter 2 --relay-only
    all_race
    crash p2
    says p1 "p2 dropped out"
    enter 2 --relay-only
    all_agree
    has_hidden
}

# ---- Races by a link.

# link_race KIND FLAG...: three homes, a host in the first, and a `skidline serve` with these flags.
link_race() {
    for n in 1 2 3; do
        home $n "$1"
        for at in ${bridges:-}; do bridge $n $at; done
    done
    inside net "$skidline" serve --listen $RELAY_IP:8080 "${@:2}" >"$dir/serve.log" 2>&1 &
    says serve 8080
    host pc1 p1 --players 3 --seconds 14 --no-relay --server "http://$RELAY_IP:8080"
    says p1 "^ *http://"
    ticket=$(grep -o 'http://.*' "$dir/p1.log")
}

# A guest hides, and stays hidden when she rejoins without the flags. No datagram goes bare before there is a race to encrypt it.
hidden_by_link() {
    internet_with_turn
    link_race cone --turn=turn:198.51.100.{2,3}:3478 --turn-secret "$dir/secret"
    watch_the_hider
    # By itself, or after the four bytes of a relay's channel.
    rule 3 meta l4proto udp @th,64,8 '{ 0xfd, 0xfe }' counter
    rule 3 meta l4proto udp @th,64,2 1 @th,96,8 '{ 0xfd, 0xfe }' counter
    has_gone_bare() { inside router3 nft list chain ip home through | grep "packets [1-9]"; }
    join pc3 p3
    says p3 "In the lobby"
    player pc2 wary join "$ticket" --relay-only
    says wary "which would learn your address"
    sleep 2
    if has_gone_bare; then return 1; fi
    join pc2 p2 --relay-only --trust-relay "http://$RELAY_IP:8080"
    says p2 'Racing: 7 links by WebRTC \(7 relayed\)'
    crash p2
    says p3 "p2 dropped out"
    join pc2 p2
    says p2 "so it stays hidden"
    agree 8 "" pc1 pc2 pc3
    has_gone_bare
    has_hidden
}

# The login for one relay expired a minute ago. That relay refuses it, the players are told, and the other carries the race.
expired_login() {
    internet_with_turn
    login() {
        local user=$((EPOCHSECONDS + $1)):$2
        echo "$user:$(printf %s "$user" | openssl dgst -sha1 -hmac "$(cat "$dir/secret")" -binary | base64)"
    }
    link_race symmetric "--ice=turn:$(login -60 old)@198.51.100.2:3478" "--ice=turn:$(login 600 new)@198.51.100.3:3478"
    for n in 2 3; do join pc$n p$n; done
    says p2 "^warning: .*198.51.100.2:3478: .*(login|password)"
    says p2 "Racing: 7 links by WebRTC"
    if inside turn2 ss -Huan 'sport >= 49152' | grep .; then return 1; fi
    agree 8 "" pc1 pc2 pc3
}

# Each computer has ten more networks, as containers make. Pairs of their addresses must not crowd out those of the relays.
many_networks() {
    internet_with_turn
    bridges=$(seq 17 26) link_race symmetric --turn=turn:198.51.100.{2,3}:3478 --turn-secret "$dir/secret"
    for n in 2 3; do join pc$n p$n; done
    for n in 2 3; do says p$n "Racing: 7 links by WebRTC"; done
    agree 8 "" pc1 pc2 pc3
}
