# On poor links, a cut of 9 s was in no event and no gap

Status: fixed.

## Found by
A model testing the history under 8% loss, once.

## How it showed
Among 16 real agents with round trips of 0.7 s and 12% loss, we cut one gateway off for 9 s, six times. Five of the cuts were missing from the history, with no gap. No lookup had denied the gateway.

## Cause
On such links a verdict takes 9 to 19 s. The gateway was only a suspect, and the history stores no suspicion. A crash with a restart before the verdict left only an `up`.

## Fix
A suspect that answers again after 5 s or more leaves a gap for its id. Those of one second share a gap. On good links a verdict follows within 3 s of the suspicion, so this adds nothing there.

At first those 5 s counted from when the agent heard of the suspicion, which took up to 8.5 s. Two cuts of six then still had no gap.
Now an Update says for how long the neighbor on each side has been tried in vain, and the suspicion dates from the first such try. Of 84 simulated cuts of 9 s, on round trips of 0.7 s with 12% loss, 81 were so dated within their first 4 s.

Two of those cuts ended before the watcher had tried often enough to suspect anybody, and one was dated 6 s late. So the neighbor on each side now tells its watchers afterwards, in the same field, and the ledger enters the gap. It does so only if its own link worked meanwhile, or a gateway that was cut off would name both of its neighbors.

| Simulated cuts, among 16 real recorders | In no event and no gap, before | After |
|---|---|---|
| 7 s, which is about 5 s from the first missed probe | 32 of 240 | 1 of 240 |
| 8 s | 9 of 240 | 0 of 240 |
| 9 s | 0 of 480 | 0 of 480 |

## Cost
Up to three events for each such silence, and up to 7 bytes in an Update that names it. Neighbors that run 0.6.1 tell of none.

## Tried in vain
To repeat it on fast links. With 8% loss among 24 agents, all 12 cuts of one gateway and all 12 of a feeder were stored. So were 24 of 24 with 15% loss.

On paper: a `down` and an `up` after the fact. The suspicion may be due to the neighbors' links, so that could call a running gateway dark.

## Test
`TestEachLongSilenceOnPoorLinksIsInTheHistory` in lab/run/recorded. `TestALongSilenceThatEndsBeforeItsVerdictLeavesAGapForItsGateway` in runtime/ledger.
`TestALongSilenceOfWhichTheAgentHearsLateLeavesAGap` there, and `TestASuspicionOnPoorLinksSaysHowLongTheSilenceHasLasted` in protocol/watch, which bounds the rate.
