# A gateway with two interfaces stayed held at both addresses

Status: fixed.

## Found by
A model that checked a record of clients' requests on real agents.

## How it showed
After plain restarts, some neighbors held a gateway at one address and the rest at the other, for over 330 calm seconds. A client of two agents [took that for twins](n-two-addresses-pass-for-twins.md).

## Cause
A gateway pinned an address only on seeing it, another, and it again. Sightings stop once views rest, and the audit was content if any one view agreed.

## Fix
If four audits in a row find both addresses in the views, the gateway pins its present one and probes its neighbors.

## Cost
None that was measured. The split can still last for half a minute.

## Tried in vain
Nothing.

## Test
`TestAGatewayThatStaysHeldAtTwoAddressesSettlesOnOne`.
