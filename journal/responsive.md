# A preset with no input delay

## The problem

Nobody steers a kart through 7 frames of lag. An input delay of 0 with 8 frames of rollback was always allowed, but no page said what it gives, and a game could not hide its rollbacks:
`settled` came 6 or 7 frames after the picture, and the view didn't say that anything had been corrected.

## The preset

The protocol goes by the sum of delay and rollback, so 0 and 8 stall and upload as 6 and 2 do. [responsive.md](../docs/responsive.md) has the figures. It is not the default, since a refresh may step nine times and not three.
`search --responsive` overrides the two settings after a race is drawn, so every old seed draws what it did.

`versus --responsive` gives GGRS as much rollback. In two races of each, median stall and mean lag were 0.03% and 0.1 frames against GGRS's 0.06% and 1.3 on `metro`, and 0.06% and 6.1 against 0.53% and 3.0 on `world`.

## Effects

| how two guesses' effects are matched | what comes of it |
|---|---|
| By frame and number | A hit that a rollback moves by one frame is cancelled and started again, which stutters. |
| By number, oldest first, among those not yet final | Chosen. A moved effect is left alone. One that repeats in every frame is still counted right. |

An effect is a `u64` and not a type of the game's, since a new associated type would break every `Game`, and C needs a number anyway. Bevy hashes the message.
An effect that is final at once is still told as predicted first, so that a game has one place to start a sound.

## Corrections

The old state alone is not enough: it is of the last view's frame, and the new view is usually a frame on, so their difference would include a frame's motion. So the view has the same frame twice.
The old state is moved out of the timeline, and the new one is borrowed from it. A copy is made only if one refresh settles two frames beyond it.

## A player's own controls

We guessed that no input delay needed no new code. Then a C# player alone, with nobody to mispredict, counted 374 corrections in four races of about 100 frames.
A refresh doesn't wait for the node's thread to sign. With no delay and no cushion it so showed the frame on the last refresh's controls, and rolled that back at the next.
In 11 of 20 phases of the display, every frame was corrected. The simulation now guesses the present controls for its own unsigned frames, and none is. Waiting for the node would do as well, but would put that thread's wake-up into every refresh.
