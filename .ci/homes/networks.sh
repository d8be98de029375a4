# The networks of .ci/nat. `$world` is the world's name, and `$dir` its folder.

inside() { ip netns exec "$prefix-$world-$1" "${@:2}"; }

machine() {
    ip netns add "$prefix-$world-$1"
    inside "$1" ip link set lo up
}

# cable MACHINE DEVICE MACHINE DEVICE
cable() {
    inside "$1" ip link add "$2" type veth peer name "$4" netns "$prefix-$world-$3"
    inside "$1" ip link set "$2" up
    inside "$3" ip link set "$4" up
}

backbone() {
    machine net
    inside net ip link add name core up type bridge
    inside net ip address add $RELAY_IP/24 dev core
    openssl req -x509 -newkey ed25519 -nodes -days 1 -subj /CN=relay -keyout "$dir/relay.key" \
        -out "$dir/relay.pem" -addext subjectAltName=IP:$RELAY_IP,DNS:turn2.test,DNS:turn3.test \
        -addext basicConstraints=critical,CA:FALSE 2>/dev/null
}

# With iroh's relay.
internet() {
    backbone
    cat >"$dir/relay.toml" <<EOF
http_bind_addr = "$RELAY_IP:80"
enable_quic_addr_discovery = true
enable_metrics = false
[tls]
cert_mode = "Manual"
manual_cert_path = "$dir/relay.pem"
manual_key_path = "$dir/relay.key"
${relay_limits:-}
EOF
    inside net "$relay" --config-path "$dir/relay.toml" >"$dir/relay.log" 2>&1 &
    until_true "the relay listens" inside net bash -c "ss -Htln 'sport = 443' | grep -q ."
    via_relay=(--relay "https://$RELAY_IP" --relay-cert "$dir/relay.pem")
}

# With two TURN relays, each on a machine of its own: turn2.test and turn3.test.
internet_with_turn() {
    backbone
    inside net ip address add 2001:db8::1/64 dev core nodad
    openssl rand -hex 32 >"$dir/secret"
    for n in 2 3; do
        machine turn$n
        cable net turn$n turn$n wan
        inside net ip link set turn$n master core
        inside turn$n ip address add 198.51.100.$n/24 dev wan
        inside turn$n ip address add 2001:db8::$n/64 dev wan nodad
        printf '%s turn%s.test\n' 198.51.100.$n $n 2001:db8::$n $n >>"$dir/hosts"
        turn $n
    done
}

# turn N: starts that relay, as operators are told to.
turn() {
    inside "turn$1" turnserver -c crates/webrtc/turnserver.conf --static-auth-secret "$(cat "$dir/secret")" \
        --cert "$dir/relay.pem" --pkey "$dir/relay.key" --{listening,relay}-ip={198.51.100.,2001:db8::}"$1" \
        --relay-threads 1 --log-file stdout --pidfile "$dir/turn$1.pid" --db "$dir/turn$1.db" \
        ${turn_limits:-} >"$dir/turn$1.log" 2>&1 &
    disown
    until_true "relay $1 listens" inside "turn$1" bash -c "ss -Huln 'sport = 3478' | grep -q ."
}

# home N cone|symmetric: a cone keeps a socket's port for all destinations, a symmetric NAT doesn't.
home() {
    machine "router$1"
    machine "pc$1"
    cable net "line$1" "router$1" wan
    cable "router$1" lan "pc$1" eth
    inside net ip link set "line$1" master core
    inside "router$1" ip address add "198.51.100.1$1/24" dev wan
    inside "router$1" ip address add "192.168.$1.1/24" dev lan
    inside "router$1" bash -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
    inside "pc$1" ip address add "192.168.$1.2/24" dev eth
    inside "pc$1" ip route add default via "192.168.$1.1"
    inside "router$1" nft -f - <<EOF
table ip home {
    chain hide {
        type nat hook postrouting priority srcnat
        oifname wan masquerade $([ "$2" = symmetric ] && echo fully-random)
    }
    chain own { type filter hook input priority filter; iifname wan drop; }
    chain through { type filter hook forward priority filter; iifname wan ct state new drop; }
}
EOF
}

# cut_off N SECONDS: nothing passes that home's router for so long. The kernel ends it, since a busy machine would be late.
cut_off() {
    inside "router$1" nft -f - <<EOF
table ip cut {
    set ends { type ifname; flags timeout; elements = { "lan" timeout $2s, "wan" timeout $2s }; }
    chain through { type filter hook forward priority filter; iifname @ends counter drop; }
}
EOF
    sleep "$2"
    inside "router$1" nft list chain ip cut through | grep "packets [1-9]"
}

# bridge N NUMBER: one more network on that home's computer, with both versions of IP, which leads nowhere.
bridge() {
    inside "pc$1" ip -batch - <<<"link add bridge$2 up type bridge
        link add near$2 master bridge$2 up type veth peer name far$2
        link set far$2 up
        address add 172.$2.$1.1/24 dev bridge$2
        address add fd00:$2:$1::1/64 dev bridge$2 nodad"
}

# A computer that has only IPv6, behind a firewall that lets in only answers.
home_on_ipv6() {
    machine "pc$1"
    cable net "line$1" "pc$1" eth
    inside net ip link set "line$1" master core
    inside "pc$1" ip address add "2001:db8::1$1/64" dev eth nodad
    inside "pc$1" nft -f - <<<'table ip6 home {
        chain own { type filter hook input priority filter; iifname eth meta l4proto { tcp, udp } ct state new drop; }
    }'
}

# One computer, with no way out.
lan() {
    machine pc
    machine switch
    cable pc eth switch port
    inside pc ip address add 192.168.1.2/24 dev eth
}

# Three computers on one switch.
office() {
    machine switch
    inside switch ip link add name core up type bridge
    for n in 1 2 3; do
        machine pc$n
        cable pc$n eth switch port$n
        inside switch ip link set port$n master core
        inside pc$n ip address add 192.168.1.$n/24 dev eth
    done
}
