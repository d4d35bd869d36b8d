# The forwarder took elapsed time for proof that a broker had kept a message

Status: fixed.

## Found by
A model testing the forwarder.

## How it showed
A `down` was lost for good if the broker crashed beside a clean stop, a pause or a long keep-alive of its own.

## Cause
A place was safe 15 s after it was reached, or at a clean stop, unless the library had noticed a break.

## Fix
A message is kept once the broker has answered a ping or message that was sent 15 s later on the same connection. The forwarder pings by itself, and holds the rest in memory.

## Cost
A restart repeats up to 16 s of messages. A ping each second while any is unkept.

## Test
`TestOnlyABrokersLaterAnswerMakesAMessageSafe`.
