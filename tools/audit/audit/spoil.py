"""Spoils good records, in at least one way for each check, and demands that the check notices."""

import copy
import json
import subprocess
from collections.abc import Callable

from . import draw, figures, finish, promises, voting, wire
from .log import Invalid, verify
from .record import SECOND, Record, only

NETWORK = {"region": [0] * 8, "delay_ms": [[20]], "jitter_ms": 10, "loss": 0.02, "duplicate": 0.02, "corrupt": 0.01}

IDLE_STRIKE = {"strike_out": {"after": 0, "out": 0, "kept": 0, "short": 0}}


def scenario(name, seconds, *faults):
    return {
        "name": name,
        "seconds": seconds,
        "game": {"state_bytes": 0, "presses_per_s": 3},
        "network": NETWORK,
        "fault": list(faults),
    }


def kill(seat, at_s, for_s):
    return {"kind": "kill", "seats": [seat], "at_s": at_s, "for_s": for_s, "disk": "empty"}


# Seat 5 rejoins, 6 diverges and 7 comes back too late. The other five are steady.
EVENTFUL = scenario(
    "eventful", 24, kill(5, 3.0, 2.0), {"kind": "diverge", "seats": [6], "at_s": 7.0}, kill(7, 1.0, 14.0)
)
VOID = scenario("void", 8, {"kind": "lie", "lie": "equivocate", "seats": [7], "at_s": 3.0})
QUEUED = scenario("queued", 10, {"kind": "transfer", "seats": [7], "at_s": 1.0, "for_s": 2.0, "direction": "out"})
QUEUED["seat"] = [{"seat": 7, "queue_ms": 600}]
# Seats 4 to 6 are struck. Then 7 leaves, and is needed to the end.
STRUCK = scenario("struck", 8, kill(5, 2.5, 60.0) | {"seats": [4, 5, 6]}, {"kind": "quit", "seats": [7], "at_s": 4.0})
ABANDONED = scenario("abandoned", 12, {"kind": "kill", "seats": [4, 5, 6, 7], "at_s": 5.0})
# At the finish the game of seat 6 has hung, and seat 7 is cut off for a while.
AWAY = scenario(
    "away",
    8,
    {"kind": "hitch", "seats": [6], "at_s": 3.0, "for_s": 60.0},
    {"kind": "cut", "seats": [7], "at_s": 6.0, "for_s": 6.0},
)
# So many are paused at once that the other two can't tell whose lines have failed.
FROZEN = scenario("frozen", 8, {"kind": "pause", "seats": [2, 3, 4, 5, 6, 7], "at_s": 3.0, "for_s": 0.5})
GOOD = (EVENTFUL, VOID, QUEUED, STRUCK, ABANDONED, AWAY, FROZEN)
# Three seats that fall silent at once leave the verdicts undecided, and so bring about halts and a strike.
# Later one of them is out at the finish.
PROXIED = scenario(
    "spoiled", 12, kill(5, 3.0, 2.0) | {"seats": [3, 4, 5]}, {"kind": "cut", "seats": [3], "at_s": 10.0, "for_s": 6.0}
)
NONSENSE = "ab" * 32


def line(race, seat, kind, index=0):
    return only(race.traces[seat], kind)[index]


def change(seat, kind, index=0, **fields):
    return lambda race: line(race, seat, kind, index).update(fields)


def drop(seat, kind, index=0):
    return lambda race: race.traces[seat].remove(line(race, seat, kind, index))


def everywhere(kind, which, **fields):
    """Changes a line for all seats alike, which comparing them with one another can't notice."""

    def spoil(race):
        for event in (event for trace in race.traces for event in only(trace, kind)):
            if which.items() <= event.items():
                event.update(fields)

    return spoil


def flip_input(race):
    for settle in (settle for trace in race.traces for settle in only(trace, "settle") if settle["frame"] == 50):
        settle["inputs"][1] ^= 1


def load_when_healthy(race):
    settle = line(race, 0, "settle", 120)
    race.traces[0].insert(
        race.traces[0].index(settle) + 1, {**settle, "ev": "load", "why": "repair", "signers": [0, 1, 2, 3, 4]}
    )


def spare_the_divergent(race):
    everywhere("ruling", {"seat": 6}, frame=10_000)(race)
    for settle in (settle for trace in race.traces for settle in only(trace, "settle")):
        settle["inputs"][6] = settle["inputs"][6] or 0


def retime(fault, seconds):
    def spoil(race):
        on, off = (line for line in race.fault_times if line["fault"] == fault)
        off["t"] = line(race, race.faults[fault]["seats"][0], "start", 1)["t"] = on["t"] + seconds * SECOND

    return spoil


def uncertify(race):
    for trace in race.traces:
        trace[:] = [event for event in trace if (event["ev"], event.get("frame")) != ("checkpoint", 120)]


def keep_waiting(race):
    race.faults[:] = [{"kind": "lie", "lie": "whisper", "seats": [7]}]
    line(race, 0, "end")["t"] += 16 * SECOND


def race_on_unruled(race):
    """A decision that goes unrecorded for over an interval, in a race with no later ruling, certificate or result."""
    race.results.clear()
    for trace in race.traces:
        trace[:] = [event for event in trace if event["ev"] not in ("ruling", "checkpoint")]


def first_claim(race):
    return next(line["claim"] for line in race.replays[0] if "claim" in line)


def drop_unjudged(race):
    """Every screen drops one input of a bystander and says so, though no juror lacked it."""
    for trace in race.traces:
        for settle in [settle for settle in only(trace, "settle") if settle["frame"] == 30]:
            settle["inputs"][1] = None
            trace.insert(trace.index(settle), {"t": settle["t"], "ev": "drop", "seat": 1, "frame": 30, "frames": 1})


def drop_when_held(held_s: float, woken_s: float, after_s: float = 0, delay_ms: int = 20) -> Callable[[Record], None]:
    """The bystander says that it was held, from when it signed that input. Another seat was once woken late."""

    def spoil(race: Record) -> None:
        drop_unjudged(race)
        race.scenario["network"]["delay_ms"] = [[delay_ms]]
        signed = next(event["t"] for event in only(race.traces[1], "input") if event["frame"] == 30)
        race.traces[1].append({"t": signed + (after_s + held_s) * SECOND, "ev": "held", "us": held_s * SECOND})
        line(race, 0, "end")["wake_late_us"] = {"max": woken_s * SECOND}

    return spoil


def report_late(race):
    race.traces[0].append(line(race, 0, "drop"))


def remove_all_as(why):
    def spoil(race):
        for decision in (decision for made in race.log.records.values() for decision in made):
            decision.update({"why": why} if decision["change"] == "remove" else {})

    return spoil


def keep_out(race):
    everywhere("ruling", {"kind": "readmit"}, frame=999)(race)


def race_past_the_strike(race):
    _, after, _ = race.log.strikes[0]
    line(race, 0, "settle", after + 1)["inputs"][5] = 0


def drop_past_the_strike(race):
    settle = line(race, 0, "settle", race.log.strikes[0][1] + 1)
    race.traces[0].insert(race.traces[0].index(settle), settle | {"ev": "drop", "seat": 5, "frames": 1})


def take_the_warning_down(race):
    race.traces[0].append({"ev": "unblocked", "t": line(race, 0, "blocked")["t"] + 5 * SECOND})


def take_a_delay(race):
    race.traces[0].append({"ev": "delay", "t": line(race, 0, "settle", 30)["t"], "frames": 7})


def cut_the_replays_short(race):
    race.signed = {key: cells for key, cells in race.signed.items() if key[2] < max(race.log.records) - 10}


def record_a_removal(race):
    race.longest_log.records[100] = [{"seat": 0, "change": "remove", "frame": 101, "why": "timed_out"}]


def outstay(seconds, is_spare=False):
    def spoil(race):
        line(race, 7, "end").update(t=race.spell(1)[0] + seconds * SECOND)
        if is_spare:
            race.faults[0]["seats"] = []

    return spoil


def rank_first(seat):
    return lambda race: (
        race.statement["ranking"].sort(key=lambda other: other != seat) or race.statement.update(removed=[])
    )


def fork_on_a_slow_line(race):
    race.faults[:] = [{"kind": "lie", "lie": "equivocate", "seats": [7]}, {"kind": "clock", "seats": []}]
    race.faults.append({"kind": "delay", "ms": 400, "seats": [7]})


def pause_in_two_groups(race: Record) -> None:
    race.faults.append(race.faults[0] | {"seats": [race.faults[0]["seats"].pop()]})
    race.fault_times += [line | {"fault": 1, "t": line["t"] - 2 * SECOND} for line in race.fault_times]


def delay_before_the_pause(race: Record) -> None:
    race.traces[0].insert(1, {"ev": "delay", "t": race.spell(0)[0] - SECOND, "frames": 7})


def stay_cut_off(race: Record) -> None:
    race.fault_times[:] = [line for line in race.fault_times if line["on"]]


def forfeit_as(**fields: object) -> Callable[[Record], None]:
    return lambda race: race.log.records[race.statement["frame"] + 1][0].update(fields)


def give_up_at_once(race):
    change(7, "end", outcome="no_quorum", t=race.spell(2)[0] + SECOND)(race)


FOLDERS = [
    (finish.the_absent_keep_no_place, AWAY, lambda race: race.statement.update(removed=[])),
    (finish.the_absent_keep_no_place, AWAY, stay_cut_off),
    (promises.the_punctual_return, AWAY, lambda race: race.statement["removed"].append(7)),
    (promises.records_follow_from_the_marks, AWAY, forfeit_as(seat=0)),
    (promises.records_follow_from_the_marks, AWAY, forfeit_as(frame=1)),
    (promises.good_lines_keep_the_fixed_delay, FROZEN, lambda race: race.faults[0]["seats"].pop()),
    (promises.good_lines_keep_the_fixed_delay, FROZEN, pause_in_two_groups),
    (promises.good_lines_keep_the_fixed_delay, FROZEN, delay_before_the_pause),
    (promises.a_slow_line_hides_no_fork, EVENTFUL, fork_on_a_slow_line),
    (promises.nobody_is_last_for_giving_up, EVENTFUL, give_up_at_once),
    (promises.places_follow_from_the_line, EVENTFUL, rank_first(7)),
    (promises.quitters_keep_no_place, STRUCK, rank_first(7)),
    (promises.settled_frames_are_final, STRUCK, race_past_the_strike),
    (promises.settled_frames_are_final, STRUCK, drop_past_the_strike),
    (promises.all_count_the_same_inputs, STRUCK, drop_past_the_strike),
    (promises.leaving_costs_no_result, STRUCK, lambda race: race.results.clear()),
    (promises.leavers_are_let_go, STRUCK, outstay(81)),
    (promises.leavers_are_let_go, STRUCK, outstay(21, is_spare=True)),
    (promises.leavers_rank_behind_those_who_stay, STRUCK, rank_first(7)),
    (promises.a_bad_disk_is_named, EVENTFUL, lambda race: race.bad_disks.add(0) or race.results.pop(0)),
    (promises.traces_are_in_order, EVENTFUL, drop(0, "settle", 70)),
    (promises.traces_are_in_order, EVENTFUL, change(0, "input", 70, frame=3)),
    (promises.states_agree, EVENTFUL, change(0, "settle", 120, hash=NONSENSE)),
    (promises.certificates_agree, EVENTFUL, change(0, "checkpoint", signers=[0, 1, 2, 3, 3])),
    (promises.certificates_agree, EVENTFUL, everywhere("checkpoint", {"frame": 120}, hash=NONSENSE)),
    (promises.no_checkpoint_is_missing, EVENTFUL, uncertify),
    (promises.divergent_seats_go, EVENTFUL, spare_the_divergent),
    (promises.divergent_marks_remove, EVENTFUL, spare_the_divergent),
    (promises.removals_have_grounds, EVENTFUL, everywhere("ruling", {"seat": 6}, seat=0)),
    (promises.removals_have_grounds, EVENTFUL, everywhere("ruling", {"why": "timed_out"}, t=8 * SECOND)),
    (promises.rollbacks_are_shallow, EVENTFUL, change(0, "show", 30, rollback=3)),
    (promises.rollbacks_are_shallow, EVENTFUL, change(0, "show", 30, frame=34)),
    (promises.loads_hide_no_rollback, EVENTFUL, load_when_healthy),
    (promises.rulings_agree, EVENTFUL, change(1, "ruling", frame=1)),
    (promises.rulings_agree, EVENTFUL, keep_out),
    (promises.all_count_the_same_inputs, EVENTFUL, change(0, "settle", 30, inputs=[None] * 8)),
    (promises.all_count_the_same_inputs, EVENTFUL, race_on_unruled),
    (promises.rulings_name_near_frames, EVENTFUL, keep_out),
    (promises.settled_inputs_are_the_pressed_ones, EVENTFUL, flip_input),
    (promises.replays_prove_the_inputs, EVENTFUL, flip_input),
    (promises.replays_prove_the_inputs, EVENTFUL, lambda race: first_claim(race)["run"]["body"].update(term=9)),
    (promises.replays_prove_the_inputs, EVENTFUL, drop_unjudged),
    (promises.bystanders_lose_no_input, EVENTFUL, drop_unjudged),
    (promises.bystanders_lose_no_input, EVENTFUL, drop_when_held(0.15, woken_s=0.01)),
    (promises.bystanders_lose_no_input, EVENTFUL, drop_when_held(0.04, woken_s=0.04)),
    (promises.bystanders_lose_no_input, EVENTFUL, drop_when_held(0.15, woken_s=0.04, after_s=0.3)),
    (promises.bystanders_lose_no_input, EVENTFUL, drop_when_held(2, woken_s=0.04)),
    (promises.bystanders_lose_no_input, EVENTFUL, drop_when_held(0.02, woken_s=0.04, delay_ms=120)),
    (promises.drops_are_reported, EVENTFUL, drop(0, "drop")),
    (promises.drops_are_reported, EVENTFUL, report_late),
    (promises.the_heard_are_kept, EVENTFUL, lambda race: race.faults[2].update(kind="delay")),
    (promises.records_follow_from_the_marks, EVENTFUL, remove_all_as("left")),
    (promises.records_follow_from_the_marks, EVENTFUL, remove_all_as("timed_out")),
    (promises.records_follow_from_the_marks, EVENTFUL, lambda race: race.log.records.popitem()),
    (promises.the_race_is_run_once, EVENTFUL, lambda race: race.headers[-1].update(start=NONSENSE)),
    (promises.the_race_is_run_once, EVENTFUL, drop(5, "load")),
    (promises.standings_are_certified, VOID, lambda race: race.statement["standings"].update(hash=NONSENSE)),
    (promises.restarts_in_turn_cost_nobody_the_race, EVENTFUL, lambda race: setattr(race, "faults", [kill(7, 1, 0.1)])),
    (promises.a_drained_queue_is_soon_forgotten, QUEUED, keep_out),
    (promises.equivocation_fails_closed, VOID, lambda race: race.faults[0].update(seats=[2])),
    (promises.equivocation_fails_closed, VOID, lambda race: race.faults[0].update(lie="accuse")),
    (
        promises.equivocation_fails_closed,
        EVENTFUL,
        lambda race: race.signed[6, 0, 50].add((2, b"")) or race.faults[1].update(lie="equivocate"),
    ),
    (promises.loads_are_certified, EVENTFUL, change(5, "load", hash=NONSENSE)),
    (promises.loads_are_certified, EVENTFUL, change(5, "load", signers=[0, 1, 2, 3])),
    (promises.charges_follow_from_the_marks, EVENTFUL, lambda race: race.statement.update(charged=[31] * 8)),
    (promises.the_punctual_return, EVENTFUL, retime(2, 9)),
    (promises.the_late_are_refused, EVENTFUL, retime(0, 13)),
    (promises.the_refused_are_told, EVENTFUL, change(7, "end", outcome="no_quorum")),
    (promises.the_removed_rank_last, EVENTFUL, lambda race: race.statement["removed"].reverse()),
    (promises.results_verify, EVENTFUL, lambda race: race.results[1]["log"].pop(1)),
    (promises.there_is_one_result, EVENTFUL, lambda race: race.results[1].update(statement="{}")),
    (promises.signers_agree, EVENTFUL, change(0, "settle", -1, hash=NONSENSE)),
    (promises.ends_are_true, EVENTFUL, lambda race: race.results.pop(0)),
    (promises.races_end, EVENTFUL, change(0, "end", outcome="no_quorum")),
    (promises.one_liar_delays_a_result_by_one_window, EVENTFUL, keep_waiting),
    (promises.nobody_gives_up_early, EVENTFUL, change(0, "end", outcome="no_quorum")),
    (promises.those_who_give_up_were_told, ABANDONED, drop(0, "blocked")),
    (promises.abandoned_races_leave_true_records, ABANDONED, lambda race: race.abandonments.pop(0)),
    (promises.abandoned_races_leave_true_records, ABANDONED, lambda race: race.abandonments[0]["log"].pop()),
    (promises.abandoned_races_leave_true_records, ABANDONED, change(0, "checkpoint", -1, frame=360)),
    (promises.abandoned_races_leave_true_records, ABANDONED, everywhere("settle", {"frame": 240}, hash=NONSENSE)),
    (promises.a_lost_quorum_is_told_and_recorded, ABANDONED, change(0, "blocked", t=20 * SECOND)),
    (promises.a_lost_quorum_is_told_and_recorded, ABANDONED, take_the_warning_down),
    (promises.records_follow_from_the_marks, EVENTFUL, cut_the_replays_short),
    (promises.records_follow_from_the_marks, ABANDONED, record_a_removal),
    (promises.settled_frames_are_final, STRUCK, change(0, "settle", 30, inputs=[None] * 8)),
    (promises.good_lines_keep_the_fixed_delay, EVENTFUL, take_a_delay),
    (promises.clocks_are_not_dragged_on, EVENTFUL, change(0, "input", -1, t=20 * SECOND)),
    (promises.races_last_their_time, EVENTFUL, lambda race: race.scenario.update(seconds=30)),
]


def keep(signatures, count):
    while len(signatures) > count:
        signatures.popitem() if isinstance(signatures, dict) else signatures.pop()


# Both verifiers must refuse each of these.
RESULTS = [
    (EVENTFUL, lambda result: keep(result["signatures"], 3)),
    (EVENTFUL, lambda result: result["signatures"].update({"0": NONSENSE * 2})),
    (EVENTFUL, lambda result: result.update(statement=result["statement"].replace("[7,6]", "[6,7]"))),
    (EVENTFUL, lambda result: keep(result["log"][0]["signatures"], 4)),
    (EVENTFUL, lambda result: result["log"][1]["signatures"].append(result["log"][1]["signatures"][0])),
    (EVENTFUL, lambda result: result["log"][1]["body"].update(round=7)),
    (EVENTFUL, lambda result: result["log"].pop()),
    (EVENTFUL, lambda result: result["log"][-1]["body"]["ballot"]["precommit"]["end"][1]["payload"].pop()),
    (EVENTFUL, lambda result: result.update(statement=result["statement"].replace('"payload":"', '"payload":"00'))),
    (VOID, lambda result: result.pop("proof")),
    (VOID, lambda result: result["proof"].update(inputs=result["proof"]["inputs"][:1] * 2)),
]


def unnoticed(binary, folder):
    """Every way in which spoiling went unnoticed, or a good record was refused."""
    folder.mkdir()
    for good in GOOD:
        (path := folder / f"{good['name']}.toml").write_text(draw.toml(good))
        subprocess.run([binary, "sim", path, "--out", folder / good["name"]], capture_output=True, check=True)

    def read(good):
        return Record(folder / good["name"] / "race-0000")

    yield from (
        f"nothing spoils {check.__name__}" for check in set(promises.CHECKS) - {check for check, _, _ in FOLDERS}
    )
    for race in map(read, GOOD):
        yield from (f"{check.__name__}: {text}" for check in promises.CHECKS for text in check(race))
    for number, (check, good, spoil) in enumerate(FOLDERS):
        spoil(race := read(good))
        if not any(check(race)):
            yield f"{check.__name__} passed spoiled record {number}"
    for excused in drop_when_held(0.15, woken_s=0.04), drop_when_held(0.04, woken_s=0.04, delay_ms=120):
        excused(race := read(EVENTFUL))
        yield from (f"a busy machine held it at work, but {text}" for text in promises.bystanders_lose_no_input(race))
    for number, (good, spoil) in enumerate(RESULTS):
        race = read(good)
        spoil(race.results[0])
        yield from (f"{who} passed spoiled result {number}" for who in accepters(binary, race, folder / "spoiled.json"))
    summary = json.loads((folder / "eventful" / "summary.json").read_text())["scenarios"]["eventful"]
    race = read(EVENTFUL)
    for name in figures.of_race(race):
        spoiled = copy.deepcopy(summary)
        spoiled["figures"][name]["worst"] += 0.01 + 0.02 * spoiled["figures"][name]["worst"]
        if not any(name in text for text in figures.summary_is_true([race], spoiled)):
            yield f"summary_is_true passed a wrong {name}"


def accepters(binary, race, path):
    path.write_text(json.dumps(race.results[0]))
    if (
        subprocess.run(
            [binary, "verify", path, "--roster", race.folder / "roster.json"], capture_output=True
        ).returncode
        != 1
    ):
        yield "`skidline verify`"
    try:
        verify(race.results[0], race.roster)
    except Invalid:
        return
    yield "log.verify"


def resight(kind, which=lambda sighting: True, **fields):
    """Adds a changed copy of the first sighting that fits."""

    def spoil(seen):
        sighting = next(filter(which, seen.signed(kind)))
        body = {**sighting.body, **fields.get("body", {})}
        seen.sightings.append(sighting._replace(**{**fields, "body": body}))

    return spoil


def presence_of_a_stranger(seen: wire.Wire) -> None:
    """Made up, since a racing seat signs a presence only if it happens to go unheard."""
    body = {"term": 0, "count": 1, "decided": None, "height": 1}
    seen.sightings.append(seen.signed("checkpoint")[0]._replace(kind="presence", life="00000000", body=body))


def vote_of_a_replaced_life(seen: wire.Wire) -> None:
    """The roster's life is no latecomer once its seat has had a term."""
    vote = max(seen.signed("vote"), key=lambda it: it.body["height"])
    seen.sightings.append(vote._replace(seat=5, life=seen.race.roster["first_lives"][5][:8]))


def rival_start(seen):
    for sighting in seen.signed("vote"):
        if sighting.body["height"] == 0 and "precommit" in sighting.body["ballot"]:
            body = {**sighting.body, "ballot": {"precommit": IDLE_STRIKE}}
            seen.sightings.append(sighting._replace(t=sighting.t + SECOND, body=body))


def second_input(seen):
    claim = copy.deepcopy(seen.claims[-1])
    claim["run"]["body"]["spans"][0]["value"] ^= 1
    seen.claims.append(claim)


def forget(kind):
    return lambda seen: setattr(seen, "sightings", [s for s in seen.sightings if s.kind != kind])


def halt_later(seen):
    later = [
        s._replace(body=s.body | {"after": 10**6}) if (s.kind, s.seat) == ("halt", 0) else s for s in seen.sightings
    ]
    seen.sightings = later


def halt_earlier(seen):
    seen.sightings.extend(s._replace(body=s.body | {"after": s.body["after"] - 30}) for s in seen.signed("halt"))


def ignore_prevotes(seen):
    """Seats 6 and 7 are in touch with everyone, and yet have not prevoted."""
    kept = (s for s in seen.sightings if s.kind != "vote" or s.seat < 6 or "prevote" not in s.body["ballot"])
    seen.sightings = list(kept)


def ignore_checkpoint_votes(seen):
    seen.sightings = [s for s in seen.sightings if s.kind != "checkpoint" or s.seat < 6]


def strike_long_before(seen):
    undoings = seen.decisions[0].undoings
    undoings[0] = undoings[0][0], 0


def change_mind(ballot):
    """A seat's last vote of that kind is followed at once by a prevote for something else."""

    def spoil(seen):
        vote = [vote for vote in seen.signed("vote") if ballot in vote.body["ballot"]][-1]
        # Its earlier votes stay, or a ruling that needed them would drop out of the log.
        own = vote.seat, vote.body["height"]
        seen.sightings = [s for s in seen.sightings if s.kind != "vote" or (s.seat, s.body["height"]) != own]
        # One of round 0 may have lost.
        for change in ({"round": 1}, {"round": 2, "ballot": {"prevote": IDLE_STRIKE}}):
            seen.sightings.append(vote._replace(body=vote.body | change))

    return spoil


def vote_at_once(seen):
    vote = [vote for vote in seen.signed("checkpoint") if vote.seat == 5][-1]
    seen.sightings.append(vote._replace(t=line(seen.race, 5, "load")["t"] - 1))


def other_digest(seen):
    vote = seen.signed("checkpoint")[-1]
    checkpoint = vote.body["checkpoint"] | {"inputs": "00" * 16}
    seen.sightings.append(vote._replace(body=vote.body | {"checkpoint": checkpoint}))


def miss_the_start(kind, **fields):
    """Seat 7 has had no term, and all that it signs is of this kind."""

    def spoil(seen):
        seen.decisions[0].terms[7].clear()
        seen.sightings = [s._replace(**fields) for s in seen.signed(kind) if s.seat == 7]

    return spoil


def send(data):
    return lambda seen: seen.datagrams.append(seen.datagrams[-1]._replace(data=data(seen)))


WIRE = [
    (wire.datagrams_are_well_formed, send(lambda seen: seen.datagrams[-1].data + bytes(1200))),
    (wire.datagrams_are_well_formed, send(lambda seen: seen.datagrams[-1].data)),
    (wire.only_good_signatures_are_sent, resight("checkpoint", body={"height": 9})),
    (wire.short_headers_follow_a_long_one, lambda seen: setattr(seen, "delivered", seen.delivered[5000:])),
    (wire.one_ruling_is_decided, rival_start),
    (wire.only_admitted_lives_sign, resight("run", lambda s: s.body["term"] == 1, t=0)),
    (wire.only_admitted_lives_sign, resight("checkpoint", life="00000000")),
    (wire.only_admitted_lives_sign, presence_of_a_stranger),
    (wire.only_admitted_lives_sign, vote_of_a_replaced_life),
    (wire.only_admitted_lives_sign, miss_the_start("checkpoint")),
    (wire.only_admitted_lives_sign, miss_the_start("vote", life="00000000")),
    (wire.nobody_signs_twice, resight("checkpoint", body={"height": 9})),
    (wire.nobody_signs_twice, rival_start),
    (wire.settled_inputs_are_the_signed_ones, second_input),
    (wire.certificates_were_voted, lambda seen: setattr(seen, "sightings", seen.signed("vote"))),
    (wire.certificates_were_voted, other_digest),
    (finish.places_are_countersigned, forget("countersign")),
    (finish.only_certified_states_are_countersigned, resight("countersign", body={"state": NONSENSE})),
    (finish.only_certified_states_are_countersigned, resight("countersign", t=0)),
    (wire.results_are_saved_before_the_end, lambda seen: seen.saved.update({0: seen.saved[0] + 60 * SECOND})),
    (wire.results_are_saved_before_the_end, lambda seen: seen.syncs.update({0: []})),
    (wire.uploads_are_not_understated, lambda seen: seen.datagrams.extend(seen.datagrams[1000:3000])),
    (wire.secrets_stay_secret, send(lambda seen: seen.seeds[3])),
    (wire.secrets_stay_secret, lambda seen: seen.outputs.update(trace=seen.keys[1, 2].for_tags.hex().encode())),
    (voting.precommits_follow_polkas, resight("vote", lambda s: "precommit" in s.body["ballot"], body={"round": 99})),
    (voting.only_a_naming_halts_or_strikes, forget("complaint")),
    (voting.all_who_race_on_had_halted, halt_later),
    (voting.a_halt_is_kept, halt_earlier),
    (voting.nobody_precommits_over_a_doubt, ignore_prevotes),
    (voting.nobody_believes_over_a_doubt, ignore_checkpoint_votes),
    (voting.certificates_stand, strike_long_before),
    (voting.minds_change_only_by_the_rules, change_mind("precommit")),
    (voting.minds_change_only_by_the_rules, change_mind("prevote")),
    (voting.restarted_voters_catch_up_first, vote_at_once),
]


def changed(good, spoil):
    seen = copy.copy(good)
    kept = {name: value for name, value in vars(good).items() if name not in ("ballots", "decisions", "roll")}
    seen.__dict__ = {name: copy.copy(value) for name, value in kept.items()}
    spoil(seen)
    return seen


def unnoticed_on_the_wire(good):
    yield from (f"nothing spoils {check.__name__}" for check in set(wire.CHECKS) - {check for check, _ in WIRE})
    for number, (check, spoil) in enumerate(WIRE):
        try:
            seen = changed(good, spoil)
        except StopIteration:
            yield f"the race has nothing to make spoiled record {number} from"
            continue
        if not any(check(seen)):
            yield f"{check.__name__} passed spoiled record {number}"
    if any(wire.only_admitted_lives_sign(changed(good, miss_the_start("vote")))):
        yield "only_admitted_lives_sign refused a latecomer's vote"
