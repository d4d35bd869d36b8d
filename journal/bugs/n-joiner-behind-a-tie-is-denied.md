# A gateway that returned or joined behind a tie was denied

Status: fixed. 0.6.0 has it too.

## Found by
A model testing [ties](r129-tied-district-is-denied.md) on real agents.

## How it showed
Three gateways of a tied district had lost power 25 s before the block, and started 20 s into it. The rest denied them, with no mark, in 29 to 67 requests a run. New ids fared the same.

## Cause
A tie keeps ranges from growing, but an id that was absent within one stayed so. The district alone acknowledges the join.

## Fix
Such a gateway keeps sending a veto on its own id to the ways across, which lodge it on every side. It is acknowledged 2.5 s after the first. Nothing is stored, so the veto ends 6.5 s after its death.

In 48 simulated fleets, with a pair or a bridge and joiners on either side, nobody was denied. On real agents, three runs of about 1,000 requests had no denial and no late refusal.

## Cost
A join beside a tie takes 2.5 s at least. The gateway then sends each way a small datagram every 1.5 s while the block lasts.
In a fleet of over 1,024, one on the large side does so only for a minute, or a rollout would fill the ways' links. The small side may then deny it, with the mark.
Agents of 0.6.0 know no ties, so a mixed fleet still denies the district.

## Tried in vain
Telling only the ways that the joiner had heard of. At first those may all be on the far side, and one real run had 4 denials. For its first minute it also tells two neighbors.

## Test
`TestAGatewayThatJoinsBehindATieIsNotDenied`.
