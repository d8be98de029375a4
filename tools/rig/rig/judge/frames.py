"""Every process settled, showed, certified and loaded the race's one history."""

from collections import Counter, defaultdict

from ..record import S, only, settled


def check(r):
    r.hold("P21 rulings differ", all(log == r.rulings[: len(log)] for log in r.logs))
    certified = defaultdict(set)
    for e in r.lines("checkpoint"):
        certified[e["frame"]].add(e["hash"])
    for frame, hashes in certified.items():
        r.hold("P1 two certificates", len(hashes) == 1, (frame, hashes))
    first_input = min((e["t"] for e in r.lines("input")), default=r.ended)
    for s, life in r.lives:
        check_process(r, s, life, must_load=life is not r.traces[s][0] and first_input < life[0]["t"])
    for s in r.seats if r.history else ():
        check_signed(r, s)
    check_delays(r)
    if r.case.calm:
        check_calm(r)


def check_process(r, s, life, must_load):
    last_settled, last_shown, wrong = -1, -1, []  # `wrong`: frames that it settled otherwise than the race

    def check_undone(how):
        depth = last_shown - wrong[0] + 1 if wrong else 0
        r.hold("P20 settled frame undone", not any(frame in r.history for frame in wrong), (s, wrong[:1], how))
        r.hold("P3 frames undone", depth <= 2, wrong and f"seat {s} showed {depth} from {wrong[0]}, then {how}")

    for e in life:
        match e["ev"]:
            case "settle":
                frame = e["frame"]
                r.hold("P20 settled out of order", frame == last_settled + 1, (s, frame))
                last_settled, truth = frame, r.history.get(frame)
                if settled(e) != truth:
                    wrong.append(frame)
                    if truth and frame and frame % 120 == 0:
                        r.hold("P1 other state at a checkpoint", e["hash"] == truth.hash, (s, frame, wrong[0]))
            case "show":
                r.hold("P3 rollback", e["rollback"] <= 2 and last_shown < e["frame"] <= last_settled + 2, (s, e))
                last_shown = e["frame"]
            case "input":
                r.hold("P10 input before load", not must_load, (s, e))
            case "checkpoint":
                check_certificate(r, "P1 bad checkpoint", s, e)
            case "load":
                check_certificate(r, "P7 bad load", s, e)
                check_undone("loaded")
                last_settled, wrong, must_load = e["frame"], [], False
            case "end" if e["outcome"] == "finished":
                r.hold("P6 finished on another history", not wrong, wrong and (s, wrong[0], wrong[-1]))
    check_undone("ended")


def check_certificate(r, claim, s, e):
    if e["frame"] >= 0:
        # Leavers may be removed while a checkpoint is still being signed.
        until = e["frame"] + (120 if r.of("quit") else 0)
        members = r.n - sum(removal.frame <= until for removal in r.removals)
        is_true = e["frame"] not in r.history or e["hash"] == r.history[e["frame"]].hash
        r.hold(claim, is_true and 2 * len(set(e["signers"])) > members, (s, e))


def check_signed(r, s):
    signed = {(e["frame"], e["value"]) for e in r.lines("input", s)}
    for life in r.traces[s]:
        # A killed process loses the lines that it had not written out: a quarter of a second at most.
        if not only("end", life) and (inputs := only("input", life)):
            signed |= {(inputs[-1]["frame"] + i, value) for i in range(1, 16) for value in (0, 1)}
    counted = [(frame, it.inputs[s]) for frame, it in r.history.items() if it.inputs[s] is not None]
    unsigned = [frame for frame, value in counted if (frame, value) not in signed]
    r.hold("P4 unsigned input", not unsigned, (s, unsigned[:3]))


def check_inputs_against_rulings(r):
    """A seat's input counts in just those frames in which no ruling or drop says otherwise."""
    for s in r.seats:
        own, dropped = [ruling for ruling in r.rulings if ruling.seat == s], Counter()
        for witness in r.seats:
            drops = [e for e in r.lines("drop", witness) if e["seat"] == s]
            dropped.update({e["frame"] + i for e in drops for i in range(e["frames"])})
        for frame, it in r.history.items():
            is_in = next((ruling.kind == "readmit" for ruling in reversed(own) if ruling.frame <= frame), True)
            counts = is_in and dropped[frame] < min(2, r.witnesses[frame])
            r.hold("P6 input not as ruled", counts == (it.inputs[s] is not None), (s, frame))


def check_delays(r):
    """Only a way out that is held up earns over 10 frames more. That takes a fault, a poor line or a starved peer."""
    case, delays = r.case, r.lines("delay")
    least = min([case.input_delay, *(e["frames"] for e in delays)])  # a league or a host fits its own
    is_hindered = case.steps or case.poor or case.has_thin_lines or any(us > S / 30 for _, us in r.hold_ups())
    most = 16 if is_hindered else 10
    for e in delays:
        r.hold(f"P23 over {most} frames of extra delay", e["frames"] <= least + most, e)


def check_calm(r):
    """These promises are to a timely machine, so a hold of two frames just before a break tells it apart."""
    losses = r.lines("ruling") + r.lines("drop")
    delays = [e for e in r.lines("delay") if e["frames"] != r.case.input_delay]
    for claim, lines in (("P22 calm seat lost an input", losses), ("P23 longer delay on a good line", delays)):
        first = min((e["t"] for e in lines), default=r.ended)
        r.hold_in_time(claim, not lines, first - 3 * S, first + S, lines[:3], starved_us=S / 30)
