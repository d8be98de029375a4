# A cell is firm on its jurors' promises

## The problem

A frame stands once its cells have [enough holders](holders.md), and are firm. Acknowledgements go in every report. But a verdict is signed, and each change of a mark costs a signature, so a juror signs a frame or two after a stream *usually* comes.
On a jittery network that slack, and not the holders, set the lag.

## The rule

An honest juror never lacks a cell that it holds. So its acknowledgement is a verdict that is yet to be signed. A cell counts, and is firm, once `x + 1 + m` jurors have had it or promised, with `m` for a minority. That is five of seven.
[The argument](../docs/argument.md#inputs) needs no time. No message is new. The idea that [drops](drops.md#the-quorums-drop-without-holders) found unsafe took five *holders*, of whom three could lie and leave two. This takes five *jurors*, and two are enough.

| a promise counts only if | or else | mutant |
|---|---|---|
| there are that many, though every liar promises and then lacks | a settled frame is undone | `one_promise_fewer` |
| no signed verdict says otherwise | the same | `a_promise_outweighs_a_verdict` |
| it names all the marks that its giver has signed | the same | `marks_unnamed` |
| its giver signs the term that is on the jury | the same | `an_heir_promises` |
| its giver is free to sign that verdict | no strike can ever pass that frame | `promises_past_the_limit` |

The trial had only the first three. The last was its known gap: a peer whose game lags may not sign beyond its next checkpoint. Such a report now has `is_stopped`. To acknowledge less would have kept such a peer from witnessing an admission.

The model found one more gap. If three liars of eight never sign, and a promiser restarts before it has, the frame is never sure. That costs the result. It needs over a minority to be faulty at once, and those liars could refuse the restarted seat in any case.

## What it gains

These are 12 races of `smooth`, against 100 before.

| | lag before | with promises | median stall %, before and with |
|---|--:|--:|---|
| `jitter` | 11.75 | **10.72** | 0.08, 0.06 |
| `world` | 11.19 | 10.97 | 0.06, 0.08 |
| `edge` | 16.04 | 16.02 | 0.06, 0.06 |
| `more/adjacent` | 7.01 | 6.75 | 0.03, 0.06 |
| `metro` at a delay of 4 | 4.64 | 4.54 | 0.06, 0.08 |

On `world` and `edge` frames wait for their holders anyway. [Juries](juries.md) has the population.

## Where it is not used

- **Among six or fewer.** At 60 ms with a delay of 2 and 5 frames of rollback, it took four or five seats from a lag of 3.7 to 2.7. But the screens then had no slack, and five or six stalled 0.4 to 0.6% at the median, for none. The stalls were not traced further.

No liar of the lab promises and then lacks. Only the model's do.
