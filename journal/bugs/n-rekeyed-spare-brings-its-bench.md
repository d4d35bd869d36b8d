# A spare that got the fleet's key while it ran brought its bench along

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
The fleet's key file was put on a running spare, which was then installed. The center's complete list had four of the bench's ids as dark. It lacked a dark gateway whose id the bench had retired.

## Cause
Any key that was given to a running gateway passed for a rotation, and joined [the folder's lineage](r080-bench-with-another-key.md).

## Fix
Keys of which the lineage has none put the folder in doubt, as they do at a start. The gateway joins anew, with an empty roster and register. It takes back any files that it had set aside for those keys.

## Cost
Such a gateway gets a new boot number, and its watches end. If a whole fleet's key is replaced in one step, its outage lists are not complete for about 20 s. A rotation by the manual is not affected.

## Tried in vain
Keeping the old key of a gateway that had been in no fleet. A model testing the fix showed that such a one then vouched for the bench's folders.

## Test
`TestAWrongKeyThatLedIntoNoFleetIsForgotten`, `TestAGatewayThatGetsAnotherFleetsKeyAsItRunsBringsNothingAlong`, `TestACenterInDoubtThatGetsItsOwnKeyBackAsItRunsForgetsTheBench` and `TestAFleetThatIsGivenANewKeyAsItRunsKeepsItsRecord` in runtime/node.
