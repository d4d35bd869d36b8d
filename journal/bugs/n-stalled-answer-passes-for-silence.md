# A large batch behind a deep queue got that agent's gateways denied

Status: fixed.

## Found by
A model testing the clients.

## How it showed
Over 64 kbit/s with a queue of 5 s, a batch of 5,000 ids denied three of the six gateways that only that agent reached, in 8 of 15 batches, and later in 1 of 3.

## Cause
Only the upload was taken out of the agent's silence. The answer is larger, and after a loss TCP can deliver nothing for longer than the 3.7 s that were allowed.

## Fix
The silence that is allowed grows by the time that the client's open requests may keep the link busy. That goes by how long a probe takes, so it is little on a quick link. A page that has begun is waited for.

## Cost
If an agent on a slow link dies during a large batch, denials wait until that batch gives it up, which takes 40 s by default.

## Test
`TestAnAnswerThatStallsOnItsWayIsNoSilence`.
