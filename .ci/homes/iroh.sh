# The worlds of .ci/nat for a ticket's race, over iroh.

worlds+=([cones]=30 [symmetric]=35 [lossy]=35 [lossy_direct]=30 [spoiled_punch]=30 [unseen]=25 [moved]=35 [host_moved]=75 [offline]=15
    [unread]=10 [again]=40 [hidden]=20 [outage]=35 [forgotten]=35 [throttled]=5 [no_path]=30 [deserted]=70)

# Holes are punched between two ordinary routers. When that path dies the relay takes over.
cones() {
    internet
    home 1 cone
    home 2 cone
    host pc1 ann --players 2 --seconds 20 "${via_relay[@]}"
    join pc2 bob
    says ann "7 links direct"
    says bob "7 links direct"
    # She tells of each change once, so the log is emptied before the cut.
    : >"$dir/ann.log"
    inside router1 nft add rule ip home through ip saddr 198.51.100.12 drop
    inside router1 nft add rule ip home through ip daddr 198.51.100.12 drop
    says ann "2 links direct, 5 relayed"
    agree 8 "" pc1 pc2
}

# No hole can be punched between symmetric routers. The host's computer dies with its bots, and
# then a guest crashes, and rejoins with the ticket of a host that is gone.
symmetric() {
    internet
    for n in 1 2 3 4; do home $n symmetric; done
    host pc1 ann --players 4 --seconds 25 "${via_relay[@]}"
    join pc2 bob
    join pc3 cy
    join pc4 di
    says bob "1 links direct, 6 relayed"
    sleep 2
    power_off pc1
    says bob "ann dropped out"
    crash cy
    says bob "cy dropped out"
    join pc3 cy
    says bob "cy came back"
    says cy "Result verified"
    agree 6 "; removed [0-7] [0-7]" pc2 pc3 pc4
}

lose_packets() {
    for n in 1 2 3; do
        inside router$n nft add rule ip home through iifname wan meta l4proto udp numgen random mod 100 '<' 5 drop
    done
}

# Lines that lose packets, one router of each kind, and a host that crashes and rejoins.
# In `lossy_direct` the holes are punched before the loss begins.
lossy() {
    internet
    home 1 cone
    home 2 cone
    home 3 symmetric
    [ $# = 1 ] || lose_packets
    host pc1 ann --players 3 --seconds 20 "${via_relay[@]}"
    join pc2 bob
    join pc3 cy
    says bob "Racing"
    if [ $# = 1 ]; then
        says bob "Racing: [4-7] links direct"
        lose_packets
    fi
    sleep 2
    crash ann
    says bob "ann dropped out"
    join pc1 ann
    says bob "ann came back"
    says ann "Result verified"
    agree 8 "" pc1 pc2 pc3
}

lossy_direct() { lossy direct; }

# The first punches are lost, and then the line is good.
spoiled_punch() {
    internet
    for n in 1 2; do home $n cone; done
    inside router1 nft insert rule ip home through ip saddr 198.51.100.12 drop
    host pc1 ann --players 2 --seconds 22 "${via_relay[@]}"
    join pc2 bob
    says bob "Racing: [0-6] links direct"
    sleep 12
    inside router1 nft flush chain ip home through
    says bob "7 links direct"
    agree 8 "" pc1 pc2
}

# The relay's first answers to a home are lost, so at first that has no public address to offer.
unseen() {
    internet
    for n in 1 2; do home $n cone; done
    inside router2 nft insert rule ip home through ip saddr $RELAY_IP meta l4proto udp drop
    host pc1 ann --players 2 --seconds 18 "${via_relay[@]}"
    join pc2 bob
    says bob "Racing: [0-6] links direct"
    sleep 4
    inside router2 nft flush chain ip home through
    says bob "7 links direct"
    agree 8 "" pc1 pc2
}

# One player's computer gets a new address. Another is sent a stranger's hello, whose `min_ack_delay` is a second.
moved() {
    internet
    for n in 1 2 3; do home $n cone; done
    host pc1 ann --players 3 --seconds 25 "${via_relay[@]}"
    join pc2 bob
    join pc3 cy
    says bob "7 links direct"
    inside pc2 ip -batch - <<<$'address flush dev eth\naddress add 192.168.2.3/24 dev eth\nroute add default via 192.168.2.1'
    local port
    port=$(inside pc3 ss -4Huanp | sed -n "s/.* 0.0.0.0:\([0-9]*\) .*pid=$(cat "$dir/cy.pid"),.*/\1/p")
    inside pc3 bash -ec "exec 3<>/dev/udp/127.0.0.1/$port; cat .ci/odd-hello.bin >&3; timeout 50 head -c 1 <&3 >/dev/null"
    agree 8 "" pc1 pc2 pc3
}

# No relay and no internet, with everyone on one computer. Latecomers and bad tickets are told why.
offline() {
    lan
    host pc ann --players 3 --seconds 12 --no-relay
    player pc typo join "${ticket%?????}"
    says typo "not a whole ticket"
    join pc bob
    join pc cy
    says bob "7 links direct"
    join pc di
    says di "the race has started without you"
    crash cy
    says bob "cy dropped out"
    join pc cy
    says bob "cy came back"
    agree 8 "" pc
}

# Output that nobody reads, as after `| head`, quietly ends a lobby, but never a race.
unread() {
    lan
    local flags=(--headless --data "$dir/pc")
    inside pc timeout 50 "$skidline" host --no-relay "${flags[@]}" </dev/null 2>"$dir/errors.log" | true
    host pc ann --players 2 --seconds 6 --no-relay
    inside pc timeout 50 "$skidline" join "$ticket" "${flags[@]}" </dev/null 2>>"$dir/errors.log" |
        grep -m1 "You have seat"
    [ ! -s "$dir/errors.log" ]
    agree 8 "" pc
}

# Two races with one ticket. One guest stays, and crashes in the second. One leaves, and the host starts with another.
again() {
    internet
    for n in 1 2; do home $n cone; done
    mkfifo "$dir/keyboard"
    keyboard=$dir/keyboard host pc1 ann --players 3 --seconds 12 --races 2 "${via_relay[@]}"
    join pc2 bob --races 2
    join pc2 cy
    until_true "cy has left" has_ended cy
    says cy "Result verified"
    join pc2 di
    says di "In the lobby: ann, (bob, di|di, bob)"
    echo >"$dir/keyboard"
    says di "Racing"
    sleep 1
    crash bob
    says di "bob dropped out"
    join pc2 bob
    says di "bob came back"
    agree 8 "" pc1 pc2
    heat=2 agree 8 "" pc1 pc2
    [ "$(grep -h '"race"' "$dir"/*/race-*/*/heat-*/roster.json | sort -u | wc -l)" = 2 ]
}

# One player of three races through the relay alone, with her bots, and the other two punch through as usual.
# Her router counts every packet that is not for the relay, and her address is in nobody's files.
hidden() {
    internet
    for n in 1 2 3; do home $n cone; done
    inside router2 nft add rule ip home through iifname lan ip daddr != $RELAY_IP counter
    host pc1 ann --players 3 --seconds 10 "${via_relay[@]}"
    player pc2 wary join "$ticket" --relay-only
    says wary "which would learn your address"
    join pc2 bob --relay-only --trust-relay "https://$RELAY_IP"
    join pc3 cy
    says bob "0 links direct, 7 relayed"
    says ann "4 links direct, 3 relayed"
    inside pc2 ss -Huan >"$dir/sockets.log"
    [ ! -s "$dir/sockets.log" ]
    agree 8 "" pc1 pc2 pc3
    inside router2 nft list chain ip home through | grep "counter packets 0 "
    # A race card has each address as four bytes.
    has_address() { LC_ALL=C grep -rlaP "\xc0\xa8\x0$1\x02|\xc6\x33\x64\x$(printf %02x "1$1")" "$dir/pc1" --include='card*'; }
    has_address 3
    if has_address 2; then return 1; fi
}

# A player who races through the relay is cut off for 7 s. By itself, TCP would resend only after 13.
outage() {
    internet
    for n in 1 2; do home $n cone; done
    host pc1 ann --players 3 --seconds 25 "${via_relay[@]}"
    join pc1 cy
    join pc2 bob --relay-only --trust-relay "https://$RELAY_IP"
    says bob "0 links direct, 7 relayed"
    cut_off 2 7
    agree 8 "" pc1 pc2
}

# His router forgets his connections to the relay, and drops their packets in silence. New ones work.
forgotten() {
    internet
    for n in 1 2; do home $n cone; done
    host pc1 ann --players 3 --seconds 25 "${via_relay[@]}"
    join pc1 cy
    join pc2 bob --relay-only --trust-relay "https://$RELAY_IP"
    says bob "0 links direct, 7 relayed"
    local ports
    ports=$(inside pc2 ss -Htn dst $RELAY_IP | awk '{ sub(/.*:/, "", $4); print $4 }' | paste -sd,)
    inside router2 nft insert rule ip home through tcp sport "{ $ports }" drop
    inside router2 nft insert rule ip home through tcp dport "{ $ports }" drop
    agree 8 "" pc1 pc2
}

# The relay takes less than a hidden player sends. He is told so once, and the log has iroh's own warning.
throttled() {
    relay_limits=$'[limits.client.rx]\nbytes_per_second = 40000' internet
    for n in 1 2; do home $n cone; done
    host pc1 ann --players 2 --seconds 30 "${via_relay[@]}"
    SKIDLINE_LOG=info join pc2 bob --relay-only --trust-relay "https://$RELAY_IP"
    local told="^warning: the relay at https://$RELAY_IP/ limits how fast you may send"
    says bob "$told"
    says bob "WARN.* iroh::.*[Rr]ate.limit"
    sleep 3
    [ "$(grep -c "$told" "$dir/bob.log")" = 1 ]
    if grep "INFO.* iroh::" "$dir/bob.log"; then return 1; fi
    for n in 1 2; do power_off pc$n; done
    grep "$told" "$dir/bob.log" >"$dir/results"
}

# The host's computer gets a new address. It has the bots and the link's server, and there is no relay.
host_moved() {
    office
    mkdir "$dir/page"
    touch "$dir/page/index.html"
    host pc1 ann --players 5 --seconds 15 --no-relay --page "$dir/page"
    says ann "#race="
    for name in b c d e; do player pc2 $name join "$(grep -o 'http.*#race=.*' "$dir/ann.log")"; done
    for name in b c d e; do says $name "Racing: 7 links"; done
    inside pc1 ip -batch - <<<$'address flush dev eth\naddress add 192.168.1.9/24 dev eth'
    for name in ann b c d e; do says $name "Result verified"; done
    has_no_player() { [ -z "$(ip netns pids "$prefix-$world-$1" | xargs -I@ grep -sLzx serve /proc/@/cmdline)" ]; }
    for computer in pc1 pc2; do until_true "the players on $computer have ended" has_no_player $computer; done
    # The server takes up to 60 s to give up the sockets at its old address, and ends 15 s later. The race was 15 of those.
    patience=65 agree 8 "" pc1 pc2
}

# Two guests of a LAN reach the host but not each other. Both are told, and the others pass on what they send.
no_path() {
    office
    for n in 2 3; do inside switch ip link set port$n type bridge_slave isolated on; done
    host pc1 ann --players 3 --seconds 12 --no-relay
    join pc2 bob
    join pc3 cy
    for name in bob cy; do says $name "^warning: there is no path to seat [0-7], and no relay to try"; done
    agree 8 "" pc1 pc2 pc3
    if grep "no path" "$dir/ann.log"; then return 1; fi
}

# A program of another build is told so. Then half of the seats are switched off, and a player leaves with a record.
deserted() {
    lan
    host pc ann --players 8 --seconds 60 --no-relay --trace
    mkdir "$dir/newer"
    cp "$skidline" "$dir/newer"
    LC_ALL=C sed 's/karts [0-9]/karts X/g' "$skidline-online" >"$dir/newer/skidline-online"
    chmod +x "$dir/newer/skidline-online"
    skidline=$dir/newer/skidline player pc newer join "$ticket"
    says newer "the host runs karts [0-9].*, and you karts X"
    for name in b c d e f g h; do join pc $name; done
    says ann "Racing"
    sleep 4
    until_true "a checkpoint is certified" grep -rq '"checkpoint"' "$dir/pc" --include=seat-0.jsonl
    for name in e f g h; do crash $name; done
    says ann "Waiting for 4 players: [0-9]+ s left to come back"
    for name in ann b c d; do kill -INT "$(cat "$dir/$name.pid")"; done
    # A leaver waits for a quorum as long as anyone else.
    patience=110 says ann "Your record of abandonment is"
    grep -q "^No result. Too few in touch without 4 players" "$dir/ann.log"
    local record
    record=$(sed -n 's/^Your record of abandonment is //p' "$dir/ann.log")
    "$skidline" verify "$record" --roster "$(dirname "$record")/roster.json" --abandonment |
        grep "as certified at frame" >"$dir/results"
}
