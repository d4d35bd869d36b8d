# A retired leaf marked the outage list for good

Status: fixed.

## Found by
The recorder's search, once it had leaves: 10 of 300 runs.

## How it showed
In simulation. A dark leaf was retired while its hosts were becoming sure, as after a blackout. The center's list then stayed marked `partitioned`, and so was never complete.

## Cause
A host took the leaf off the list, and sent news of it. The watch dropped the leaf, and the news brought it back. Its hosts take 25 s for the keep-alive of a leaf that is off the list, so they were not yet sure, and had no reason to tell of it again.

## Fix
The watch drops such a leaf again after its check.

## Cost
None.

## Test
`TestARetiredLeafLeavesNoMarkOnceItsHostsAreSure` in lab/run/recorded.
