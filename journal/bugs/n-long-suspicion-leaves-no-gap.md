# On poor links, a cut of 9 s was in no event and no gap

Status: open. It is mended in 81 simulated cuts of 84.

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

## What is left
Two of those cuts ended before the watcher had tried often enough to suspect anybody, and one was dated 6 s late. Only the gateway itself, or the neighbor that missed it, knows of such a silence. Either could tell its watchers afterwards, as of a count of returns, and the ledger would enter the gap. That is not built.

## Cost
An event for each such silence, and up to 7 bytes in an Update that names a suspect. A silence that ends before the watch has a suspect leaves nothing, as the manual says.

## Tried in vain
To repeat it on fast links. With 8% loss among 24 agents, all 12 cuts of one gateway and all 12 of a feeder were stored. So were 24 of 24 with 15% loss.

On paper: a `down` and an `up` after the fact. The suspicion may be due to the neighbors' links, so that could call a running gateway dark.

## Test
`TestALongSilenceThatEndsBeforeItsVerdictLeavesAGapForItsGateway` in runtime/ledger.
`TestALongSilenceOfWhichTheAgentHearsLateLeavesAGap` there, and `TestASuspicionOnPoorLinksSaysHowLongTheSilenceHasLasted` in protocol/watch, which bounds the rate.
