# A center that has missed a cut's start hides a run beyond it

Status: fixed.

## Found by
[The search](../recorder.md#the-searches-of-the-keeper) with slow disks, on seed 701484, and then by reading.

## How it showed
In simulation. A center on the small side loses power, gets a new disk or is restored, while the rest of that side runs on. It then retires a gateway that runs on the large side, which loses power later. After the heal the gateway stays retired.

## Cause
A center that is cut off [says since when it has not seen the gateway](r001-run-that-no-disk-has.md). After a power cut it said nothing, since no steady clock dated the cut. After the other two it named its own start, which was later than the witnesses' last save.

## Fix
Unless its record of this boot has the cut's start, it names the start of the timeline.

## Cost
A gateway that lost power with its neighbors before the cut is then listed with `order_unknown`, if no other saw its end.

## Tried in vain
Doing so also for one that was dark before the cut, and was only checked again near its start. That lost a good retirement on seed 800579.
Letting a witness on the center's own side raise that doubt during the cut lost one on seed 900603. It now waits for the heal, when it can ask all.

## Test
`TestARunBeyondACutIsListedThoughTheCenterHasMissedItsStart` in lab/run/recorded.
