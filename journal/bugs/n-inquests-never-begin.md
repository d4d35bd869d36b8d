# Beside a tie, some of the dead were refused for as long as the block lasted

Status: fixed. It came with [ties](r129-tied-district-is-denied.md), and was in no release. [Deaths beside a full bridge](n-deaths-near-a-wall-are-refused.md) can still be refused.

## Found by
Two models testing the core on real agents.

## How it showed
Three of a district died 20 s into a block with one bridge. Over 30 s later, 26, 59 and 67 of about 950 requests were refused, against 0, 15 and 76 on 0.6.0.
And with 30 dead beside a tie, 21 to 48% of the requests about them were refused to the end.

## Causes and fixes

| Cause | Fix |
|---|---|
| An inquest began 10 s after the clock of the loss, which repair beside a block keeps putting off | It goes by when the gateway was first missed |
| A keeper began one only in a round that had grown old, and each query began a new round | It goes by the age of the search |
| 24 inquests fit, and each stayed for 30 s after its last question | One that nobody waits for makes room |
| A bridge took no denial, and never ended its last calls | It takes one that its own inquest bears out |

In four simulated fleets, late refusals went from 33 to 12, and three now have none. With 32 dead beside a tie they went from 16 of 64 to none.
The script with one bridge still fails, and its counts vary widely on a busy machine: 2 and 23 on the first seed, 12 and 20 on the second, and 36 on the third. The rest is not traced. That bridge carries half of all requests.

## Cost
None was seen.

## Tried in vain
An inquest as soon as a busy keeper had waited for a second. Those into the living loaded the pair, and two ranges of 721 requests were refused.

## Test
`TestABridgeDeniesTheDeadToItsOwnClients` and `TestAStormBesideATieHasMoreDeadDeniedThanInquestsFit`.
