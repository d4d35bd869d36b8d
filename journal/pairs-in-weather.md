# A district behind one pair in bad weather

## The problem

With round trips of 0.65 s and 13% loss on every path, [a district behind one pair](bugs/n-weak-pair-is-proved-too-late.md) was denied in 6 of 12 simulated fleets of 100.
P8 covers it: neighbors still reach those gateways, and the weather is everybody's bad link. Nor is it a limit, since word from across came 5 to 8 s into the block.

Traces showed that only the *first* gateways to be missed were denied. A routine probe finds those within 2 s, and their verdict comes 6.5 s later.
The pair's end is tried only once an alarm has reached it, and under loss an alarm took two suspects. Its word so came 1 to 3 s after the first verdicts.
Keepers with two suspects held their losses, but told nobody, since in bad weather every gateway counts as weak. A keeper with one suspect had no hold at all.

## The options

The cost is from a front in the same weather: four feeders of ten die 4 s apart, in eight fleets of 140. It is the mean time from a death to its denial. All figures are simulated.

| Variant | Fleets that deny | First feeder, s | Second | Third | Fourth |
|---|---|---|---|---|---|
| Before | 6 of 12 | 10.9 | 9.5 | 8.4 | 7.7 |
| Under loss, one accusation raises the alarm | 3 of 12 | 11.0 | 9.3 | 7.9 | 7.4 |
| And that alarm goes a hop further | 3 of 12 | | | | |
| Weak gateways tell every hold that is not brief | 6 of 48 | 13.1 | 11.8 | 9.4 | 7.8 |
| And the first losses get a longer deadline | 2 of 24 | 13.7 | 12.4 | 9.6 | 7.9 |
| They tell only a first hold, with that deadline | 3 of 24 | | | | |
| And with the alarm | 3 of 24 | 11.6 | 9.9 | 8.6 | 7.8 |
| **And dated by the alarm, once in a minute** | 0 of 24, on fresh seeds | 12.5 | 9.5 | 7.7 | 7.3 |

The cost of the fifth row was measured with a somewhat wider deadline than its denials.
Telling every hold was dear because one lost try of any neighbor dates a hold anew, and a quarter of all tries are lost.

## What stands

- Under loss, an accusation from a neighbor raises the alarm, unless the last two were false.
- A weak gateway in bad weather tells its first hold after a calm minute. That is dated by the alarm, since the pair's end is missed no sooner.
- A loss that was missed before a hold's date gets up to 1.4 s more at that round trip. Chance can take its first try before the block has begun.

None applies to a gateway that loses under 12% of its tries, or has a narrow link.

## The price

The first feeder to die after a calm is denied 1.6 s later on average, and its last member 0.2 s later. Later feeders are no slower.
At 1,000 gateways, `storm-weather` gave up 186 and 157 requests on seeds 1 and 11. Earlier builds had 142 to 168, and 152, and 0.6.1 has 131 and 123. `mixed-storm` gave up 85, against 88.

On seed 1, `fades`, `sites`, `cuts` and `storm` gave up 7, 12, 1 and 0, against 82, 81, 13 and 0 on 0.6.1. None of the six had a false denial.
Of the scoreboard's searches on seed 1, none denies in more runs than on 0.6.1, and the saved cases do in 15 replays of 388, against 39.

## As released

With [the brief holds](brief-holds.md), 2 of 42 fleets deny, in four and five requests of 400. The table and the storms above are from before those.

The alarm at first ignored false ones, and `TestACrowdListsAWetFeederOnNarrowRadiosWithinAnAttempt` then failed. Radios raised it as they began to jam, so it now pauses as rumors do. The scoreboard was not played again for that.
That test mostly moved by luck. Of 32 shifts it fails in 6 with the first form, 4 with the present one, and 3 with no such alarm. Those refusals were not traced.

## Fresh searches

5,000 runs were wanted, and 2,397 had time. Each is `fernlab chaos --answers-only`, from seeds between 711000000 and 799000149. The first 1,603 came before the brief holds.

| Search | Runs | Deny | 0.6.1, on the scoreboard's seed 1 |
|---|---|---|---|
| `walls` | 817 | 0 | 0 of 200 |
| wide | 616 | 0 | 1 of 100 |
| `lifelines` | 420 | 0 | 0 of 80 |
| `merges` | 350 | 3 | 7 of 100, as this release has there |
| `bridges` | 104 | 0 | 0 of 60 |
| `ties`, with blocks of up to 90 s | 90 | 0 | 1 of 30 |

The three are seeds 799000005, 799000036 and 799000133, and 0.6.1 denies in each of them too. They look like [the first moment of a merge](bugs/n-pair-merged-by-a-restart.md), and were not traced.
Nine runs were ended as hanging while they had no processor. None hung or denied when it was played again. The saved cases were not replayed 40 times each.

## Wrong guesses

- **That quicker alarms would do.** They halve the rate. But the word still needs a second doubt and a call, which together take as long as the rest of the first trial.
- **That the alarm was useless,** after one sample of 24. Without it as many fleets denied, but two of them in 8 and 15 requests, against 1 to 3.

## What is left

- It is still a race, which about one fleet in twenty loses. No fleet of over 100 was played.
- A block that begins within a minute of another hold gets only the quicker alarm and the longer deadline.
- The end of a pair asks three helpers at random, and so seldom the other end. Asking those that have just answered its alarm would gain about a second, by one trace.
