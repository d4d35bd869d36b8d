# A gateway that returns or joins behind a tie is denied

Status: open. 0.6.0 has it too.

## Found by
A model testing [ties](r129-tied-district-is-denied.md) on real agents.

## How it shows
Three gateways of a tied district had lost power 25 s before the block, and started 20 s into it. The rest denied them, with no mark, in 29 to 67 requests a run. New ids fare the same.
With a quarter or half of the fleet on 0.6.0, the district's other gateways are still denied too.

## Cause
By reading: a tie keeps ranges from growing, but an id that was absent within one stays so. The district alone acknowledges the join.

## Tried
Nothing: there was no time. To try: have the tie's word name those who have been acknowledged since the block began, as vetoes.

## Test
`TestAGatewayThatJoinsBehindATieIsNotDenied` is expected to fail.
