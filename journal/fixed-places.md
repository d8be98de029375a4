# What a quorum has fixed, the last few can't rewrite

## The problem
Leavers can shrink a race to one key, and the last few wrote the whole ending. They could write themselves into the winner's team, move themselves down to lift a friend, or hand in nothing
([L22](bugs/L22-the-last-key-undoes-a-race.md), [L25](bugs/L25-the-last-key-writes-the-teams.md), [L30](bugs/L30-the-last-few-leave-the-winner-out.md)). The league met each with a rule that cost an honest race something.

## Teams are in the start
They come from `Game::details` of the starting state. A new method of `Game` would be plainer, but every game with details would have had to change, and so would the C interface. This way one that gives constant teams works as it is.
One whose teams differ at the finish is told so, since a result with other teams than the game's would be wrong in silence.

## A finisher's record says who was ahead
It used to name those who crossed no later, which let a seat that had won and stayed move itself behind the leavers. It now names those who raced over the line in an earlier frame, and leaves two kinds to the finish.

- **A dead heat in one frame.** The game may split it or call it a draw.
- **A kart that crossed while its seat was out.** It may yet be timed out, and be last.

To take the whole order from `Game::standings` was rejected on paper. Standings have no draws, so leaving would break one. Nothing says that they keep the order of those who have crossed, and a voter that has loaded a snapshot
has only today's, so voters could differ for ever. The frame of a crossing never changes. The price is that the last key can still choose the order of a dead heat that it was in,
and that a game's penalty can't put an earlier finisher behind one who has left.

## A finisher keeps a record
A seat that is removed after the line has no result to hand in. It now signs a record of abandonment, whose log proves its place.
