# After a change of address, gateways warned `relayed` for minutes

Status: fixed.

## Found by
A model that moved real agents between two uplinks.

## How it showed
Nothing was blocked, but a minute after the last move the status still named addresses that were no longer in use. Verdicts there took 3 s longer too.

## Cause
A path through a relay is kept for 225 s. Once its peer has died or moved, the direct way fails every test, which looks like a block.

## Fix
A path shows a block only if it leads to a neighbor, or its peer was heard in the last 15 s.

## Cost
A block toward a gateway that is no neighbor is named only while that gateway is heard.

## Tried in vain
Nothing.

## Test
`TestARelayToAStrangerShowsABlockOnlyWhileThatIsHeard`.
