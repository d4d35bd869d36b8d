# New disks vouched for each other's retirements

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
A site with an empty data folder started before its backhaul. `--retired` exited 0 with none, and `--unretire` exited 0 and undid nothing.

## Cause
A comparison with any other copy counted as having had the fleet's.

## Fix
An empty copy does not count while only seeds or settings tell of a fleet beyond those reached. The gateway asks again once that ends.

## Cost
A new fleet that is marked for a silent seed cannot retire until that is mended.

## Tried in vain
No empty copy counted in any cut. Then a center with a new disk could not make the fleet's first retirement, though its neighbors knew that there was none.

## Test
`TestNewDisksDoNotVouchForEachOthersRetirements` in lab/run/recorded.
