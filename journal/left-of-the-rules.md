# What failed in the first join of the rules

[Closed windows](closed-windows.md), the quicker admission of [the attacks](attacks-on-version-7.md), [juries](juries.md) and [promises](promises-of-jurors.md) were first joined at `3a327e01`, where the gate did not pass.
They have since come in, but for [two outvoted jurors](juries.md#why-two-are-not-outvoted).

[D1086](bugs/D1086-a-crash-leaves-no-rulings.md) has a mend at `fe961430`, whose tests have never run. By reading, a write of the rulings that is still with the disk can bring the file back after the result is saved, so that must be waited for.

| what failed there | why |
|---|---|
| The fuzzers' `Phase::Halted`, and the audit's spoiled race `struck` | With two outvoted, three silent seats took no strike |
| `a_seat_whose_marks_stand_for_another_state_…` | Its liar signed far ahead and fell silent, so it was timed out first. It now stays heard |
| The bystanders' stall of `drawn, wireless`, at 0.42% on 12 races, for a limit of 0.36 | On all 100 races it is 0.21 with juries and promises, and without two outvoted. Which of the two differences made that was not traced |
