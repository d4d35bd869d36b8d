# Two spares brought their bench's ids to the whole fleet

Status: impossible. It was fixed, and that was undone, since the fix [lost a site's dead](n-restarted-site-forgets-its-dead.md).

Two runs look the same to every gateway. In one, five spares from a bench of eight are installed. In the other, three of a new site's eight die, and the rest restart before their backhaul is up.
Each has five disks that name three more ids, which the fleet never had. The second must list them, so the first does too, and they can be retired.

That holds only if the bench had the fleet's key or authority. [Any other is now told apart](r080-bench-with-another-key.md).

## Found by
A model testing the fixes of the outage record.

## How it showed
Two spares from a bench with the fleet's network name started at one site before their backhaul. Every roster of the fleet then had the bench's ids, as silent and dark.

## Cause
A stored roster was judged once, at the join, by the neighbors of that moment. The two vouched for each other.

## Fix
A roster that became trusted while its gateway was cut off, or was one of a handful with most seeds silent, is held back when it first meets an acknowledged gateway that it lacks.
After about 8 s it is judged again, by all who are in sight. If it lacks most of those, it keeps only the ones that run. No key has a part in this, so a rotation costs nothing.
On real agents, with benches of 3 and 6 and a fleet of 20, all 22 named a bench's id before, and none after.

## Cost
Such a roster answers no pull for those seconds, in most of which a sign would have silenced it anyway. Spares that outnumber the fleet keep their ids, and so does a bench that moves as a whole with its own seeds.

## Tried in vain
Nothing.

## Test
`TestSparesThatStartBeforeTheirBackhaulHaveTheirBenchListedByAll` in protocol/roster has the present rule.
