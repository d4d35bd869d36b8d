# A large batch behind a deep queue got that agent's gateways denied

Status: fixed.

## Found by
A model testing the clients.

## How it showed
Over 64 kbit/s with a queue of 5 s, a batch of 5,000 ids denied three of the six gateways that only that agent reached, in 8 of 15 batches, and later in 1 of 3.

## Cause
Only the upload was taken out of the agent's silence. The answer is larger, and after a loss TCP can deliver nothing for longer than the 3.7 s that were allowed.

## Fix
The silence that is allowed grows by the time that the client's open requests may keep the narrowest link busy. So it does for [a page that has begun](n-long-answer-rules-its-agent-out.md).

## Cost
If a distant agent dies during a large batch, denials wait until that batch gives it up, which takes 40 s by default.

## Tried in vain
A model testing the fix broke two parts of it. A link's rate was judged by a probe, which a shaper lets through at once, so running gateways were listed as dark. And a page that had begun was waited for without limit, so a link that died in it had the request refused.

## Test
`TestAnAnswerThatStallsOnItsWayIsNoSilence`, `TestAQuickProbeDoesNotShortenTheTimeForABatch`, `TestAnAgentThatFallsSilentInsideAnAnswerIsRuledOutInTime`.
