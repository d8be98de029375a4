"""The promises that any race's folder is held to. Each check yields its violations."""

from itertools import combinations, pairwise, product
from math import inf

from . import abandonment, codec
from .holds import spare, was_held_up
from .log import QUORUM, Invalid
from .record import EQUIVOCATIONS, GHOSTWRITERS, SECOND, Record, counted, dropped_by, only, told
from .signing import digest

CHECKS = []
INTERVAL, DEPTH, WINDOW, DELTA = 120, 2, 10 * SECOND, 375_000
# A minute, less the two that a certificate may come after its frame.
PATIENCE = 58 * SECOND


def check(function):
    CHECKS.append(function)
    return function


@check
def traces_are_in_order(race):
    yield from (f"{line} is torn" for line in race.torn)
    for seat, events in race.lives:
        for kind in ("input", "show"):
            for a, b in pairwise(only(events, kind)):
                # An input has the time at which the game read it, which may be before that of the last one.
                if b["frame"] <= a["frame"] or kind == "show" and b["t"] < a["t"]:
                    yield f"seat {seat}: {kind} {b['frame']} follows {a['frame']}"
    for stretch in race.stretches:
        for frame, settle in enumerate(stretch.settles, stretch.began.get("frame", -1) + 1):
            if settle["frame"] != frame:
                yield f"seat {stretch.seat} settled {settle['frame']} in place of {frame}"
                break


# Promise 1.


def last_simulated(race, stretch):
    """When the last frame that the seat settled before the stretch was first simulated. A stall may lie between."""
    events = [e for e in race.traces[stretch.seat] if e["t"] < stretch.began["t"]]
    last = max(only(events, "settle"), key=lambda settle: settle["t"], default={"t": 0, "frame": 0})
    shows = [show for show in only(events, "show") if show["t"] <= last["t"]][-DEPTH:]
    return min([last["t"], *(show["t"] for show in shows if show["frame"] >= last["frame"])])


@check
def states_agree(race):
    for stretch, settles in race.standing:
        glitches = [began for fault, began, _ in race.spells(stretch.seat) if fault["kind"] == "glitch"]
        bad = next(filter(race.wrong, settles), None)
        # A glitch strikes the next new frame. Once that is settled, the next load must be the end of it.
        if bad and not any(last_simulated(race, stretch) - SECOND <= began <= bad["t"] for began in glitches):
            yield f"seat {stretch.seat} has another state at frame {bad['frame']}"


def uncertified(race, kind):
    """The `checkpoint` or `load` lines that have the wrong hash, or too few signers for the log that the seat had."""
    last = race.statement.get("frame")
    for seat, events in race.lives:
        members = len(race.seats)
        for event in events:
            members -= event["ev"] == "ruling" and event["kind"] == "remove"
            if event["ev"] != kind or event["frame"] == -1:
                continue
            misplaced = event["frame"] % INTERVAL and last not in (None, event["frame"])
            if misplaced or race.wrong(event) or len(set(event["signers"]) & set(race.seats)) < QUORUM[members]:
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
    if race.finished and len(race.steady) >= race.quorum:
        certified = {event["frame"] for _, event in race.honest_events("checkpoint")}
        # The result may overtake the last certificates.
        for frame in set(range(INTERVAL, race.statement["frame"] - INTERVAL, INTERVAL)) - certified:
            if all(race.stint(seat, frame) == 0 for seat in race.steady):
                yield f"nobody holds a certificate for frame {frame}"


def bad_checkpoints(race, seat):
    """The checkpoints that a seat settled wrongly, or while it was lying about them."""
    lies = [(began, ended) for fault, began, ended in race.spells(seat) if fault.get("lie") in ("bad_hash", "no_votes")]
    # A liar that writes its own marks copies the others' state into them, whatever its game has come to.
    bad, own_state = {}, seat not in race.named(*GHOSTWRITERS, "accuse")
    for settle in only(race.traces[seat], "settle"):
        if settle["frame"] > 0 and settle["frame"] % INTERVAL == 0 and race.stint(seat, settle["frame"]) is not None:
            # A lie takes a moment to reach the liar.
            lying = any(began + SECOND / 4 < settle["t"] < ended - SECOND / 4 for began, ended in lies)
            # A liar that is paused lets its session sign true marks, and the next checkpoint goes by those.
            lying &= not any(
                fault["kind"] == "pause" and began < settle["t"] + 2 * SECOND and ended > settle["t"]
                for fault, began, ended in race.spells(seat)
            )
            bad.setdefault(settle["frame"], lying or (own_state and race.as_ruled(settle) and race.wrong(settle)))
    return {frame for frame in bad if bad[frame]}


@check
def divergent_seats_go(race):
    for seat in race.seats:
        bad = bad_checkpoints(race, seat)
        for first in sorted(bad):
            third = first + 2 * INTERVAL
            stint = race.stint(seat, first)
            if first + INTERVAL in bad and third in race.history and race.stint(seat, third) == stint:
                yield f"seat {seat} was wrong at {first} and {first + INTERVAL}, and still counts at {third}"


@check
def divergent_marks_remove(race):
    for step, decision in race.roll.decisions if race.finished else []:
        seat = decision["seat"]
        if decision["why"] == "divergent" and step + 1 < race.statement["frame"] and seat in race.racing(step + 1):
            yield f"the marks of seat {seat} differed twice running, and it still counts at {step + 1}"


def was_wrong_twice_running(race, seat):
    wrong = {e["frame"] for e in only(race.traces[seat], "settle") if e["frame"] % INTERVAL == 0 and race.wrong(e)}
    return any(frame + INTERVAL in wrong for frame in wrong)


@check
def removals_have_grounds(race):
    for seat in race.honest:
        for ruling in race.rulings_on(seat, "remove"):
            kinds = [fault["kind"] for fault, _, _ in race.spells(seat)]
            # A process that wakes up may still sign frames from before its suspension. Those are no sign of life
            # once they are over 60 frames old.
            stale = race.first_settled.get(ruling["frame"] + 60, inf)
            inputs = [e for e in only(race.traces[seat], "input") if e["t"] < min(stale, race.first_told(ruling))]
            signed = [e["t"] for e in inputs if e["frame"] < ruling["frame"]]
            since = max(signed, default=min(events[0]["t"] for _, events in race.lives))
            grounds = {
                "left": "quit" in kinds,
                "divergent": "glitch" in kinds and len(kinds) > 1 and was_wrong_twice_running(race, seat),
                "timed_out": race.first_told(ruling) - since >= WINDOW,
            }
            if seat in race.steady or not grounds.get(ruling["why"]):
                yield f"honest seat {seat} was removed as {ruling['why']} from frame {ruling['frame']}"


@check
def the_heard_are_kept(race):
    """However slow a seat is, only ten seconds in which it may have gone unheard can time it out."""

    def mutes(fault):
        # A peer that hears nobody gives up in the end.
        cut = fault["kind"] == "cut" and (fault.get("direction") != "in" or fault.get("for_s", inf) * SECOND > PATIENCE)
        return cut or fault["kind"] in ("kill", "pause", "quit", "hitch")

    for seat in set(race.honest) - race.named("absent"):
        for ruling in (ruling for ruling in race.rulings_on(seat, "remove") if ruling["why"] == "timed_out"):
            told_at = race.first_told(ruling)
            if all(min(ended, told_at) - began < WINDOW for began, ended in absences(race, seat, mutes, SECOND / 2)):
                yield f"seat {seat} was timed out, though never unheard for 10 s"


def is_a_forfeit(race: Record, frame: int, recorded: list[dict[str, object]]) -> bool:
    """Whether those are removals for want of a countersignature, or of racers whose windows closed in a standstill.

    With no finish, a certificate shows the last frame.
    """
    last = race.statement.get("frame", max((e["frame"] for _, e in race.honest_events("checkpoint")), default=None))
    if frame - 1 != last or last not in race.roll.frames:
        return False
    awaited = race.awaited if race.finished else race.roll.frames[last].forfeits
    at_the_end = race.roll.frames[last]
    gone = awaited | {seat: frame for seat in at_the_end.marks if at_the_end.forfeits.get(seat, frame) == frame}
    due = [{"seat": seat, "change": "remove", "frame": max(0, at), "why": "timed_out"} for seat, at in gone.items()]
    return all(decision in due for decision in recorded)


@check
def records_follow_from_the_marks(race):
    """The log's decisions are the roll's, in its order, and a finish waits for all up to its last frame."""
    before, last = -inf, race.statement.get("frame", inf)
    records = race.longest_log.records if race.longest_log else {}
    for done, (frame, recorded) in enumerate(records.items()):
        if race.longest_log.version > 6 and is_a_forfeit(race, frame, recorded):
            continue
        # The roll has no meaning beyond a frame for which a seat signed two cells, and with no disk there is no replay.
        if frame >= race.forked_at or frame not in race.roll.frames and (race.roll.is_forked or race.no_disk_is_good):
            race.skipped["records beyond a fork or with no replay"] = len(records) - done
            return
        if frame not in race.roll.frames:
            yield f"the record of frame {frame} has {recorded}, and the replays prove nothing from {race.roll.stopped}"
            return
        steps = [(step, decision) for step, decision in race.roll.decisions if before < step <= frame]
        due = [
            it
            for step, it in steps
            if step <= last or race.longest_log.version <= 6 and it["change"] == "remove" and it in recorded
        ]
        if recorded != due or not steps or steps[-1][0] != frame:
            yield f"the record of frame {frame} has {recorded}, and the marks give {steps}"
        before = frame
    for step, decision in race.roll.decisions if race.finished else []:
        if before < step < last:
            yield f"the race finished with no record of {decision}"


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


@check
def settled_frames_are_final(race):
    """No load withdraws a line's inputs. Only liars can part two screens: by a fork, or beyond the protocol's bound."""
    liars, troubled, first = race.named("lie"), set(race.seats) - set(race.steady), {}
    members = len(race.seats) - sum(ruling["kind"] == "remove" for ruling in race.rulings)
    if len(liars) >= (2 if members > 3 else 1) and 2 * len(troubled) > len(race.seats):
        race.skipped["races beyond the bound on final frames"] = 1
        return
    forked = [settle for _, settle in race.honest_events("settle") if settle["frame"] >= race.forked_at]
    race.skipped["settles from a fork on"] = len(forked)
    for stretch in race.stretches:
        for settle in (settle for settle in stretch.settles if settle["frame"] < race.forked_at):
            given = settle["inputs"], stretch.played(settle)
            seat, other = first.setdefault(settle["frame"], (stretch.seat, given))
            if given != other:
                yield f"seat {seat} settled {other} in frame {settle['frame']}, and seat {stretch.seat} {given}"
                break


def nearly_all_had_failed(race: Record, seat: int, by: int) -> bool:
    """Whether all of its jurors but one of six or more had by then been in trouble at once. That one could be a liar."""
    spells = [(other, on, off) for other in race.seats for _, on, off in race.spells(other)]
    for t in (on for _, on, _ in spells if on <= by):
        frame = max((frame for frame, settled in race.first_settled.items() if settled <= t), default=0)
        jurors = race.racing(frame) - {seat}
        if len(jurors) >= 6 and len(jurors - {other for other, on, off in spells if on <= t < off}) <= 1:
            return True
    return False


@check
def good_lines_keep_the_fixed_delay(race):
    """Whatever anyone else does. A line is not good within 20 s of a hold of its own process, or of the proxy."""
    for seat, line in race.honest_events("delay"):
        holds = [held["t"] - held["us"] for held in only(race.traces[seat], "held")] + [t for t, _ in race.proxy_holds]
        held = any(line["t"] - 21 * SECOND < t <= line["t"] for t in holds)
        good = seat in race.steady and is_on_a_good_line(race, seat)
        # If all the others are in trouble, nobody can tell whose line it is.
        good &= any(other != seat and is_on_a_good_line(race, other) for other in race.steady)
        good &= not nearly_all_had_failed(race, seat, line["t"])
        # Only what passes for a queue on its own line earns over 10 frames more.
        most = 16 if good and not held else 22
        good &= not race.scenario["network"].get("outage_ms")
        first = next(e for e in only(race.traces[seat], "delay") if e["frames"] != 6 or e is line) is line
        if not 6 <= line["frames"] <= most or line["frames"] > 6 and first and good and not held:
            yield f"seat {seat} took a delay of {line['frames']} frames"


# Promise 3.


@check
def rulings_agree(race):
    longest = list(map(told, race.rulings))
    logged = race.log.told if race.log else []
    # A race that breaks off may have been run by decisions that the log never came to record.
    agreed = logged if race.finished else logged + longest[len(logged) :]
    for seat, events in race.lives:
        own = list(map(told, only(events, "ruling")))
        whole = any(end["outcome"] in ("finished", "void") for end in only(events, "end")) and only(events, "settle")
        if own != agreed[: len(own)] or (whole and len(own) < len(logged)):
            yield f"seat {seat} reported {own}, not {agreed}"


@check
def all_count_the_same_inputs(race):
    for stretch, settles in race.standing:
        if len(settles) == len(stretch.settles):
            continue
        undone = stretch.settles[len(settles)]
        # The roll runs ahead of its record, which may never come.
        unruled = (
            not race.finished
            and len(stretch.settles) - len(settles) <= INTERVAL
            and not any(e["frame"] >= undone["frame"] for _, e in race.honest_events("checkpoint"))
        )
        if unruled:
            race.skipped["settles ahead of a ruling that never came"] += len(stretch.settles) - len(settles)
        elif undone["frame"] < race.forked_at:
            yield f"seat {stretch.seat} went against the rulings or the drops: {undone}"


@check
def drops_are_reported(race):
    for stretch, settles in race.standing:
        events = race.traces[stretch.seat]
        standing, reported = {id(settle) for settle in settles}, {}
        for event in events[next(i for i, e in enumerate(events) if e is stretch.began) + 1 :]:
            if event["ev"] in ("start", "load"):
                break
            for seat, frame in dropped_by(event) if event["ev"] == "drop" else []:
                reported.setdefault(frame, set()).add(seat)
            if id(event) in standing and reported.pop(event["frame"], set()) != race.drops[event["frame"]]:
                yield f"seat {stretch.seat} had not reported just the drops of {event}"
        for frame in reported.keys() & {settle["frame"] for settle in settles}:
            yield f"seat {stretch.seat} reported a drop in frame {frame} after settling it"


def is_on_a_good_line(race, seat):
    """Whether its inputs usually reach everyone within the input delay and the rollback, with little lost."""
    network = race.scenario["network"]
    own = {key for table in race.scenario.get("seat", []) if table["seat"] == seat for key in table}
    return (
        own <= {"seat", "clock_ppm"}
        and spare(race, seat) >= 0
        and network["loss"] <= 0.05
        and network.get("uplink_kbit", 1000) >= 1000
    )


@check
def bystanders_lose_no_input(race):
    for seat in race.steady if len(race.steady) >= race.quorum else []:
        frames = sorted(frame for frame in race.history if frame < race.forked_at)
        lost = [frame for frame in frames if seat not in counted(race.history[frame])]
        for frame in (frame for frame in lost if frame - 1 not in lost and is_on_a_good_line(race, seat)):
            if was_held_up(race, seat, frame, lost):
                race.skipped["lost inputs of a seat that the machine held up"] += 1
            else:
                yield f"steady seat {seat} lost its input in frame {frame}, and {len(lost)} in all"


@check
def rulings_name_near_frames(race):
    inputs = [event for _, event in race.honest_events("input")]
    for ruling in race.rulings:
        when = race.first_told(ruling)
        signed = max((event["frame"] for event in inputs if event["t"] <= when), default=0)
        if ruling["frame"] > signed + 1 + INTERVAL:
            yield f"nobody had signed beyond frame {signed}: {ruling}"


@check
def settled_inputs_are_the_pressed_ones(race):
    settled = {}
    for stretch, settles in race.standing:
        for settle in settles:
            frame = settle["frame"]
            if frame < race.forked_at and settled.setdefault(frame, settle["inputs"]) != settle["inputs"]:
                yield f"seat {stretch.seat} settled other inputs in frame {frame}"
    for seat in race.honest:
        lives = [events for of, events in race.lives if of == seat]
        for first, until in race.stints[seat]:
            stint = {at: it[seat] for at, it in settled.items() if first <= at < until and it[seat] is not None}
            # A new process may sign frames again, in a term of its own. All of a stint is one process's.
            begun = [life for life in lives if stint and life[0]["t"] < race.first_settled[min(stint)]]
            witnesses = [life for life in begun if any(e["frame"] in stint for e in only(life, "input"))]
            wrong = [unpressed(life, stint) for life in witnesses or begun[-1:]]
            if stint and all(wrong):
                yield f"seat {seat} did not press what was settled in frames {min(wrong, key=len, default=stint)}"


def unpressed(life, stint):
    pressed = {event["frame"]: event["value"] for event in only(life, "input")}
    # A killed process may lose its last lines.
    written = inf if only(life, "end") else max(pressed, default=-1)
    return [frame for frame, value in stint.items() if frame <= written and pressed.get(frame) != value]


@check
def replays_prove_the_inputs(race):
    yield from (f"a claim does not hold: {claim}" for claim, holds in race.claims if not holds)
    for header in race.headers if race.log else []:
        names = ("protocol", "input_delay", "max_rollback", "checkpoint_interval", "rejoin_window_ms", "rules", "state")
        conditions = [header["conditions"][name] for name in names]
        _, delay, rollback, interval, window, rules, _ = conditions
        interval += bytes.fromhex(race.log.rulings[0]["start"]["setup"])[3] >> 2 << 10  # its guests and bots
        legible = bytes([delay, rollback]) + interval.to_bytes(2, "little") + window.to_bytes(8, "little")[:2]
        setup = legible + digest(rules.encode())[:4] + digest(codec.SETUP.write(conditions))[10:]
        if (header["start"], setup.hex()) != (race.log.binding.start.hex(), race.log.rulings[0]["start"]["setup"]):
            yield "a replay is of another start"
    if race.finished and race.statement["frame"] not in race.roll.frames:
        if not (race.no_disk_is_good and all("replay is not saved" in race.output(seat) for seat in race.seats)):
            yield f"the replays prove nothing from {race.roll.stopped}"
    for frame in range(race.statement["frame"] + 1) if race.finished else []:
        if frame in race.history and frame in race.roll.frames:
            proved = [v and race.traced(seat, v) for seat, v in enumerate(race.roll.frames[frame].inputs)]
            if race.history[frame]["inputs"] != proved:
                yield f"the signed inputs and verdicts give {proved}, not {race.history[frame]}"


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
    if "cheater" in race.statement and race.statement["cheater"] not in race.named(*EQUIVOCATIONS):
        yield f"seat {race.statement['cheater']} was framed"


@check
def a_slow_line_hides_no_fork(race):
    """Even if it keeps the liar out, so that neither input counts."""
    for seat in race.named("equivocate") if race.finished and len(race.steady) == len(race.seats) - 1 else []:
        match race.spells(seat):
            case [({"kind": "delay", "ms": ms}, _, healed), ({"lie": "equivocate"}, lied, _)]:
                if race.frames_between(lied + ms * 1000, healed) > INTERVAL + 16:
                    yield f"the race finished, though seat {seat} equivocated on a slow line"


# Promise 4.


@check
def loads_are_certified(race):
    yield from uncertified(race, "load")
    for seat, load in race.honest_events("load"):
        if load["frame"] == -1 and any(load["hash"] != header["conditions"]["state"] for header in race.headers):
            yield f"seat {seat} loaded another starting state"


def absences(race, seat, counts=bool, gap=2 * SECOND):
    """When a seat was in trouble. Faults too close together for a rejoin between them are one absence."""
    merged = []
    for fault, began, ended in (spell for spell in race.spells(seat) if counts(spell[0])):
        if fault["kind"] == "kill":
            ended = max(ended, next((e["t"] for e in only(race.traces[seat], "start") if e["t"] > began), inf))
        if merged and began < merged[-1][1] + gap:
            merged[-1][1] = max(merged[-1][1], ended)
        else:
            merged.append([began, ended])
    return merged


@check
def charges_follow_from_the_marks(race):
    last = race.roll.frames.get(race.statement["frame"]) if race.finished else None
    if last and last.charged[: len(race.log.seats)] != race.statement["charged"]:
        yield f"the marks charge {last.charged}, and the result {race.statement['charged']}"


def sits_out(race, seat, frame):
    """Whether half vouch that the seat is delivering, and the marks have earned it a penalty that is still running."""
    marks = race.roll.frames[frame].marks.values() if frame in race.roll.frames else []
    vouching = sum(seat in dict(mark["ready"]) for mark in marks)
    return vouching and 2 * vouching >= len(marks) and seat in race.roll.frames[frame].sitting_out


@check
def the_punctual_return(race):
    for seat in set(race.honest) - race.named("quit", "absent", "glitch") if race.finished else []:
        away = absences(race, seat)
        if not away or any(ended - began > WINDOW for began, ended in away):
            continue
        if seat in race.statement["removed"]:
            yield f"seat {seat} was removed, though never away for over 10 s"
        since = [frame for frame, settled in race.first_settled.items() if settled > away[-1][1]]
        if len(since) > 10 * 60 and all(race.stint(seat, frame) is None for frame in since[60:]):
            ready = any(sits_out(race, seat, frame) for frame in sorted(since)[: 10 * 60])
            last = race.roll.frames.get(race.statement["frame"] - 60)
            if not (ready and last and seat in last.sitting_out):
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
        ranking = race.statement["ranking"]
        early = [seat for seat in race.statement["removed"] if race.log.absent_from(seat) <= race.crossed[seat]]
        tail = [seat for seat in ranking[::-1] if seat in early or seat not in race.statement["removed"]]
        if tail[: len(early)] != early:
            yield f"{early} were removed in that order, but the ranking is {ranking}"


@check
def leavers_rank_behind_those_who_stay(race):
    if race.finished:
        kept = [seat for seat in race.statement["ranking"] if seat not in race.statement["removed"]]
        left = {seat: place.left for seat, place in enumerate(race.roll.places) if place.left is not None}
        for ahead, behind in pairwise(kept):
            if left.get(ahead, inf) < min(race.crossed[ahead], race.statement["frame"]) and behind not in left:
                yield f"seat {ahead} left in frame {left[ahead]}, and ranks above seat {behind}"


@check
def places_follow_from_the_line(race):
    """Nobody beats a seat that stayed, and was racing when it crossed the line sooner."""
    ranking = race.statement["ranking"] if race.finished else []
    for ahead, behind in combinations(ranking, 2):
        at, left = race.crossed[behind], race.roll.places[behind].left
        stayed = behind not in race.statement["removed"] and (left is None or left > at)
        if stayed and at < race.crossed[ahead] and behind in race.racing(at):
            yield f"seat {ahead} ranks above seat {behind}, which crossed the line before it"


@check
def quitters_keep_no_place(race):
    """By when the player really quit, whatever the marks say."""
    ranking = race.statement["ranking"] if race.finished else []
    for seat in set(ranking) & race.named("quit") - race.named("lie", "kill", "pause", "hitch", "absent"):
        quit_at = min((began for fault, began, _ in race.spells(seat) if fault["kind"] == "quit"), default=inf)
        holds = [e["t"] for e in only(race.traces[seat], "held") if e["t"] - e["us"] < quit_at + SECOND / 4]
        noticed = max([quit_at, *holds]) + SECOND / 4
        signed = max((e["frame"] for _, e in race.honest_events("input") if e["t"] < noticed), default=0)
        beaten = set(ranking[ranking.index(seat) :]) & set(race.steady)
        if beaten and signed < min(race.crossed[seat], race.statement["frame"]):
            yield f"seat {seat} quit by frame {signed}, and ranks above seats {beaten}"


@check
def nobody_is_last_for_giving_up(race):
    for seat, events in dict(race.lives).items():
        for end, ruling in product(only(events, "end"), race.rulings_on(seat, "remove")):
            stood_at = race.frames_between(0, end["t"])
            raced_until_then = 0 < stood_at < min(len(race.first_settled), ruling["frame"] + 5 * 60)
            if end["outcome"] == "no_quorum" and end["t"] < race.first_told(ruling) and raced_until_then:
                yield f"seat {seat} gave up on a race that stood still at frame {stood_at}, and was removed"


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
def the_race_is_run_once(race):
    if len(starts := {header["start"] for header in race.headers}) > 1:
        yield f"the race was started {len(starts)} times"
    raced = set()
    for seat, events in race.lives:
        first = next((event for event in events if event["ev"] in ("load", "settle", "input")), None)
        if first and seat in raced and first["ev"] != "load":
            yield f"seat {seat} restarted, and raced before it had caught up: {first}"
        raced |= {seat} if first else set()


@check
def standings_are_certified(race):
    if race.statement["outcome"] == "void":
        certified = {(event["frame"], event["hash"]) for _, event in race.honest_events("checkpoint")}
        said = race.statement.get("standings")
        # Peers can differ on whether the newest was certified in time.
        if (said and (said["frame"], said["hash"])) not in [None, *sorted(certified)][-2:]:
            yield f"the void result has the standings {said}"


@check
def signers_agree(race):
    if not race.finished:
        return
    final = race.statement["frame"], race.statement["hash"]
    signers = {int(seat) for holder in race.honest for seat in race.results.get(holder, {}).get("signatures", [])}
    # A killed process may lose its last lines.
    due = race.first_settled.get(final[0], 0) - SECOND
    killed = {seat for seat in race.seats for fault, on, _ in race.spells(seat) if fault["kind"] == "kill" and on > due}
    for seat in signers & set(race.honest) - killed:
        if final not in [(e["frame"], e["hash"]) for e in race.traces[seat] if e["ev"] in ("settle", "load")]:
            yield f"seat {seat} signed a state that it never had"
    if race.wrong(race.statement):
        yield "the result's hash is not the race's"


def has_hung(race: Record, seat: int, t: int) -> bool:
    """Whether its game had by then not run for the window."""
    return any(fault["kind"] == "hitch" and min(off, t) - on > WINDOW for fault, on, off in race.spells(seat))


@check
def ends_are_true(race):
    for seat, end in race.honest_events("end"):
        true = {
            race.statement["outcome"]: seat in race.results or seat in race.bad_disks,
            "removed": bool(race.rulings_on(seat, "remove")),
            "left": seat in race.named("quit") or has_hung(race, seat, end["t"]),
            "no_quorum": True,
        }
        if race.only_printed:
            true["finished"] = "the result is not saved" in race.output(seat)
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
        if fault["kind"] in ("pause", "cut", "delay", "hitch") and fault.get("for_s", inf) > 30:
            gone |= set(fault["seats"])
    at_start = {seat for f in race.faults if f.get("at_start") or f["kind"] == "absent" for seat in f["seats"]}
    members = set(race.seats) - {ruling["seat"] for ruling in race.rulings if ruling["kind"] == "remove"}
    starts = len(race.seats) - len(gone & at_start) >= QUORUM[len(race.seats)]
    return starts and (len(race.seats) - len(gone) >= race.quorum or len(members - gone) >= QUORUM[len(members)])


@check
def races_end(race):
    for seat in race.steady:
        outcomes = [end["outcome"] for end in only(race.traces[seat], "end")]
        if not outcomes or (quorum_stays(race) and outcomes not in (["finished"], ["void"])):
            yield f"steady seat {seat} ended {outcomes}"
    if quorum_stays(race) and not race.log and not race.only_printed:
        yield "a quorum stayed in touch, but there is no result"
    elif not race.log and not race.only_printed and all(fault.get("for_s", inf) < 55 for fault in race.faults):
        race.skipped["results lost to faults that all passed (known issues X3, X7 and R22)"] = 1


@check
def leaving_costs_no_result(race):
    """However many leave, and even just after as many have failed as a race can bear."""
    quits = [began for seat in race.seats for fault, began, _ in race.spells(seat) if fault["kind"] == "quit"]
    troubles = [(seat, f, began) for seat in race.seats for f, began, _ in race.spells(seat) if f["kind"] != "quit"]
    failed = {seat for seat, _, _ in troubles} | race.named("absent")
    earlier = all("at_s" in fault and began <= min(quits, default=inf) for _, fault, began in troubles)
    if quits and race.steady and earlier and len(race.seats) - len(failed) >= race.quorum and not race.named("absent"):
        for seat in (seat for seat in race.steady if seat not in race.results.keys() | race.bad_disks):
            yield f"seats {race.named('quit')} left politely, and seat {seat} has no result"


def is_needed(race, leaver, left):
    """Whether a member was in trouble in the 20 s after the leaver left, and those who stayed were no quorum."""
    rulings = only(race.traces[leaver], "ruling")
    members = set(race.seats) - {it["seat"] for it in rulings if it["kind"] == "remove" and it["t"] < left}
    spells = [(seat, f["kind"], off) for seat in members for f, on, off in race.spells(seat) if on < left + 20 * SECOND]
    leavers = {seat for seat, kind, _ in spells if kind == "quit"}
    failed = {seat for seat, kind, off in spells if kind != "quit" and off > left}
    failed |= members & race.named("lie", "diverge")
    return bool(failed) and len(members - failed - leavers) < QUORUM[len(members)]


@check
def leavers_are_let_go(race):
    for seat in race.named("quit") & set(race.honest) - race.named("kill", "pause", "absent"):
        for began in [began for fault, began, _ in race.spells(seat) if fault["kind"] == "quit"][:1]:
            stay = 80 if is_needed(race, seat, began) else 20
            due = began + stay * SECOND
            held = sum(event["us"] for event in only(race.traces[seat], "held") if event["t"] > due - SECOND)
            if not any(end["t"] - held < due for end in only(race.traces[seat], "end")):
                yield f"seat {seat} was still there {stay} s after its player left"


@check
def a_bad_disk_is_named(race):
    """Its seat is steady, so the other checks demand that it races and ends like any other."""
    for seat in race.bad_disks if race.log else []:
        if seat not in race.results and "the result is not saved" not in race.output(seat):
            yield f"seat {seat} has no saved result, and did not say so"


@check
def restarts_in_turn_cost_nobody_the_race(race):
    times = sorted(fault.get("at_s", -inf) for fault in race.faults)
    brief = all(f["kind"] == "kill" and len(f["seats"]) == 1 and f.get("for_s", inf) <= 0.5 for f in race.faults)
    # Between two, nobody is left to admit the one that restarts.
    if brief and len(race.seats) > 2 and times and times[0] >= 0 and all(b - a > 0.99 for a, b in pairwise(times)):
        if not race.finished or race.statement["removed"]:
            yield f"seats restarted in turn, and the race ended {race.statement}"


@check
def a_drained_queue_is_soon_forgotten(race):
    if race.finished and [fault["kind"] for fault in race.faults] == ["transfer"]:
        for seat in race.faults[0]["seats"]:
            queue_ms = max(table.get("queue_ms", 50) for table in race.scenario["seat"] if table["seat"] == seat)
            due = race.spell(0)[1] + queue_ms * 1000 + 2 * SECOND
            frame = min((frame for frame, settled in race.first_settled.items() if settled > due), default=None)
            if frame and seat not in race.racing(frame):
                yield f"seat {seat} is still out in frame {frame}, 2 s after its queue drained"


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
            if end["outcome"] == "no_quorum" and end["t"] - since < PATIENCE and seat not in race.named("clock"):
                yield f"seat {seat} gave up after {(end['t'] - since) / SECOND:.1f} s"


@check
def those_who_give_up_were_told(race):
    for seat, events in race.lives:
        if any(end["outcome"] == "no_quorum" for end in only(events, "end")) and seat not in race.named(
            "pause", "hitch"
        ):
            since = max(event["t"] for event in events if event["ev"] in ("start", "checkpoint", "load"))
            news = [event for event in events if event["ev"] in ("blocked", "unblocked")]
            in_time = [event for event in news if event["t"] <= since + 15 * SECOND]
            if not any(event["ev"] == "blocked" for event in in_time[-1:] + [e for e in in_time if e["t"] > since]):
                yield f"seat {seat} was not told within 15 s"


def quorum_lost_at(race):
    """When so many had been killed for good that the rest were no quorum, in a race that removed nobody."""
    kills = {s: began for s in race.seats for f, began, end in race.spells(s) if f["kind"] == "kill" and end == inf}
    removes = any(ruling["kind"] == "remove" for ruling in race.rulings)
    return inf if removes or race.log else [*sorted(kills.values()), *[inf] * 8][len(race.seats) - race.quorum]


@check
def a_lost_quorum_is_told_and_recorded(race):
    """The warning comes after 1 s out of touch, and stands. Whoever leaves after it has a record."""
    lost = quorum_lost_at(race)
    for seat in set(race.honest) - race.named("kill", "pause", "hitch", "absent") if lost < inf else []:
        events = race.traces[seat]
        # Δ to be out of touch directly and Δ more through another, the second itself, and as long for a slow line.
        due = lost + 2 * DELTA + 2 * SECOND
        due += sum(held["us"] for held in only(events, "held") if lost < held["t"] < due + SECOND)
        # A proxy that is kept waiting goes on delivering the dead seats' datagrams.
        due += sum(off - on for on, off in race.proxy_holds if lost - SECOND < off and on < due)
        quits = [began for fault, began, _ in race.spells(seat) if fault["kind"] == "quit"]
        until = min([*quits, *(end["t"] - SECOND for end in only(events, "end"))], default=inf)
        news = [event for event in events if event["ev"] in ("blocked", "unblocked") and event["t"] < until]
        standing = [event for event in news if event["t"] <= due][-1:] or [{"ev": "unblocked"}]
        if due < until and only(standing + [event for event in news if event["t"] > due], "unblocked"):
            yield f"seat {seat} had no standing warning from {(due - lost) / SECOND:.1f} s after the quorum was lost"
        if due < until and seat not in race.abandonments.keys() | race.bad_disks:
            yield f"seat {seat} saw the quorum lost, and has no record"


@check
def abandoned_races_leave_true_records(race):
    for seat, events in dict(race.lives).items():
        gave_up = any(end["outcome"] == "no_quorum" for end in only(events, "end"))
        if seat not in race.abandonments:
            yield from [f"seat {seat} gave up with no record"] if gave_up and seat not in race.bad_disks else []
            continue
        try:
            said = abandonment.verify(race.abandonments[seat], race.roster)
        except Invalid as why:
            yield f"seat {seat}'s record: {why}"
            continue
        stood = [(said["standings"]["frame"], said["standings"]["hash"])] if said["standings"] else []
        newest = [(event["frame"], event["hash"]) for event in only(events, "checkpoint")][-1:]
        rulings = [entry["body"]["ballot"]["precommit"] for entry in race.abandonments[seat]["log"]]
        if rulings and rulings != race.longest_log.rulings[: len(rulings)]:
            yield f"seat {seat}'s record has another log than the race"
        if said["standings"] and race.wrong(said["standings"]):
            yield f"seat {seat}'s record has another state than the race"
        if said["account"]["seat"] != seat or gave_up and stood < newest:
            yield f"seat {seat}'s record is another's, or has {stood} and not {newest}"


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
