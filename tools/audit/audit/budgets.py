"""What each seat is charged, and when it must sit out, worked out again from the blame in the marks."""

BLAME, BUDGET, PROBATION, FORGIVEN_EVERY = 5, 30, 25, 150
PENALTIES = [90, 240]


def suffered_by(quorum, waits):
    return sorted(waits)[-quorum]


class Budgets:
    def __init__(self, seats):
        self.owed = [[0] * seats for _ in range(seats)]  # by the seat that was waited for, and then by who waited
        self.charged, self.offences, self.out_until = [0] * seats, [0] * seats, {}

    def sitting_out(self, frame):
        return {seat for seat, until in self.out_until.items() if frame < until}

    def step(self, frame, blame, members, quorum):
        """`blame` has the bits of the seats that each seat blamed in this frame."""
        forgiven = frame % FORGIVEN_EVERY == 0
        self.owed = [[max(0, it - forgiven) * (by in members) for by, it in enumerate(row)] for row in self.owed]
        for seat in sorted(members):
            accusers = {by for by, blamed in blame.items() if blamed >> seat & 1}
            if accusers:
                self.charge(seat, accusers & members - {seat}, quorum)
                self.judge(seat, frame, members, quorum)

    def charge(self, seat, accusers, quorum):
        before = suffered_by(quorum, self.owed[seat])
        for by in accusers:
            self.owed[seat][by] += BLAME
        self.charged[seat] += suffered_by(quorum, self.owed[seat]) - before

    def excused(self, by, members):
        waits = sorted(self.owed[seat][by] for seat in members - {by})
        return 2 * waits[(len(waits) - 1) // 2]

    def judge(self, seat, frame, members, quorum):
        owed, excused = self.owed[seat], [self.excused(by, members) for by in range(len(self.owed))]
        serving = seat in self.sitting_out(frame)
        if serving or suffered_by(quorum, [owed[by] - excused[by] for by in range(len(owed))]) > BUDGET:
            for by in members:
                owed[by] = min(owed[by], excused[by] + PROBATION)
            if not serving:
                self.out_until[seat] = frame + PENALTIES[min(self.offences[seat], 1)]
                self.offences[seat] += 1
