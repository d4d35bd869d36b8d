# Several checks passed while a promise was broken

Status: fixed. The last section has what stays.

## Found by
A model that read the checkers against the promises.

## How it showed
It was found by reading.

## Cause
Excuses were wider than the promises.

## Fix
| Check | Now |
|---|---|
| The jam search | Counts every violation but a refusal or slow repair. It had dropped denials that went by P4 |
| The lab, after garbage | Excuses a false `left` for 30 s, not for ever |
| The lab, beside a block | Still demands that gateways far from it drain their pointers and join |
| `fernlab failover` | Gives a watch 30 s to become true, not two minutes |
| `fernlab rollout` | Gives a join 90 s, not three minutes |
| `make verify` | Excuses no refusal for a storm elsewhere, and no denial before its phase's cut. It checks the paths of all lookups, and excuses invented `silent` for 30 s. It blocks a district, and plays three phases with certificates |
| The black start's test | Fails on any violation |
| The first denials of a cut | Have their failing seed again, marked |

These stay:

- Junk in other variables than pointers excuses 30 s, as P8 does. The overlay is exact throughout, so exactness would leave no time at all.
- The slack on deadlines and the budget's window allow for the client and the kernel. With simulated machines it is 1.5 s for all, since the record has no stalls. So the simulator itself counts an answer as none, if its gateway had a turn after the deadline or slept past it.
- The lab's record has no paths, so it misses a loop of up to 16 hops.
- A rollout starts each agent as the last has stopped, so it has no time in which a returned gateway was not running.
- `make verify` has no phase for the forwarder or `--gateways`. There was no time.

## Test
`TestLoadExcusesOnlyWaits`, `TestGarbageExcusesAFalseGoodbyeOnlyFor30Seconds`, and new cases of `TestP2RepairsIntoExactlySkipPlus` and `TestDoctoredRecords`.
