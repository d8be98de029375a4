# Attacks on version 7

By someone who wrote none of it, by reading and then in the simulator, with version 6 (`054b4d11`) run on the same scenarios.

## A seat that was back in time was last

Cut off for 6 s across the finish, and then 8 s in a hitch: last in 9 races of 9 among 3, 4 and 8, and in none with version 6. That is [R1005](bugs/R1005-back-in-time-with-a-hitch.md) again, whose rows have shorter hitches.
The wait ran from the certificate, on the assumption that the seat could sign from then on. One that is cut off or deaf can't. The checker passed every one of those races.

| option | why not |
|---|---|
| two windows for every seat that is heard | Each hung game would cost 21 s. |
| count only the beats in which the seat is heard | A hung game gives up its seat after 11 s, and is unheard from then. Its wait would begin again. |
| begin when the seat is first heard | A deaf seat is heard. |
| sign if the game has run since the race came to that frame | A seat that was cut off can't tell when that was. |
| **make up an absence once the seat is back, a window at most** | Built. A seat that stays away costs no more, and a liar that is out can add a window. |

The rows `back-in-time-in-a-long-hitch` and `deaf-until-a-long-hitch` each failed on 4 seeds of 4, and pass on 20 of 20. The model has the hitch, and a mutant for each half of the rule.
