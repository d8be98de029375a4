"""tests.py TEST runs one, by .ci/strangers. With none it lists them. journal/bugs has what each once showed."""

import asyncio
import base64
import contextlib
import fcntl
import json
import os
import re
import resource
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable

from blake3 import blake3
from visitor import ANSWER, CALLING, FILLING, GATHERING, OFFER, START, Guest, Host, Spectator, Visitor, offer, sized, stun_check
from world import FOLLOW, LINK, OUT, SKIDLINE, TICKET, Program, host, network, player, processes, serve, until

Test = Callable[[], Awaitable[None]]
LONG_UFRAG = "x" * 200
SPARE = "http://127.0.0.1:3342"
TESTS = {}
SECONDS: dict[str, int] = {}


def test(function):
    TESTS[function.__name__] = function


def takes(seconds: int) -> Callable[[Test], Test]:
    """About how long a slow test takes, so that the longest are begun first."""

    def note(function: Test) -> Test:
        SECONDS[function.__name__] = seconds
        return function

    return note


def known_issue(function):
    """A test that must fail, at its assertion that says "known issue"."""

    async def must_fail():
        try:
            await function()
        except AssertionError as error:
            if "known issue" in str(error):
                return
            raise
        raise AssertionError("it passes, so take it out of the known issues")

    TESTS[function.__name__] = must_fail


async def relay(port=3340):
    config = OUT / f"relay-{port}.toml"
    config.write_text(f'http_bind_addr = "127.0.0.1:{port}"\nenable_metrics = false\n')
    program = Program(f"relay-{port}", os.environ["RELAY"], "--config-path", config)
    await until("the relay listens", lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0)
    return program


def kill_relay():
    os.kill(*processes(str(OUT / "relay-3340.toml")), signal.SIGKILL)


@test
@takes(40)
async def a_rivals_offer_costs_no_seat():
    hosting = host("--players=3", "--seconds=25")
    link = await hosting.says(LINK)
    victim = player("victim", "join", link)
    await victim.says("In the lobby")
    rival = await Guest(link).enter()
    await rival.is_told(START)
    await victim.says("Racing")
    key = bytes.fromhex(json.loads(next(OUT.glob("victim/*/*/*/roster.json")).read_text())["keys"][1])
    await rival.describe(key, OFFER, os.urandom(8), offer(LONG_UFRAG))
    try:
        _, (_, answer) = await rival.read(ANSWER, seconds=3)
    except TimeoutError:
        answer = ""
    for ip, port in re.findall(r"a=candidate:\S+ 1 udp \d+ ([\d.]+) (\d+)", answer):
        ufrag, password = (re.search(rf"a=ice-{it}:(\S+)", answer).group(1) for it in ("ufrag", "pwd"))
        for _ in range(60):
            socket.socket(type=socket.SOCK_DGRAM).sendto(stun_check(f"{ufrag}:{LONG_UFRAG}", password), (ip, int(port)))
            await asyncio.sleep(0.05)
    await hosting.says("Result verified")
    assert "panicked" not in victim.text()
    await victim.says("Result verified")


@test
@takes(30)
async def a_spectators_answer_costs_no_feed():
    hosting = host("--feed", "--players=1", "--seconds=25")
    follow = await hosting.says(FOLLOW)
    stranger = await Spectator(follow).enter()
    attempt, its = await stranger.take_a_place()
    answer = re.sub(r"a=ice-ufrag:\S+", f"a=ice-ufrag:{LONG_UFRAG}", its).replace("actpass", "passive")
    await stranger.describe(stranger.racer, ANSWER, attempt, answer + "a=candidate:9 1 udp 9 127.0.0.1 9 typ host\r\n")
    await asyncio.sleep(2)
    await stranger.socket.close()
    assert "panicked" not in hosting.text()
    await Program("fan", SKIDLINE, "watch", follow, "--headless").says("Result verified")


@test
async def a_player_who_hid_is_still_hidden_when_it_rejoins():
    await relay()
    hosting = player("host", "host", "--relay=http://127.0.0.1:3340", "--relay-only", "--players=2")
    ticket = await hosting.says(TICKET)
    guest = player("guest", "join", ticket, "--relay-only", "--trust-relay=http://127.0.0.1:3340")
    for first in (hosting, guest):
        await first.says("You have seat")
    for first in (hosting, guest):
        first.crash()
        again = player(f"{first.name}-again", "join", ticket, data=first.name)
        await again.says("You have seat")
    assert subprocess.check_output(["ss", "-Huan"]) == b"", "someone has a UDP socket"
    again.crash()
    [note] = OUT.glob("guest/*/relay-only")
    note.unlink()
    note.mkdir()
    unsure = player("unsure", "join", ticket, data="guest")
    await unsure.says("whether you hid your address")
    await unsure.says("You have seat")
    assert subprocess.check_output(["ss", "-Huan"]) == b"", "it has a UDP socket"


@test
async def a_player_whose_disk_tells_nothing_is_not_unhidden():
    await relay()
    hosting = player("host", "host", "--relay=http://127.0.0.1:3340", "--relay-only")
    ticket = await hosting.says(TICKET)
    guest = player("guest", "join", ticket, "--relay-only", "--trust-relay=http://127.0.0.1:3340")
    await guest.says("In the lobby")
    guest.crash()
    for file in [*OUT.glob("guest/*/relay-only"), *OUT.glob("guest/*/*/key")]:
        file.unlink()
        os.mkfifo(file)
    again = player("again", "join", ticket, data="guest")
    await again.says("whether you hid your address")
    await again.says("In the lobby")
    assert subprocess.check_output(["ss", "-Huan"]) == b"", "it has a UDP socket"


@test
async def the_bots_of_a_player_who_hides_by_a_guess_leave_no_note():
    await relay()
    ticket = await player("host", "host", "--relay=http://127.0.0.1:3340", "--no-link", "--players=2").says(TICKET)
    (OUT / "guest" / next(OUT.glob("host/*")).name / "relay-only").mkdir(parents=True)
    guest = player("guest", "join", ticket)
    await guest.says("whether you hid your address")
    await guest.says("You have seat")
    assert list(OUT.glob("guest/*/bot-*")) and not list(OUT.glob("guest/*/bot-*/relay-only"))


@test
async def one_who_hides_is_not_let_in_beside_a_guest_by_the_link():
    await relay()
    hosting = player("host", "host", "--relay=http://127.0.0.1:3340", "--listen=127.0.0.1:0", "--page", OUT / "page")
    ticket, link = await hosting.says(TICKET), await hosting.says(LINK)
    await player("linked", "join", link).says("In the lobby")
    hider = player("hider", "join", ticket, "--relay-only", "--trust-relay=http://127.0.0.1:3340")
    assert await hider.says("In the lobby|all must use the ticket") == "all must use the ticket"


@test
async def the_bots_of_a_player_who_does_not_hide_heed_no_later_note():
    await relay()
    hosting = player("host", "host", "--relay=http://127.0.0.1:3340", "--no-link")
    await hosting.says("In the lobby")
    (next(OUT.glob("host/*")) / "relay-only").write_text("http://127.0.0.1:3340/")
    hosting.press_enter()
    await hosting.says("You have seat")
    [card] = await until("its card is saved", lambda: list(OUT.glob("host/*/host/heat-1/card")))
    assert b"\0hidden" not in card.read_bytes()


async def hide_and_crash():
    """Gives two more tickets with the guest's secret: one with no relay, and one with another."""
    await relay()
    ticket = await player("host", "host", "--relay=http://127.0.0.1:3340", "--relay-only").says(TICKET)
    guest = player("guest", "join", ticket, "--relay-only", "--trust-relay=http://127.0.0.1:3340")
    await guest.says("In the lobby")
    guest.crash()
    code = ticket.removeprefix("skid1").upper()
    body = base64.b32hexdecode(code + "=" * (-len(code) % 8))[:-2]
    direct = body[: body.index(b"http://") - 3] + bytes([1, 1, 0, 127, 0, 0, 1, 9, 0])
    codes = [base64.b32hexencode(it + blake3(it).digest()[:2]) for it in (direct, body.replace(b":3340", b":3341"))]
    return ["skid1" + it.decode().lower().rstrip("=") for it in codes]


def make_unreadable(pattern):
    for file in OUT.glob(pattern):
        file.unlink()
        file.mkdir()


@test
async def a_second_ticket_unhides_nobody_whose_note_cannot_be_read():
    direct, other_relay = await hide_and_crash()
    make_unreadable("guest/*/relay-only")
    await player("direct", "join", direct, data="guest").says("there is no relay to race through")
    await player("other", "join", other_relay, data="guest").says("which would learn your address")
    make_unreadable("guest/*/*/relay-only")
    await player("no-copy", "join", direct, data="guest").says("so try again")


def make_mute(pattern):
    """Not even a look at what is in it succeeds."""
    for folder in OUT.glob(pattern):
        folder.rename(folder.with_suffix(".gone"))
        folder.symlink_to(folder.name)


@test
async def a_second_ticket_unhides_nobody_whose_key_cannot_be_read_either():
    direct, other_relay = await hide_and_crash()
    for pattern in ("guest/*/relay-only", "guest/*/*/relay-only", "guest/*/*/key"):
        make_unreadable(pattern)
    await player("again", "join", direct, data="guest").says("so try again")
    with socket.create_server(("127.0.0.1", 3341)) as spy:
        is_dialled = lambda: select.select([spy], [], [], 0)[0]
        other = player("other", "join", other_relay, data="guest")
        await until("it dials or has ended", lambda: is_dialled() or other.poll() is not None)
        assert not is_dialled(), "the other ticket's relay has learned its address"
    await other.says("which would learn your address")


def preloading(name):
    source, shim = os.path.join(os.path.dirname(__file__), f"{name}.c"), OUT / f"{name}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
    return f"{os.environ['LD_PRELOAD']} {shim}"


@test
async def a_second_ticket_unhides_nobody_whose_folder_cannot_be_listed():
    _, other_relay = await hide_and_crash()
    [note] = OUT.glob("guest/*/relay-only")
    for pattern in ("guest/*/relay-only", "guest/*/*/relay-only", "guest/*/*/key"):
        make_unreadable(pattern)
    os.environ["UNLISTED"] = note.parent.name
    os.environ["LD_PRELOAD"] = preloading("unlisted")
    with socket.create_server(("127.0.0.1", 3341)) as spy:
        is_dialled = lambda: select.select([spy], [], [], 0)[0]
        other = player("other", "join", other_relay, data="guest")
        await until("it dials or has ended", lambda: is_dialled() or other.poll() is not None)
        assert not is_dialled(), "the other ticket's relay has learned its address"
    await other.says("which would learn your address")
    [ticket] = set(re.findall(TICKET, (OUT / "host.log").read_text()))
    await player("again", "join", ticket, data="guest").says("In the lobby")


@test
async def one_who_never_hid_is_let_in_though_the_disk_looks_up_no_note():
    ticket = await player("host", "host", "--no-relay", "--no-link").says(TICKET)
    usual, os.environ["LD_PRELOAD"] = os.environ["LD_PRELOAD"], preloading("mute")
    guest = player("guest", "join", ticket)
    os.environ["LD_PRELOAD"] = usual
    await guest.says("In the lobby")


@test
async def a_second_ticket_unhides_nobody_whose_disk_tells_nothing():
    direct, _ = await hide_and_crash()
    [note] = OUT.glob("guest/*/relay-only")
    make_mute(f"guest/{note.parent.name}")
    again = player("again", "join", direct, data="guest")
    sockets = lambda: subprocess.check_output(["ss", "-Huan"])
    await until("it knocks or has ended", lambda: sockets() or again.poll() is not None)
    assert not sockets(), "it has a UDP socket"


@test
async def nor_is_its_relay_told_the_address():
    _, other_relay = await hide_and_crash()
    [note] = OUT.glob("guest/*/relay-only")
    make_mute(f"guest/{note.parent.name}")
    other = player("other", "join", other_relay, data="guest")
    assert await other.says("Looking for the host|would learn your address") == "would learn your address"
    [ticket] = set(re.findall(TICKET, (OUT / "host.log").read_text()))
    await player("again", "join", ticket, "--relay-only", "--trust-relay=http://127.0.0.1:3340", data="guest").says("In the lobby")


@known_issue
async def one_who_hid_rejoins_with_no_flag_though_its_disk_tells_nothing():
    await hide_and_crash()
    [note] = OUT.glob("guest/*/relay-only")
    make_mute(f"guest/{note.parent.name}")
    [ticket] = set(re.findall(TICKET, (OUT / "host.log").read_text()))
    assert await player("again", "join", ticket, data="guest").says("In the lobby|--trust-relay") == "In the lobby", "known issue D7"


@known_issue
async def one_who_never_hid_joins_by_a_link_though_its_disk_tells_nothing():
    link = await host().says(LINK)
    (OUT / "guest").symlink_to("guest")
    assert await player("guest", "join", link).says("In the lobby|give another --data") == "In the lobby", "known issue D7"


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)


async def race_behind_a_relay(*wrapper, host_flags=(), guest_flags=()):
    """Gives the host, once a guest races through the relay alone. That guest is run by `wrapper`."""
    await relay()
    hosting = player("host", "host", "--relay=http://127.0.0.1:3340", "--no-link", "--players=3", "--seconds=200", *host_flags)
    ticket = await hosting.says(TICKET)
    player("other", "join", ticket)
    flags = ["--relay-only", "--trust-relay=http://127.0.0.1:3340", "--headless", "--name=guest", "--data", OUT / "guest"]
    guest = Program("guest", *wrapper, SKIDLINE, "join", ticket, *flags, *guest_flags)
    await guest.says("Racing")
    await guest.says("0 links direct, 7 relayed")
    return hosting, guest


async def is_back_in_time(hosting, since):
    """`since` is how much the host had said as the line was cut."""
    is_back = lambda: re.search("(?s)guest dropped out.*guest came back", hosting.text()[since:])
    is_removed = lambda: "guest stayed away too long" in hosting.text()
    await until("the guest is back or removed", lambda: is_back() or is_removed())
    return not is_removed()


async def make_far(port, delay):
    """For group 54, this port is `delay` away. Gives when each message of that group's will get there."""
    arrivals = []

    async def carry(reader, writer, times):
        while sent := await reader.read(65536):
            times.append(time.monotonic() + delay)
            asyncio.get_running_loop().call_later(delay, writer.write, sent)

    async def far_away(reader, writer):
        # As for TCP's handshake.
        await asyncio.sleep(2 * delay)
        its_reader, its_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(reader, its_writer, arrivals), carry(its_reader, writer, []), return_exceptions=True)

    await asyncio.start_server(far_away, "127.0.0.1", 3341)
    nft(f"table ip far {{ chain out {{ type nat hook output priority -100; meta skgid 54 tcp dport {port} redirect to :3341; }}; }}")
    return arrivals


@known_issue
@takes(20)
async def a_player_far_from_its_relay_outlasts_an_outage():
    await make_far(3340, 0.15)
    hosting, _ = await race_behind_a_relay("setpriv", "--regid=54", "--clear-groups")
    since = len(hosting.text())
    nft("table ip cut { chain in { type filter hook input priority 0; meta l4proto tcp ct reply proto-src 3341 drop; }; }")
    await asyncio.sleep(9.5)
    nft("delete table ip cut")
    # A slow strike opens the window late and can save the seat by luck, so it must also be heard in what is left of 10.2 s.
    # This sleep and the line's delays are on one clock, so it counts round trips however busy the machine is.
    await asyncio.sleep(0.7)
    is_heard = re.search("(?s) 0 relayed.* [1-3] relayed", hosting.text()[since:])
    assert await is_back_in_time(hosting, since) and is_heard, "known issue D54"


async def keeps_dialling(answer):
    """Whether a guest dials its relay 25 times before it gives up, if a front gives each call this answer and hangs up, or with none holds it."""
    _, other_relay = await hide_and_crash()
    calls = []

    async def front(reader, writer):
        calls.extend(re.findall(rb"GET \S*/relay", await reader.read(4096)))
        if answer is None:
            await reader.read()
        else:
            writer.write(answer)
        writer.close()

    await asyncio.start_server(front, "127.0.0.1", 3341)
    guest = player("another", "join", other_relay)
    await until("it has dialled or given up", lambda: len(calls) >= 25 or guest.poll() is not None)
    assert calls
    return len(calls) >= 25


@test
async def a_relay_that_is_down_behind_a_forwarder_is_dialled_at_a_steady_pace():
    assert await keeps_dialling(b"")


@known_issue
async def a_relay_that_is_down_behind_a_front_that_answers_is_dialled_at_a_steady_pace():
    assert await keeps_dialling(b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"), "known issue D58"


@test
async def a_relay_that_is_down_behind_a_front_that_holds_the_call_is_dialled_at_a_steady_pace():
    assert await keeps_dialling(None)


@test
async def a_seat_outlasts_an_outage_behind_a_front_that_answers():
    hosting, _ = await race_behind_a_relay()
    since, calls = len(hosting.text()), []

    async def front(reader, writer):
        calls.extend(time.monotonic() for _ in re.findall(rb"GET \S*/relay", await reader.read(4096)))
        writer.write(b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    await asyncio.start_server(front, "127.0.0.1", 3341)
    nft("table ip front { chain out { type nat hook output priority -100; tcp dport 3340 redirect to :3341; }; }")
    outage = asyncio.create_task(asyncio.sleep(8.5))
    kill_relay()
    await until("it is dead", lambda: not subprocess.check_output(["ss", "-Htln", "sport = :3340"]))
    await relay()
    await outage
    nft("delete table ip front")
    # One that backs off may come in time by luck. Eight who don't make about a hundred calls in 3 s.
    assert sum(it > calls[-1] - 3 for it in calls) > 32
    assert await is_back_in_time(hosting, since)


@test
async def a_player_whose_router_forgets_its_relay_comes_back_on_any_system():
    hosting, guest = await race_behind_a_relay("env", f"LD_PRELOAD={preloading('not-linux')}")
    sockets = lambda: subprocess.check_output(["ss", "-Htnp", "dport = :3340"], text=True)
    ports = ",".join(set(re.findall(rf":(\d+) .*pid={guest.pid},", sockets())))
    since = len(hosting.text())
    nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop; }}; }}")
    # iroh's own ping gives the connection up after 15 s, which saves the seat only if its strike is slow.
    await asyncio.sleep(9)
    assert "guest came back" in hosting.text()[since:], "it waits for the forgotten connection"
    assert await is_back_in_time(hosting, since)


@test
async def a_guest_whose_disk_is_slow_to_wake_gets_its_own_seat_back():
    ticket = await player("host", "host", "--no-relay", "--no-link", "--players=2").says(TICKET)
    guest = player("guest", "join", ticket)
    await guest.says("You have seat 1")
    guest.crash()
    [card] = OUT.glob("guest/*/guest-1/heat-1/card")
    saved = card.read_bytes()
    card.unlink()
    os.mkfifo(card)
    again = player("again", "join", ticket, data="guest")
    # This opens once the guest has begun to read.
    with card.open("wb") as slow:
        await asyncio.sleep(5)
        slow.write(saved)
    await again.says("You have seat 1")


@test
async def a_rejoiner_passes_on_the_result_that_it_saved():
    hosting = player("host", "host", "--no-relay", "--no-link", "--players=2", "--seconds=3")
    ticket = await hosting.says(TICKET)
    await player("guest", "join", ticket).says("Result verified")
    await until("all have ended", lambda: not processes("--headless"))
    for file in [*OUT.glob("*/*/*/heat-1/over"), *OUT.glob("guest/*/*/heat-1/result.json")]:
        file.unlink()
    straggler = player("straggler", "join", ticket, data="guest")
    await straggler.says("You have seat")
    # Only a fresh result is passed on, and this machine may be slow.
    next(OUT.glob("host/*/host/heat-1/result.json")).touch()
    player("holder", "join", ticket, data="host")
    await straggler.says("Result verified")


@test
async def a_guest_outwaits_a_host_that_is_away_for_longer_than_a_handshake():
    hosting = player("host", "host", "--no-relay", "--no-link")
    ticket = await hosting.says(TICKET)
    await hosting.says("In the lobby")
    hosting.send_signal(signal.SIGSTOP)
    guest = player("guest", "join", ticket)
    await guest.says("Looking for the host")
    await asyncio.sleep(7)
    hosting.send_signal(signal.SIGCONT)
    await guest.says("In the lobby")


@test
@takes(45)
async def a_guest_that_crashed_long_ago_is_not_kept_in_a_race_that_is_over():
    hosting = player("host", "host", "--no-relay", "--no-link", "--players=4", "--seconds=6", "--races=2")
    ticket = await hosting.says(TICKET)
    guests = [player(name, "join", ticket) for name in ("ann", "bob", "cy")]
    for guest in guests:
        await guest.says("You have seat")
    for guest in guests:
        guest.crash()
    await hosting.says("Result verified.*\n(.*\n)*In the lobby")
    await until("the bots have ended", lambda: not processes("--bot"))
    # As a host that is still looking at the result, it tells of no next race at first.
    hosting.send_signal(signal.SIGSTOP)
    # Two who find each other in it are no sign that it is on.
    early, other = (player(f"early-{name}", "join", ticket, data=name) for name in ("ann", "cy"))
    await early.says("You have seat.*heat-1")
    hosting.send_signal(signal.SIGCONT)
    for guest in (early, other):
        await guest.says("In the lobby")
    hosting.press_enter()
    await early.says("You have seat.*heat-2")
    # So that this race, and the host's lobby with it, lasts.
    for bot in processes("--bot"):
        os.kill(bot, signal.SIGKILL)
    await player("late", "join", ticket, data="bob").says("the race has started without you")


@test
async def a_guest_rejoins_a_race_that_goes_on_without_its_host():
    hosting = player("host", "host", "--no-relay", "--no-link", "--players=2", "--seconds=200", "--races=2")
    ticket = await hosting.says(TICKET)
    guest = player("guest", "join", ticket)
    await guest.says("Racing")
    hosting.send_signal(signal.SIGSTOP)
    await guest.says("host stayed away too long")
    hosting.send_signal(signal.SIGCONT)
    await hosting.says("You have seat.*\n(.*\n)*In the lobby")
    guest.crash()
    # As on a disk that has long been full.
    for file in OUT.glob("guest/*/*/heat-1/*"):
        os.utime(file, (0, 0))
    again = player("again", "join", ticket, data="guest")
    await again.says("Racing")
    assert "heat-2" not in again.text()


async def a_racing_guest(*flags):
    ticket = await player("host", "host", "--no-relay", "--no-link", "--players=2", *flags).says(TICKET)
    guest = player("guest", "join", ticket)
    await guest.says("You have seat 1")
    return ticket, guest


@test
async def a_guest_that_crashed_before_it_had_the_card_need_not_give_its_name_again():
    ticket, guest = await a_racing_guest()
    guest.crash()
    shutil.rmtree(*OUT.glob("guest/*/guest-1/heat-1"))
    await Program("again", SKIDLINE, "join", ticket, "--headless", "--data", OUT / "guest").says("You have seat 1")


@test
async def a_latecomer_takes_no_seat_of_one_who_had_no_card_yet():
    ticket, guest = await a_racing_guest()
    guest.crash()
    [name] = OUT.glob("guest/*/guest-1/name")
    shutil.rmtree(name.with_name("heat-1"))
    late = player("late", "join", ticket, data="guest", called="late")
    assert await late.says("You have seat|not true|without you") == "without you"
    assert name.read_text() == "guest"
    await player("again", "join", ticket, data="guest").says("You have seat 1")


@test
async def a_guest_that_crashes_in_the_lobby_and_is_back_under_a_new_name_counts_once():
    hosting = player("host", "host", "--no-relay", "--no-link", "--players=3")
    ticket = await hosting.says(TICKET)
    mistyped = player("Bbo", "join", ticket, data="Bob", called="Bbo")
    await mistyped.says("In the lobby")
    mistyped.crash()
    player("Bob", "join", ticket)
    assert await hosting.says("In the lobby: host, Bob|Bots are taking") == "In the lobby: host, Bob"
    await player("Cy", "join", ticket).says("You have seat 2")


@test
async def a_guest_waits_for_its_last_process_to_die():
    ticket, guest = await a_racing_guest()
    guest.freeze()
    # And takes no seat meanwhile that died long ago on its machine.
    [own] = OUT.glob("guest/*/guest-1")
    for file in (shutil.copytree(own, own.with_name("guest-2")) / "heat-1").iterdir():
        os.utime(file, (0, 0))
    again = player("again", "join", ticket, data="guest")
    await asyncio.sleep(1)
    guest.crash()
    assert await again.says(r"guest-\d") == "guest-1"


@test
@takes(20)
async def a_launch_with_a_copy_of_the_folder_gives_way_to_the_guest_that_races():
    ticket, guest = await a_racing_guest("--seconds=15")
    await guest.says("Racing")
    shutil.copytree(OUT / "guest", OUT / "copy")
    again = player("again", "join", ticket, data="copy", called="guest")
    assert await again.says("You have seat|racing in this seat") == "racing in this seat"
    await guest.says("Result verified")
    assert "removed" not in guest.text()


@test
async def a_guest_waits_for_a_last_process_that_had_no_card():
    ticket, guest = await a_racing_guest()
    guest.freeze()
    shutil.rmtree(*OUT.glob("guest/*/guest-1/heat-1"))
    again = Program("again", *guest.args)
    await again.says("Looking for the host|without you")
    guest.crash()
    assert await again.says("You have seat|without you") == "You have seat"


@test
async def a_second_player_on_a_machine_takes_no_seat_that_is_in_use():
    ticket, _ = await a_racing_guest()
    second = player("second", "join", ticket, data="guest")
    assert await second.says("You have seat|without you") == "without you"


@test
async def a_host_and_a_guest_of_one_machine_get_their_own_seats_and_a_latecomer_neither():
    hosting = player("host", "host", "--no-relay", "--no-link", "--players=2", "--seconds=200")
    ticket = await hosting.says(TICKET)
    guest = player("guest", "join", ticket, data="host", called="guest")
    for first in (hosting, guest):
        await first.says("You have seat")
    for first in (hosting, guest):
        first.crash()
    # The guest seems to have written last.
    for file in OUT.glob("host/*/host/heat-1/*"):
        os.utime(file, (0, 0))
    late = player("late", "join", ticket, data="host", called="late")
    assert await late.says("You have seat|Looking for the host") == "Looking for the host"
    late.crash()
    for seat, name in enumerate(("host", "guest")):
        again = player(f"{name}-again", "join", ticket, data="host", called=name)
        assert await again.says(r"You have seat \d") == f"You have seat {seat}"


async def two_of_a_machine_are_killed(is_racing):
    """Gives the ticket. With no race, their disk is as if no card had come."""
    seats = f"--players={3 if is_racing else 4}"
    ticket = await player("host", "host", "--no-relay", "--no-link", seats, "--seconds=200").says(TICKET)
    first = player("first", "join", ticket, data="guest", called="first")
    await until("the first has its folder", lambda: list(OUT.glob("guest/*/guest-1/name")))
    second = player("second", "join", ticket, data="guest", called="second")
    for guest in (first, second):
        await guest.says("You have seat" if is_racing else "In the lobby")
    second.crash()
    first.crash()
    # The first seems to have written a moment later, whichever did.
    for folder, when in (("guest-1", 1001), ("guest-2", 1000)):
        for file in OUT.glob(f"guest/*/{folder}/heat-1/*"):
            os.utime(file, (when, when))
    return ticket


async def folder_that_the_second_of_two_takes(is_racing, *flags):
    ticket = await two_of_a_machine_are_killed(is_racing)
    for lock in list(OUT.glob("guest/*/guest-*/lock")):
        lock.unlink()
    Program("again", SKIDLINE, "join", ticket, "--headless", "--data", OUT / "guest", *flags)
    [lock] = await until("it takes a folder", lambda: list(OUT.glob("guest/*/guest-*/lock")))
    return lock.parent.name


@test
async def two_seats_that_one_machine_lost_are_told_apart_by_name():
    assert await folder_that_the_second_of_two_takes(True, "--name=second") == "guest-2"


@test
async def so_are_two_that_had_no_card_yet():
    assert await folder_that_the_second_of_two_takes(False, "--name=second") == "guest-2"


async def one_with_no_name_is_asked(is_racing):
    ticket = await two_of_a_machine_are_killed(is_racing)
    again = Program("again", SKIDLINE, "join", ticket, "--headless", "--data", OUT / "guest")
    assert await again.says('You have seat|Looking for the host|"first" and "second"') == '"first" and "second"'
    return ticket


@test
async def with_no_name_neither_is_taken_and_the_player_is_asked():
    ticket = await one_with_no_name_is_asked(True)
    await player("named", "join", ticket, data="guest", called="second").says("You have seat.*guest-2")


@test
async def nor_is_either_if_they_had_no_card_yet():
    await one_with_no_name_is_asked(False)


async def read_a_result_slowly(seconds):
    ticket, guest = await a_racing_guest("--seconds=3")
    await guest.says("Result verified")
    await until("all have ended", lambda: not processes("--headless"))
    [result] = OUT.glob("guest/*/guest-1/heat-1/result.json")
    result.with_name("over").unlink()
    # Whoever opens a file waits until its lease is given up.
    asked = []
    signal.signal(signal.SIGIO, lambda *_: asked.append(True))
    with result.open() as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        again = player("again", "join", ticket, data="guest")
        await until("it reads the result", lambda: asked)
        await until("the read is through", lambda t=time.monotonic(): time.monotonic() > t + seconds)
    first = await again.says("Result verified|You have seat")
    assert await again.says("Result verified|record of abandonment") == "Result verified"
    return first


@test
async def a_saved_result_is_shown_though_it_is_slow_to_read():
    assert await read_a_result_slowly(2.5) == "Result verified"


@test
@takes(35)
async def a_saved_result_that_comes_late_ends_the_rejoin():
    await read_a_result_slowly(30)


@known_issue
@takes(40)
async def a_saved_result_is_shown_however_slow_it_is_to_read():
    assert await read_a_result_slowly(30) == "Result verified", "known issue D49"


@test
@takes(20)
async def a_guest_whose_folder_cannot_be_listed_enters_no_race_that_it_has_left():
    ticket, guest = await a_racing_guest("--seconds=15", "--races=2")
    await guest.says("Racing")
    guest.send_signal(signal.SIGINT)
    await until("it has left", lambda: guest.poll() is not None)
    os.environ["UNLISTED"] = "guest-1"
    os.environ["LD_PRELOAD"] = preloading("unlisted")
    assert await player("again", "join", ticket, data="guest").says(r"heat-\d") == "heat-2"


@test
@takes(50)
async def a_feed_that_restarts_with_the_result_gives_it_to_its_spectators():
    flags = ["--no-relay", "--server", await serve(), "--players=2", "--seconds=12"]
    ticket = await player("host", "host", *flags).says(TICKET)
    guest = player("guest", "join", ticket, "--feed")
    fan = Program("fan", SKIDLINE, "watch", await guest.says(FOLLOW), "--headless")
    await fan.says("Fed by")
    guest.crash()
    fan.send_signal(signal.SIGSTOP)
    await until("the race has ended", lambda: processes("--headless") == [fan.pid])
    shutil.copy(*OUT.glob("host/*/host/heat-1/result.json"), *OUT.glob("guest/*/guest-1/heat-1"))
    await player("again", "join", ticket, "--feed", data="guest").says("Result verified")
    fan.send_signal(signal.SIGCONT)
    await fan.says("Result verified")


@test
@takes(30)
async def a_spectator_that_is_paused_while_the_introducer_is_silent_is_fed_again():
    flags = ["--no-relay", "--server", await serve(), "--feed", "--players=1", "--seconds=25"]
    follow = await player("host", "host", *flags).says(FOLLOW)
    fan = Program("fan", SKIDLINE, "watch", follow, "--headless")
    await fan.says("from frame")
    for pid in (*processes("serve"), fan.pid):
        os.kill(pid, signal.SIGSTOP)
    await asyncio.sleep(14)
    fan.send_signal(signal.SIGCONT)
    await fan.says("Result verified")


@test
async def a_host_gives_out_no_card_while_its_disk_may_yet_take_it():
    ticket = await player("host", "host", "--no-relay", "--no-link", "--players=2").says(TICKET)
    heat = next(OUT.glob("host/*")) / "host/heat-1"
    heat.mkdir(parents=True)
    os.mkfifo(heat / "roster.json")
    began = time.monotonic()
    await player("guest", "join", ticket).says("You have seat")
    assert time.monotonic() - began >= 4, "a crash would have cost the host a seat in a race that runs"


@test
async def a_host_starts_no_processes_on_a_guests_machine_by_a_link():
    hosting = await Host(await serve()).enter()
    guest = player("guest", "join", hosting.link)
    await hosting.post((await hosting.next_hello())[0], bytes([FILLING, 7]))
    await guest.says("Bots are taking")
    assert processes("--bot") == []


@test
@takes(30)
async def a_bot_starts_no_bots_and_does_not_wait_for_ever():
    hosting = await Host(await serve()).enter()
    bot = player("bot", "join", hosting.link, "--bot")

    async def fill():
        while True:
            await hosting.post((await hosting.next_hello())[0], bytes([FILLING, 7]))

    filling = asyncio.create_task(fill())
    await bot.says("Bots are taking")
    assert processes("--bot") == [bot.pid]
    await bot.says("the race has not started")
    filling.cancel()


@test
async def a_host_shows_no_guest_other_names():
    hosting = await Host(await serve()).enter()
    guests, players = [player(name, "join", hosting.link) for name in ("Ann", "Bob", "Cat")], {}
    while len(players) < 3:
        key, version, name, rest = await hosting.next_hello()
        players[key] = (name, rest)
    build = version.split(" with ")[0]
    for own, key in enumerate(players):
        names, (a, b) = [name for name, _ in players.values()], [it for it in range(3) if it != own]
        names[a], names[b] = names[b], names[a]
        seats = b"".join(sized(name) + rest for name, (_, rest) in zip(names, players.values()))
        await hosting.post(key, bytes([START]) + sized(f"{hosting.room}-1") + b"\1\5" + sized(build) + b"\0\3" + seats)
    for guest in guests:
        await guest.says("the host's card is not true")


@test
async def a_guest_that_keeps_its_share_of_the_seed_back_is_left_out_and_the_rest_are_told():
    hosting = host("--players=3", "--seats=3", "--seconds=3")
    guest = player("guest", "join", await hosting.says(TICKET))
    await (await Guest(await hosting.says(LINK)).enter()).is_told(CALLING)
    await guest.says("drawn the track 2 times")
    await guest.says("Result verified.* 2 of 2")


@test
async def friends_chat_by_the_ticket_and_the_link_and_a_pipe_is_sent_to_nobody() -> None:
    hosting = host("--seats=3", "--seconds=3", "--races=2", is_fitted=True)
    keyboards, guests = {}, {}
    for name, way in (("ann", TICKET), ("bob", LINK)):
        keyboards[name], terminal = os.openpty()
        flags = ["--headless", "--races=2", "--name", name, "--data", OUT / name]
        guests[name] = Program(name, SKIDLINE, "join", await hosting.says(way), *flags, stdin=terminal)
    everyone = [hosting, *guests.values()]
    for name, keyboard in keyboards.items():
        # Nothing tells a terminal when the others are linked.
        async with asyncio.timeout(60):
            while not all(f"<{name}> hello" in it.text() for it in everyone):
                os.write(keyboard, b"hello\n")
                await asyncio.sleep(1)
    hosting.stdin.write(b"secret")
    hosting.press_enter()
    for racer in everyone:
        await racer.says("(?s)Result verified.*Result verified")
    [delays] = {tuple(re.findall(r"input delay is (\d+)", it.text())) for it in everyone}
    assert min(delays) < "6", "neither race was fitted to one machine"
    assert not any("secret" in it.text() for it in everyone)


@test
async def a_guest_rejoins_with_the_input_delay_of_its_card() -> None:
    hosting = player("host", "host", "--no-relay", "--no-link", "--players=2", "--seats=4", "--seconds=200", "--input-delay=3")
    ticket = await hosting.says(TICKET)
    guest = player("guest", "join", ticket)
    await guest.says("Racing")
    guest.crash()
    await player("again", "join", ticket, data="guest").says("(?s)input delay is 3 frames.*Racing")


@test
async def a_couch_that_leaves_a_full_grid_is_last_on_every_screen() -> None:
    hosting = host("--feed", "--players=3", "--grid=8", "--guests=1", "--kart=cruiser", "--seconds=12")
    ticket, follow = await hosting.says(TICKET), await hosting.says(FOLLOW)
    friend, leaver = player("friend", "join", ticket), player("leaver", "join", ticket, "--guests=2")
    fan = Program("fan", SKIDLINE, "watch", follow, "--headless")
    await leaver.says("Racing")
    leaver.send_signal(signal.SIGINT)
    [order] = {await it.says(r"(?s)  1\. .*  8\. [^\n]*\n") for it in (hosting, friend, fan)}
    names = re.findall(r"\d\. (.*)", order)
    assert sorted(names[5:]) == ["leaver", "leaver +1", "leaver +2"], order
    assert {"host", "host +1", "friend"} < set(names) and order.count("(bot)") == 2, order
    [heat] = OUT.glob("host/*/host/heat-1")
    await until("the host has ended", lambda: hosting.poll() is not None)
    said = subprocess.check_output([SKIDLINE, "verify", heat / "result.json", "--roster", heat / "roster.json"], text=True)
    assert "guest 1 of seat 0" in said, said
    subprocess.run([SKIDLINE, "replay", heat, "--roster", heat / "roster.json"], check=True)


@test
async def one_who_knows_only_the_rooms_name_gets_no_link_in_the_lobby() -> None:
    guest = await Guest(await host().says(LINK)).enter()
    await guest.describe(guest.host, OFFER, os.urandom(8), offer("ufrag"))
    with contextlib.suppress(TimeoutError):
        assert not await guest.read(ANSWER, seconds=3), "it has the host's address"
    await guest.is_told(GATHERING)
    await guest.read(OFFER)


@test
async def twelve_race_by_the_ticket_and_the_link():
    hosting = host("--players=10", "--seats=12", "--seconds=3")
    ways = [await hosting.says(TICKET)] * 7 + [await hosting.says(LINK)] * 2
    for racer in [hosting, *(player(f"guest{at}", "join", way) for at, way in enumerate(ways))]:
        await racer.says("Result verified.* of 12")


@test
async def heavy_loss_as_connections_open_aborts_nobody() -> None:
    nft("table inet loss { chain in { type filter hook input priority 0; meta l4proto udp numgen random mod 10 < 3 drop; }; }")
    hosts = [player(f"host{at}", "host", "--no-relay", "--no-link", "--players=6", "--seats=6") for at in range(4)]
    tickets = [await it.says(TICKET) for it in hosts]
    guests = [player(f"guest{at}", "join", ticket) for at, ticket in enumerate(tickets * 5)]
    await until("a race is on", lambda: any("Racing" in it.text() for it in guests))
    await asyncio.sleep(10)
    assert not [it.name for it in hosts + guests if "panicked" in it.text()]


@test
async def a_guest_that_is_paused_in_a_busy_lobby_gets_its_seat():
    hosting = host()
    guest = player("guest", "join", await hosting.says(TICKET))
    await guest.says("In the lobby")
    other = await Guest(await hosting.says(LINK)).enter()
    guest.send_signal(signal.SIGSTOP)
    for count in range(150):
        await other.post(other.host, other.hello(f"n{count}"))
        await asyncio.sleep(0.03)
    guest.send_signal(signal.SIGCONT)
    await other.ask(other.host, other.hello("last"), lambda it: b"last" in it and b"guest" in it)
    await guest.says("In the lobby: .*last")
    hosting.press_enter()
    await guest.says("You have seat")


@test
async def a_guest_that_is_paused_until_its_connection_is_lost_knocks_again():
    hosting = host()
    guest = player("guest", "join", await hosting.says(TICKET))
    await guest.says("In the lobby")
    await hosting.says("host, guest\n")
    guest.send_signal(signal.SIGSTOP)
    await hosting.says("host, guest\nIn the lobby: host\n")
    guest.send_signal(signal.SIGCONT)
    await guest.says("In the lobby.*\n(.*\n)*In the lobby")


@test
async def a_host_that_crashed_at_the_start_still_gives_out_the_card():
    hosting = host("--players=2")
    guest = await Guest(await hosting.says(LINK)).enter()
    card = await guest.is_told(START)
    await hosting.says("You have seat")
    hosting.crash()
    # Whatever the first process sent it is lost.
    await guest.socket.close()
    await player("again", "join", await hosting.says(TICKET), data="host").says("You have seat 0")
    await Visitor.enter(guest)
    assert await guest.is_told(START) == card


@test
async def two_who_have_each_restarted_find_each_other_with_no_relay():
    hosting = player("host", "host", "--no-relay", "--no-link", "--players=2")
    ticket = await hosting.says(TICKET)
    guest = player("guest", "join", ticket)
    for first in (hosting, guest):
        await first.says("7 links direct")
        first.crash()
        await player(f"{first.name}-again", "join", ticket, data=first.name).says("7 links direct")


@test
async def a_guest_rejoins_its_own_seat_and_not_one_that_died_earlier_on_its_machine():
    ticket = await player("host", "host", "--no-relay", "--no-link", "--players=3").says(TICKET)
    ann = player("ann", "join", ticket, data="pc", called="ann")
    await ann.says("In the lobby")
    bob = player("bob", "join", ticket, data="pc", called="bob")
    await ann.says("Racing")
    ann.crash()
    await bob.says("ann stayed away too long")
    bob.crash()
    again = Program("again", SKIDLINE, "join", ticket, "--headless", "--data", OUT / "pc")
    assert await again.says(r"You have seat \d") == "You have seat 2"


@test
async def a_hosts_link_outlasts_its_server():
    hosting = host()
    link = await hosting.says(LINK)
    await (await Guest(link).enter()).is_told(GATHERING)
    # A host that is slow to reach its server starts a second, which ends at once.
    [server] = await until("there is one server", lambda: len(found := processes("serve")) == 1 and found)
    os.kill(server, signal.SIGKILL)
    await until("another server is there", lambda: set(processes("serve")) - {server}, seconds=30)
    await player("guest", "join", link).says("In the lobby")


@test
async def a_host_that_crashed_hosts_anew_at_the_same_port():
    flags = ["--no-relay", "--listen=127.0.0.1:27080", "--page", OUT / "page"]
    first = player("first", "host", *flags)
    waiting = await Guest(await first.says(LINK)).enter()
    first.crash()
    link = await player("second", "host", *flags).says(LINK)
    await player("guest", "join", link).says("In the lobby")
    await waiting.socket.close()


@test
async def a_host_gives_no_link_to_a_port_that_something_else_has():
    with socket.create_server(("127.0.0.1", 27080)):
        hosting = player("host", "host", "--no-relay", "--listen=127.0.0.1:27080", "--page", OUT / "page")
        await hosting.says("the link's server did not start.*in use")


@test
async def a_stun_server_is_found_once_its_name_can_be_looked_up():
    hosts = OUT / "hosts"
    hosts.touch()
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    with socket.socket(type=socket.SOCK_DGRAM) as stun:
        stun.bind(("127.0.0.1", 3478))
        os.environ["SKIDLINE_LOG"] = "warn"
        await host("--ice=stun:stun.test:3478").says("stun.test:3478: its name was not found")
        hosts.write_text("127.0.0.1 stun.test\n")
        await until("it asks that server", lambda: select.select([stun], [], [], 0)[0])


@test
async def a_guest_by_the_link_keeps_its_seat_while_its_new_links_open():
    hosting = player("host", "host", "--no-relay", "--server", await serve(), "--players=2", "--seconds=200")
    link = await hosting.says(LINK)
    guest = player("guest", "join", link)
    await guest.says("Racing: 7 links")
    since = len(hosting.text())
    nft("table inet slow { chain out { type filter hook output priority 0; meta skgid 54 meta l4proto udp drop; }; }")
    guest.crash()
    await asyncio.sleep(7)
    Program("again", "setpriv", "--regid=54", "--clear-groups", *guest.args)
    # As long as ICE, DTLS and SCTP can take at 130 ms, with some loss.
    await asyncio.sleep(4.5)
    nft("delete table inet slow")
    assert await is_back_in_time(hosting, since)


@known_issue
async def a_far_guest_by_the_link_keeps_its_seat_if_it_is_back_at_the_last_moment():
    server = await serve()
    hosting = player("host", "host", "--no-relay", "--server", server, "--players=2", "--seconds=200")
    guest = player("guest", "join", await hosting.says(LINK))
    await guest.says("Racing: 7 links")
    arrivals, since = await make_far(int(re.search(r":(\d+)", server).group(1)), 0.13), len(hosting.text())
    guest.crash()
    crashed = time.monotonic()
    await asyncio.sleep(9.6)
    Program("again", "setpriv", "--regid=54", "--clear-groups", *guest.args)
    await until("it has called", lambda: arrivals)
    # A slow strike can save the seat by luck. So its request, its key and a letter must also have arrived within 10.2 s.
    assert await is_back_in_time(hosting, since) and sum(it < crashed + 10.2 for it in arrivals) >= 3, "known issue R408"


@test
@takes(45)
async def a_seat_stays_for_a_rival_whose_line_takes_long_over_the_replay():
    hosting = host("--players=2", "--seconds=3")
    rival = await Guest(await hosting.says(LINK)).enter()
    await rival.is_told(START)
    rival.room += "-replay-1"
    await Visitor.enter(rival)
    for _ in range(60):
        assert hosting.poll() is None, "it has gone while it was asked"
        await rival.ask(rival.host, b"\0", bool)
        await asyncio.sleep(0.4)


@known_issue
async def a_guest_by_the_link_who_restarts_gets_back_in_with_the_server_dead():
    hosting = player("host", "host", "--no-relay", "--server", await serve(), "--players=2", "--seconds=200")
    link = await hosting.says(LINK)
    guest = player("guest", "join", link)
    await guest.says("Racing")
    os.kill(*processes("serve"), signal.SIGKILL)
    since = len(hosting.text())
    guest.crash()
    player("again", "join", link, data="guest")
    assert await is_back_in_time(hosting, since), "known issue R329"


@test
async def a_player_who_hides_outlasts_the_death_of_its_relay():
    await relay(3342)
    hosting, guest = await race_behind_a_relay(host_flags=["--spare-relay", SPARE], guest_flags=["--trust-relay", SPARE])
    since = len(hosting.text())
    kill_relay()
    assert await is_back_in_time(hosting, since)
    # It remembers that it trusted the spare.
    since = len(hosting.text())
    guest.crash()
    again = player("again", "join", await hosting.says(TICKET), data="guest")
    assert await is_back_in_time(hosting, since)
    assert f"pid={again.pid}," not in subprocess.check_output(["ss", "-Huanp"], text=True), "it has a UDP socket"


@known_issue
async def a_player_who_hides_outlasts_the_death_of_its_only_relay():
    hosting, _ = await race_behind_a_relay()
    kill_relay()
    assert await is_back_in_time(hosting, len(hosting.text())), "known issue R302"


@test
async def a_spare_relay_that_is_not_trusted_learns_no_address():
    nft("table ip spy { chain out { type filter hook output priority 0; meta skgid 54 tcp dport 3342 counter; tcp dport 3342 counter; }; }")
    hosting, guest = await race_behind_a_relay("setpriv", "--regid=54", "--clear-groups", host_flags=["--spare-relay", SPARE])
    await guest.says("you have no spare relay")
    kill_relay()
    await hosting.says("guest stayed away too long")
    by_hiders, by_all = re.findall(r"packets (\d+)", subprocess.check_output(["nft", "list", "table", "ip", "spy"], text=True))
    assert int(by_hiders) == 0 < int(by_all)


@test
async def silent_connections_keep_nobody_from_the_introducer():
    server = await serve(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)))
    seat = await Visitor(server, "room").enter()
    await seat.ask(seat.key, b"here", bool)
    silent = [socket.create_connection(("127.0.0.1", int(server.rsplit(":", 1)[1]))) for _ in range(200)]
    restarted = await Visitor(server, "room").enter()
    await restarted.post(seat.key, b"back")
    while await seat.read() != (restarted.key, b"back"):
        pass
    del silent


@test
async def a_sound_races_own_trace_passes_the_check():
    hosting = player("host", "host", "--no-relay", "--no-link", "--players=1", "--seconds=3", "--trace")
    await hosting.says("Result verified")
    await until("the host has ended", lambda: hosting.poll() is not None)
    subprocess.run([SKIDLINE, "check", *OUT.glob("host/*/host/heat-1")], check=True)


@test
@takes(20)
async def a_spectator_shows_a_result_that_it_cannot_save_and_fails_if_it_has_none():
    follow = await host("--feed", "--players=1", "--seconds=15").says(FOLLOW)
    unsaved = Program("unsaved", SKIDLINE, "watch", follow, "--headless", "--result", OUT / "nowhere/result.json")
    ended = Program("ended", SKIDLINE, "watch", follow, "--headless")
    await ended.says("Fed by")
    ended.terminate()
    await until("it has ended", lambda: ended.poll() is not None)
    await unsaved.says("Result verified")
    assert ended.returncode == 1


@test
@takes(30)
async def a_spectator_whose_disk_is_stuck_shows_the_result_and_ends():
    follow = await host("--feed", "--players=1", "--seconds=15").says(FOLLOW)
    os.mkfifo(OUT / "result.json")
    fan = Program("fan", SKIDLINE, "watch", follow, "--headless", "--result", OUT / "result.json")
    await fan.says("Fed by")
    await fan.says("Result verified")
    await until("it has ended", lambda: fan.poll() is not None)


@test
async def a_second_launch_has_the_seat_of_a_frozen_guest():
    ticket, guest = await a_racing_guest()
    await guest.says("Racing")
    guest.send_signal(signal.SIGSTOP)
    await player("again", "join", ticket, data="guest").says("You have seat 1")


@test
async def a_frozen_guest_that_wakes_ends_no_race_for_the_launch_that_replaced_it():
    ticket, guest = await a_racing_guest("--seconds=200")
    await guest.says("Racing")
    guest.send_signal(signal.SIGSTOP)
    second = player("second", "join", ticket, data="guest")
    await second.says("Racing")
    guest.send_signal(signal.SIGCONT)
    await until("the first has ended", lambda: guest.poll() is not None)
    second.crash()
    assert await player("third", "join", ticket, data="guest").says("You have seat 1|Waiting for the host") == "You have seat 1"


@test
async def nor_does_one_that_never_hears_of_that_launch():
    _, guest = await a_racing_guest("--seconds=200")
    await guest.says("Racing")
    guest.send_signal(signal.SIGSTOP)
    # On a network of its own, so that no rival can tell of it.
    await Program("second", "unshare", "--net", *guest.args).says("You have seat")
    guest.send_signal(signal.SIGCONT)
    await until("the first is back or removed", lambda: re.search("guest (came back|stayed away)", (OUT / "host.log").read_text()))
    guest.send_signal(signal.SIGINT)
    await until("the first has ended", lambda: guest.poll() is not None)
    assert not list(OUT.glob("guest/*/guest-1/heat-1/over"))


@test
async def one_that_is_closed_with_nobody_to_hear_it_makes_way_for_the_next_launch():
    link = await host("--players=2", "--seconds=200").says(LINK)
    words = [SKIDLINE, "join", link, "--headless", "--name=guest", "--data", OUT / "guest"]
    guest = Program("guest", "setpriv", "--regid=54", "--clear-groups", *words)
    await guest.says("Racing")
    guest.send_signal(signal.SIGSTOP)
    second = Program("second", *words)
    await second.says("Racing")
    nft("table inet cut { chain out { type filter hook output priority 0; meta skgid 54 drop; }; }")
    guest.send_signal(signal.SIGCONT)
    guest.send_signal(signal.SIGINT)
    assert await guest.says("another window|You left|Too few") == "another window"
    await until("the first has ended", lambda: guest.poll() is not None)
    second.crash()
    await Program("third", *words).says("You have seat 1")


@known_issue
async def a_launch_beside_a_woken_guest_is_told_the_truth():
    ticket, guest = await a_racing_guest("--seconds=200")
    await guest.says("Racing")
    guest.send_signal(signal.SIGSTOP)
    second = Program("second", "unshare", "--net", *guest.args)
    await second.says("You have seat")
    guest.send_signal(signal.SIGCONT)
    second.crash()
    third = player("third", "join", ticket, data="guest")
    assert await third.says("You have seat 1|racing in this seat|without you") != "without you", "known issue D863"


@test
async def a_second_launch_is_kept_out_though_its_folder_knows_of_no_race():
    ticket, guest = await a_racing_guest()
    await guest.says("Racing")
    shutil.copytree(OUT / "guest", OUT / "copy", ignore=shutil.ignore_patterns("heat-*", "bot-*"))
    again = player("again", "join", ticket, data="copy", called="guest")
    assert await again.says("is racing in this seat|You have seat") != "You have seat", "it has bound the key"


@test
async def a_result_is_printed_while_the_racers_stay_for_a_stuck_disk():
    _, guest = await a_racing_guest("--seconds=8")
    [heat] = OUT.glob("guest/*/guest-1/heat-1")
    os.mkfifo(heat / "result.json.partial")
    # The count of rollbacks comes at the end of the stay.
    assert await guest.says("Result verified|rollbacks") == "Result verified"


@test
@takes(20)
async def a_spectator_follows_two_racers():
    hosting = host("--feed", "--players=2", "--seconds=15")
    guest = player("guest", "join", await hosting.says(TICKET), "--feed")
    follows = [await it.says(FOLLOW) for it in (hosting, guest)]
    await Program("fan", SKIDLINE, "watch", *follows, "--headless").says("Result verified")


if sys.argv[1:]:
    network()
    asyncio.run(TESTS[sys.argv[1]]())
else:
    print(*sorted(TESTS, key=lambda name: -SECONDS.get(name, 0)))
