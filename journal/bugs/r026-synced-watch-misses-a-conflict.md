# A synced watch could miss a conflict

Status: fixed.

## Found by
A model reading the roll call. It was then shown in the simulator.

## How it showed
With all notices lost, a synced watch of 128 lacked 3 conflicts of 8 after 30 s.

## Cause
A roll call asks every second member. Those beside the others bore out their address and boot, but knew nothing of a twin.

## Fix
A gateway tells its neighbors that it has a twin, and they invert the mark of its boot. A watcher that sees another mark asks the member itself.

## Cost
One flag in Standing. Among gateways of release 0.6.0 it is as before. A twin that only moves does not change the mark.

## Tried in vain
Nothing. Calling the two halves in turn was not built, since it takes over the 30 s that are promised.

## Test
`TestAConflictShowsInTimeThoughAllNewsOfItIsLost`.
