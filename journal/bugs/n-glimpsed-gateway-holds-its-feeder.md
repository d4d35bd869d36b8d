# A gateway that is only glimpsed holds up its feeder

Status: open.

## Found by
A tester of the core, on real agents.

## How it showed
One of 12 agents ran for about two round trips, between pauses shorter than a verdict. At a round trip of 0.6 s, with 1 s up and 5 s down, 38 of 74 ranges of its feeder waited over 10 s, and the longest 33 s. One crash costs 3.8 s. A link that works for 0.2 s in every 3 did the same in 5 runs of 5. Release 0.4.0 has the crash loop's form too.
A loop with a new address at each start held the feeder for 15 to 30 s, but only after another gateway's loop.

## Cause
From reading: each glimpse ends the trial before its verdict, and is too short for the search's next call. A keeper does not call a suspect.

## Fix
None yet. A keeper could call along with its tries.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAGatewayThatIsOnlyGlimpsedDoesNotHoldUpItsFeeder` is expected to fail.
