# A newcomer that started together with its cut-off district denied with no mark

Status: fixed.

## Found by
A tester of the core, on real agents.

## How it showed
8 of 40 were cut off and lost power. One came back with an empty data folder, took the district for the fleet, and denied the other 32 with no mark.

## Cause
All were acknowledged together, so it counted before [the others had stated the fleet's size](n-newcomer-in-a-cut-unmarked.md). One that had counted took no such word.

## Fix
A gateway that began with no size takes its neighbors' once, even after it has counted, if its count is under three fifths of that. One that returns to a cut states the size as soon as it is acknowledged. The tester's script now has no unmarked denial of 32.

## Cost
A returning gateway counts twice a second until its first audit.

The quick votes had the first to be acknowledged pass for a majority, so that a newcomer beside two with a wrong size marked its answers for a moment. `TestAnAgentThatMayBeCutOffMarksItsDenials` failed 66 times of 120 on a busy machine. So a gateway now casts no quick vote where most acknowledged neighbors see no cut, unless all have only just joined. The test then passed 64 times of 64.
Five other rules failed either that test or one of the newcomers' tests: no quick votes, none beside a joiner, a least number of voters, and two ways of counting joiners against the majority.

## Tried in vain
Nothing.

## Test
`TestANewcomerThatStartsTogetherWithItsCutOffDistrictSaysSo` in protocol/census.
