# A small site that got one link back was denied now and then, minutes later

Status: fixed.

## Found by
A model checking its record of real agents against the promises.

## How it showed
A site of 3 was cut off from 33 for 45 s, and got one pair back. From about a minute later, one of its gateways was denied 4 to 12 times, with no mark, in 3 runs of 4.

## Cause
That gateway kept sending [its veto](n-joiner-behind-a-tie-is-denied.md). But a few on the large side had come to hold it through relays, and a veto ends wherever its gateway is heard. So the rest could go without.
The first two facts were traced on real agents. The last is by reading, and by the effect of the fix. None of 30 simulated fleets showed it.

## Fix
One that holds such a gateway only through a relay passes its veto on to this side. Three real runs then denied nobody.

## Cost
Each such holder sends a few small datagrams every 1.5 s.

## Tried in vain
Nothing.

## Test
`TestAWayLodgesTheVetoOfAnArrivalThatItHoldsThroughARelay`.
