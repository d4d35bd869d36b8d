# The page undid retirements that it had not named

Status: fixed.

## Found by
A model using the status page against real agents.

## How it showed
"Undo them all" was opened for two gateways, and a third was retired meanwhile. The dialog named none, and undid all three.
In the same dialog, a kept token that had been withdrawn got "A change needs this gateway's API token".

## Cause
It sent the whole range, [as retiring once did](r141-page-retires-the-unnamed.md). Only a token that had just been typed was said to be refused.

## Fix
Both changes use one button, which names its gateways and sends only their ids. A kept token that is refused is said to be.

## Cost
A request for each run of ids, and no more than the 200 that the page shows. The command undoes a whole range.

## Tried in vain
Nothing.

## Test
`TestOnlyTheRetirementsThatTheDialogNamedAreUndone` and `TestAKeptTokenThatIsRefusedIsSaidToBe` in ways/statuspage.
