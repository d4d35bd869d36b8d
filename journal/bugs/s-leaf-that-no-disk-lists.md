# A leaf that no disk lists is denied after a blackout

Status: open.

## Found by
The model that mended [the first wrong answers](../leaves-wrong-answers.md), by reading. The simulator has since shown it.

## How it showed
Every member's and host's disk hangs while a new leaf joins, and all then lose power. The leaf runs on, and is `not_found` with no mark until its next keep-alive.

## Cause
A leaf is acknowledged once the list has had time to spread, and not once a disk has it.

## Fix
None yet. One disk that has the entry is enough to spread it.

## Cost
None.

## Tried in vain
Nothing was built. A host could acknowledge a leaf only once its own disk has the entry. Full or hung disks at the hosts would then keep every new leaf out, and members would still deny it until a host is back.
It could instead have the leaf renew every 25 s until a disk has it. That only shortens the denial, and breaks the leaf's plan.

## Test
`TestALeafThatNoDiskListsIsDeniedAfterABlackoutUntilItSpeaks`, which is marked to fail.
