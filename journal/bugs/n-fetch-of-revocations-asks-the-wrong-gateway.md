# A weak gateway that had missed a revocation took up to 50 s to get the key

Status: fixed.

## Found by
A model that traced why a seeded test failed after an unrelated change.

## How it showed
Eight weak gateways of 36 [return after a revocation](n-return-after-a-missed-key.md). In 3 simulated fleets of 60, one lacked the key for 31 to 50 s.

## Cause
After a few lost Fetches it went on with a drawn neighbor, which lacked the revocation too or could not read it. Meanwhile it greeted nobody, and ignored those who offered the same revocations.
Some Fetches also went through a relay, which could not open them.

## Fix
Once an answer is lost, it greets again, and fetches from the next that offers. A signed greeting or handout ends the use of a relay to its sender.
The slowest of the 60 now has the key after 6 s, and all are exact within 19 s, against 57.

## Cost
Behind a block in one direction, a change of keys drops a working relay until the next datagram comes through it.

## Tried in vain
Nothing.

## Test
`TestWeakGatewaysThatMissedAKeyReturnTogether`, with seeds 14 and 58 added.
