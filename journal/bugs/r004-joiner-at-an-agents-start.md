# A gateway that joined as an agent began to watch could be listed as dark

Status: fixed.

## Found by
The author of [the first fix](n-joiner-listed-as-dark.md), a model.

## How it showed
In a test of the record. In 480 simulated joins, with round trips of up to 3 s, two thirds at 30% loss and half of those at 64 kbit/s, a synced watch still lacked 53 joiners 5 s after its roster had them. 120 joins beside a real center did not show it.

## Cause
A roster does not say when it learned an id.

## Fix
A complete list is compared with the trusted roster of 30 s before. Later ids are waited for.
An agent that has just begun has no such roster. If its own has grown in the last 30 s, an id that it has not seen counts as dark once those have passed, or once a lookup denies it, 8 s or more after that growth.
In those joins, no lookup that began so late denied the joiner.

## Cost
After a break in the watching, a new id keeps the list incomplete for up to 30 s. After a start with an empty disk, the first list of a range with a dark gateway is complete about 9 s after the roster came, where it took 5 or 6.
It looks up 256 dark gateways a second at most, so with thousands it takes the 30 s.

## Tried in vain
Waiting 30 s for all. At a new real agent, the first `fernmoor outage` of a fleet with one dark gateway then said `0 dark` after 10 s, and exited 3.
Looking up after 5 s: 7 of the 480 were still denied.

## Test
`TestOneThatJoinsSlowlyAsTheAgentStartsIsNotDark` and `TestARetirementWaitsForAnIDThatIsAboutToCountAsDark` in runtime/ledger, and `TestALookupDeniesNoJoinerThatItsRosterHasHadForEightSeconds` in protocol/roster.
