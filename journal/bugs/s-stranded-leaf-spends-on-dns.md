# A stranded leaf spent its plan on DNS

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
Two seeds by name took 3.5 to 4 MB a day.

## Cause
An isolated leaf looked its names up every 10 to 20 s, for good.

## Fix
A name holds for a quarter of the time since a host was last heard, up to 15 minutes. For one that has never had an address, that is 2 minutes.

## Cost
After a long outage, a name's new address is learned up to 15 minutes late.

## Tried in vain
Nothing.

## Test
`TestAStrandedLeafLooksItsSeedsUpEverLessOften`
