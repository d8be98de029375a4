"""The promises that any race's folder is held to. Each check yields its violations."""

from itertools import pairwise
from math import inf

from . import codec
from .log import QUORUM, Invalid
from .record import EQUIVOCATIONS, GHOSTWRITERS, SEATS, SECOND, only, told
from .signing import digest

CHECKS = []
INTERVAL, DEPTH, WINDOW = 120, 2, 10 * SECOND


def check(function):
    CHECKS.append(function)
    return function


@check
def traces_are_in_order(race):
    yield from (f"{line} is torn" for line in race.torn)
    for seat, events in race.lives:
        for kind in ("input", "show"):
            for a, b in pairwise(only(events, kind)):
                if b["frame"] <= a["frame"] or b["t"] < a["t"]:
                    yield f"seat {seat}: {kind} {b['frame']} follows {a['frame']}"
    for stretch in race.stretches:
        for frame, settle in enumerate(stretch.settles, stretch.began.get("frame", -1) + 1):
            if settle["frame"] != frame:
                yield f"seat {stretch.seat} settled {settle['frame']} in place of {frame}"
                break


# Promise 1.


@check
def states_agree(race):
    for stretch, settles in race.standing:
        glitches = [began for fault, began, _ in race.spells(stretch.seat) if fault["kind"] == "glitch"]
        bad = next(filter(race.wrong, settles), None)
        # A glitch strikes the next frame that is simulated, and the load after that must be the end of it.
        before = [e["t"] for e in only(race.traces[stretch.seat], "settle") if e["t"] < stretch.began["t"]]
        if bad and not any(max(before, default=0) - SECOND <= began <= bad["t"] for began in glitches):
            yield f"seat {stretch.seat} has another state at frame {bad['frame']}"


def uncertified(race, kind):
    """The `checkpoint` or `load` lines that have the wrong hash, or too few signers for the log that the seat had."""
    last = race.statement.get("frame")
    for seat, events in race.lives:
        members = 8
        for event in events:
            members -= event["ev"] == "ruling" and event["kind"] == "remove"
            if event["ev"] != kind or event["frame"] == -1:
                continue
            misplaced = event["frame"] % INTERVAL and last not in (None, event["frame"])
            if misplaced or race.wrong(event) or len(set(event["signers"]) & set(SEATS)) < QUORUM[members]:
                yield f"seat {seat}: {event}"


@check
def certificates_agree(race):
    yield from uncertified(race, "checkpoint")
    certified = {}
    for seat, event in race.honest_events("checkpoint") + race.honest_events("load"):
        if certified.setdefault(event["frame"], event["hash"]) != event["hash"]:
            yield f"seat {seat} holds a second certificate for frame {event['frame']}"


@check
def no_checkpoint_is_missing(race):
    if race.finished and len(race.steady) >= QUORUM[8]:
        certified = {event["frame"] for _, event in race.honest_events("checkpoint")}
        # The result may overtake the last certificates.
        for frame in set(range(INTERVAL, race.statement["frame"] - INTERVAL, INTERVAL)) - certified:
            if all(race.term(seat, frame) == 0 for seat in race.steady):
                yield f"nobody holds a certificate for frame {frame}"


def bad_checkpoints(race, seat):
    """The checkpoints that a seat settled wrongly, or while it was lying about them."""
    lies = [(began, ended) for fault, began, ended in race.spells(seat) if fault.get("lie") in ("bad_hash", "no_votes")]
    bad, own_state = {}, seat not in race.named(*GHOSTWRITERS)
    for settle in only(race.traces[seat], "settle"):
        if settle["frame"] > 0 and settle["frame"] % INTERVAL == 0 and race.term(seat, settle["frame"]) is not None:
            # A lie takes a moment to reach the liar.
            lying = any(began + SECOND / 4 < settle["t"] < ended - SECOND / 4 for began, ended in lies)
            bad.setdefault(settle["frame"], lying or (own_state and race.as_ruled(settle) and race.wrong(settle)))
    return {frame for frame in bad if bad[frame]}


@check
def divergent_seats_go(race):
    for seat in SEATS:
        bad = bad_checkpoints(race, seat)
        for first in sorted(bad):
            third = first + 2 * INTERVAL
            term = race.term(seat, first)
            if first + INTERVAL in bad and third in race.history and race.term(seat, third) == term:
                yield f"seat {seat} was wrong at {first} and {first + INTERVAL}, and still counts at {third}"


@check
def removals_have_grounds(race):
    for seat in race.honest:
        for ruling in race.rulings_on(seat, "remove"):
            kinds = [fault["kind"] for fault, _, _ in race.spells(seat)]
            signed = [e["t"] for e in only(race.traces[seat], "input") if e["frame"] < ruling["frame"]]
            since = max(signed, default=min(events[0]["t"] for _, events in race.lives))
            grounds = {
                "left": "quit" in kinds,
                "divergent": "glitch" in kinds and len(kinds) > 1,
                "timed_out": race.first_told(ruling) - since >= WINDOW,
            }
            if seat in race.steady or not grounds.get(ruling["why"]):
                yield f"honest seat {seat} was removed as {ruling['why']} from frame {ruling['frame']}"


# Promise 2.


@check
def rollbacks_are_shallow(race):
    for seat, events in race.lives:
        settled = -1
        for event in events:
            if event["ev"] in ("settle", "load"):
                settled = event["frame"]
            elif event["ev"] == "show" and max(event["rollback"], event["frame"] - settled) > DEPTH:
                yield f"seat {seat}, having settled {settled}: {event}"


@check
def loads_hide_no_rollback(race):
    for stretch, settles in race.standing:
        if not (load := stretch.ended) or not stretch.settles:
            continue
        diverged = any(map(race.wrong, settles)) or stretch.settles[-1]["frame"] >= race.forked_at
        # A glitched seat is never part of the history, and so may be the only one to have settled a frame.
        diverged |= stretch.seat in race.named("glitch")
        if not (diverged if load["why"] == "repair" else race.rulings_on(stretch.seat, "suspend")):
            yield f"seat {stretch.seat} was neither suspended nor divergent: {load}"


# Promise 3.


@check
def rulings_agree(race):
    agreed = race.log.told if race.log else list(map(told, race.rulings))
    for seat, events in race.lives:
        own = list(map(told, only(events, "ruling")))
        whole = any(end["outcome"] in ("finished", "void") for end in only(events, "end")) and only(events, "settle")
        if own != (agreed if whole else agreed[: len(own)]):
            yield f"seat {seat} reported {own}, not {agreed}"


@check
def inputs_are_dropped_by_ruling(race):
    for stretch, settles in race.standing:
        if len(settles) == len(stretch.settles):
            continue
        undone = stretch.settles[len(settles)]
        suspensions = race.rulings_on(stretch.seat, "suspend") + race.rulings_on(stretch.seat, "remove")
        # It may have dropped out before its `load`, but then it must be put out before it races on far.
        put_out = any(ruling["frame"] <= stretch.settles[-1]["frame"] + INTERVAL for ruling in suspensions)
        # The shortcut runs ahead of its ruling, which may never come.
        unruled = (
            not race.finished
            and len(stretch.settles) - len(settles) <= INTERVAL
            and not any(e["frame"] >= undone["frame"] for _, e in race.honest_events("checkpoint"))
        )
        if not put_out and not unruled:
            yield f"seat {stretch.seat} went against the rulings: {undone}"


@check
def rulings_name_near_frames(race):
    inputs = [event for _, event in race.honest_events("input")]
    for ruling in race.rulings:
        when = race.first_told(ruling)
        signed = max((event["frame"] for event in inputs if event["t"] <= when), default=0)
        if ruling["frame"] > signed + 1 + 120 + INTERVAL:
            yield f"nobody had signed beyond frame {signed}: {ruling}"


@check
def settled_inputs_are_the_pressed_ones(race):
    pressed = {(seat, event["frame"]): event["value"] for seat, event in race.honest_events("input")}
    killed, settled = race.named("kill"), {}
    for stretch, settles in race.standing:
        for settle in settles:
            frame = settle["frame"]
            if frame < race.forked_at and settled.setdefault(frame, settle["inputs"]) != settle["inputs"]:
                yield f"seat {stretch.seat} settled other inputs in frame {frame}"
    for frame, inputs in settled.items():
        for seat in race.honest:
            # A killed process may lose its last lines.
            if inputs[seat] not in (None, pressed.get((seat, frame), inputs[seat] if seat in killed else None)):
                yield f"seat {seat} did not press {inputs[seat]} in frame {frame}"


@check
def replays_prove_the_inputs(race):
    yield from (f"a claim does not hold: {claim}" for claim, holds in race.claims if not holds)
    for header in race.headers if race.log else []:
        names = ("input_delay", "max_rollback", "checkpoint_interval", "rejoin_window_ms", "rules", "state")
        setup = digest(codec.SETUP.write([header["conditions"][name] for name in names]))
        if (header["start"], setup.hex()) != (race.log.binding.start.hex(), race.log.rulings[0]["start"]["setup"]):
            yield "a replay is of another start"
    for frame in range(race.statement["frame"] + 1) if race.finished else []:
        for seat, value in enumerate(race.history[frame]["inputs"] if frame in race.history else []):
            signed = race.signed.get((seat, race.term(seat, frame), frame), ())
            # The game's button is the lowest bit of whatever a liar signs.
            if value is not None and value not in (signed if seat in race.honest else {bits & 1 for bits in signed}):
                yield f"no replay proves seat {seat}'s input in frame {frame}"


@check
def equivocation_fails_closed(race):
    doubled = {seat for (seat, _, _), signed in race.signed.items() if len(signed) > 1}
    for seat in doubled - race.named(*EQUIVOCATIONS):
        yield f"seat {seat} signed two inputs for one frame"
    if race.finished and race.forked_at <= race.statement["frame"]:
        yield f"the race finished, though honest seats settled two inputs in frame {race.forked_at}"
    for (seat, _, frame), signed in race.signed.items() if race.finished else []:
        if len(signed) > 1 and frame < race.statement["frame"] - INTERVAL:
            yield f"the race finished, though honest seats held two inputs of seat {seat} for frame {frame}"
    guilty = race.named(*EQUIVOCATIONS, "double_vote")
    # An accuser signs seals of its own, which can contradict those of its real session.
    if all("stances" in race.results[seat].get("proof", {}) for seat in race.honest if seat in race.results):
        guilty |= race.named("accuse")
    if "cheater" in race.statement and race.statement["cheater"] not in guilty:
        yield f"seat {race.statement['cheater']} was framed"


# Promise 4.


@check
def loads_are_certified(race):
    yield from uncertified(race, "load")
    for seat, load in race.honest_events("load"):
        if load["frame"] == -1 and any(load["hash"] != header["conditions"]["state"] for header in race.headers):
            yield f"seat {seat} loaded another starting state"


def absences(race, seat):
    """When a seat was in trouble. Faults too close together for a rejoin between them are one absence."""
    merged = []
    for fault, began, ended in race.spells(seat):
        if fault["kind"] == "kill":
            ended = max(ended, next((e["t"] for e in only(race.traces[seat], "start") if e["t"] > began), inf))
        if merged and began < merged[-1][1] + 2 * SECOND:
            merged[-1][1] = max(merged[-1][1], ended)
        else:
            merged.append([began, ended])
    return merged


@check
def the_punctual_return(race):
    for seat in set(race.honest) - race.named("quit", "absent", "glitch") if race.finished else []:
        away = absences(race, seat)
        if not away or any(ended - began > WINDOW for began, ended in away):
            continue
        if seat in race.statement["removed"]:
            yield f"seat {seat} was removed, though never away for over 10 s"
        since = [frame for frame, settled in race.first_settled.items() if settled > away[-1][1]]
        if len(since) > 10 * 60 and all(race.term(seat, frame) is None for frame in since[60:]):
            yield f"seat {seat} was back for {len(since)} frames, and not readmitted"


def silences(fault):
    return fault["kind"] in ("kill", "pause", "absent") or (
        fault["kind"] == "cut" and "others" not in fault and fault.get("direction") != "in"
    )


@check
def the_late_are_refused(race):
    for seat in race.honest if race.finished else []:
        for fault, began, ended in race.spells(seat):
            # The window, its 0.8 s for transit, and 0.7 s for inputs that were still on their way.
            if (
                silences(fault)
                and race.frames_between(began, ended) > 11.5 * 60
                and seat not in race.statement["removed"]
            ):
                yield f"seat {seat} was silent for {race.frames_between(began, ended)} frames, and not removed"


@check
def the_refused_are_told(race):
    shown = max((show["t"] for _, show in race.honest_events("show")), default=0)
    for seat in set(race.honest) - race.named("quit") if race.finished else []:
        for ruling in race.rulings_on(seat, "remove"):
            back = max([race.first_told(ruling), *(ended for _, ended in absences(race, seat))])
            outcomes = [end["outcome"] for end in only(race.traces[seat], "end")]
            if back + 3 * SECOND < shown and outcomes[-1:] != ["removed"]:
                yield f"seat {seat} was removed and in touch, but ended {outcomes}"


@check
def the_removed_rank_last(race):
    if race.finished:
        ranking, last = race.statement["ranking"], race.statement["frame"]
        # Traces don't say who crossed the line. Nobody does in the first three quarters.
        early = [seat for seat in race.statement["removed"] if race.log.absent_from(seat) < 0.75 * last]
        tail = [seat for seat in ranking[::-1] if seat in early or seat not in race.statement["removed"]]
        if tail[: len(early)] != early:
            yield f"{early} were removed in that order, but the ranking is {ranking}"


# Promise 5.


@check
def results_verify(race):
    for seat, verdict in race.verdicts.items():
        if isinstance(verdict, Invalid) and seat in race.honest:
            yield f"seat {seat}'s result: {verdict}"


@check
def there_is_one_result(race):
    for seat, verdict in race.verdicts.items():
        if (seat in race.honest or not isinstance(verdict, Invalid)) and race.log:
            if race.results[seat]["statement"] != race.log.statement():
                yield f"seat {seat} has another result"


@check
def signers_agree(race):
    if not race.finished:
        return
    final = race.statement["frame"], race.statement["hash"]
    signers = {int(seat) for holder in race.honest for seat in race.results.get(holder, {}).get("signatures", [])}
    for seat in signers & set(race.honest) - race.named("kill"):
        if final not in [(e["frame"], e["hash"]) for e in race.traces[seat] if e["ev"] in ("settle", "load")]:
            yield f"seat {seat} signed a state that it never had"
    if race.wrong(race.statement):
        yield "the result's hash is not the race's"


@check
def ends_are_true(race):
    for seat, end in race.honest_events("end"):
        true = {
            race.statement["outcome"]: seat in race.results,
            "removed": bool(race.rulings_on(seat, "remove")),
            "left": seat in race.named("quit"),
            "no_quorum": True,
        }
        lost_disk = any(
            fault.get("disk", "keep") != "keep" and began > end["t"] for fault, began, _ in race.spells(seat)
        )
        if not true.get(end["outcome"]) and not (lost_disk and end["outcome"] == race.statement["outcome"]):
            yield f"seat {seat} ended {end['outcome']}"


# Ending.


def quorum_stays(race):
    """Whether enough honest processes that the log can name are never out of touch for long."""
    gone = race.named("lie", "diverge", "quit", "absent")
    # A seat that was killed counts again once its last process has signed an input.
    last_lives = dict(race.lives)
    for seat in race.named("kill") - gone:
        killed = [began for fault, began, _ in race.spells(seat) if fault["kind"] == "kill"]
        if not any(
            event["t"] > max(killed, default=0) + SECOND / 10 for event in only(last_lives.get(seat, []), "input")
        ):
            gone.add(seat)
    for fault in race.faults:
        if fault["kind"] in ("pause", "cut", "delay") and fault.get("for_s", inf) > 20:
            gone |= set(fault["seats"])
    at_start = {seat for f in race.faults if f.get("at_start") or f["kind"] == "absent" for seat in f["seats"]}
    members = set(SEATS) - {ruling["seat"] for ruling in race.rulings if ruling["kind"] == "remove"}
    return (len(gone) <= 3 or len(members - gone) >= QUORUM[len(members)]) and len(gone & at_start) <= 2


@check
def races_end(race):
    for seat in race.steady:
        outcomes = [end["outcome"] for end in only(race.traces[seat], "end")]
        if not outcomes or (quorum_stays(race) and outcomes not in (["finished"], ["void"])):
            yield f"steady seat {seat} ended {outcomes}"
    if quorum_stays(race) and not race.log:
        yield "a quorum stayed in touch, but there is no result"


@check
def one_liar_delays_a_result_by_one_window(race):
    if race.finished and len(race.honest) >= 7 and all(fault["kind"] == "lie" for fault in race.faults):
        shown = max(show["t"] for _, show in race.honest_events("show"))
        for seat, end in race.honest_events("end"):
            if end["t"] - shown > 1.5 * WINDOW:
                yield f"seat {seat} waited {(end['t'] - shown) / SECOND:.1f} s for the result"


@check
def nobody_gives_up_early(race):
    for seat, events in race.lives:
        for end in only(events, "end"):
            since = max(event["t"] for event in events if event["ev"] in ("start", "checkpoint"))
            # A certificate can be completed by a datagram that was held up.
            if end["outcome"] == "no_quorum" and end["t"] - since < 28 * SECOND and seat not in race.named("clock"):
                yield f"seat {seat} gave up after {(end['t'] - since) / SECOND:.1f} s"


@check
def clocks_are_not_dragged_on(race):
    for seat in race.steady:
        inputs = only(race.traces[seat], "input")
        # The first input may itself be late, by as much as a clock runs on in a stall.
        if (
            inputs
            and inputs[-1]["frame"] - inputs[0]["frame"] > 60.3 * (inputs[-1]["t"] - inputs[0]["t"]) / SECOND + 42
        ):
            yield f"seat {seat} signed {inputs[0]} and then {inputs[-1]}"


@check
def races_last_their_time(race):
    if race.finished and not 0.9 <= race.statement["frame"] / 60 / race.scenario["seconds"] <= 1.2:
        yield f"a race of {race.scenario['seconds']} s had {race.statement['frame']} frames"
