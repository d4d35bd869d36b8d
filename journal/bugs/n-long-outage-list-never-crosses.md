# A long outage list never crossed a slow link

Status: fixed.

## Found by
A model testing the clients.

## How it showed
`outage` exited 4 with no line for 4,000 dark over 64 kbit/s, and for 12,000 over 1 Mbit/s.

## Cause
One timeout covered all pages.

## Fix
For the lists of the dark and the retired, the timeout starts afresh with each piece. After broken connections, that goes on until the attempts have brought three times as much as the best of them. A context's deadline still holds.

## Cost
With several agents, the command's lookups of disputed gateways now get a timeout of their own.

## Tried in vain
Counting every piece. A model testing the fix found that the command then never ended on a link that kept breaking. Counting only new pieces: one reset then timed the list out. It also found that one large read could outlast the timeout, so reads are now small.

## Test
`TestAListThatIsAskedForAgainMayOutlastTheTimeoutTwice`, `TestOneLongChunkOfAListCountsAsItArrives`, `TestAListThatKeepsBreakingOffGetsNoMoreTime`, `TestAListMayOutlastTheTimeoutOnlyWhileItArrives`.
