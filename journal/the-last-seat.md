# What a league believes of a seat that is left alone

One member is a quorum, so it can sign any ruling, certificate or result. The league went by those, and refused one trick at a time: L22, L25, L30 and L31.
[L218](bugs/L218-the-last-seat-erases-a-race.md) was the fifth. A seeded test with made-up papers then broke the rules in 16 of 40 races.

Each removal fixes the removed seat's place against all the rest. So when one member is left, the log has ordered every pair but those that it left open, which are dead heats. Nothing later is needed.

| option | |
|---|---|
| Refuse the ruling that lets a stranger in | It mends one trick, and changes which stored papers verify. |
| Count the last seat's worst result, as before | Its void puts it last, which lifts everyone, and passes its win to a friend. |
| Believe nothing of it | A duel whose leaver tied at the line would rate nobody, even with an honest result. |
| Believe it only on a dead heat of its own | Built first. A second result then moves no other pair. But an honest race had no winner if two who tied at the line both left, which a tester showed. |
| **Believe it on every dead heat** | Chosen. Where its results differ, it loses its own, and that of two others is not rated. That takes a cheater as well as the tie. |

Only the last two were built. None of the 40 races breaks the rules now, dead heats apart. `league season` has no logs, so it can't measure this rule.
