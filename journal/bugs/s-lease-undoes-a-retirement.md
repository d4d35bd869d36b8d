# A dead leaf's lease undid its retirement

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
One site missed a slow leaf's goodbye, or a center that was cut off retired an unplugged one. Seconds later a watch said `up`, and the retirement ended in the whole fleet.

## Cause
A watch took any lease that was not overdue for a run now, and so did the outage list. A host also forgot a goodbye with the leaf's entry, and the other site listed the leaf again.

## Fix
A leaf that is down comes up only by a later word. Its `up` says when it was heard, and only the register of retirements compares that with a decision. A host keeps a goodbye while another lease may need it, and calls a retired leaf in place of listing it. [The design](../leaves-runs.md) has the options.

## Cost
After a heal, a leaf that cannot be called stays down, marked, until its next keep-alive.

## Tried in vain
Nothing.

## Test
`TestALeaseThatHasMissedTheGoodbyeBringsNoRetiredLeafBack`, `TestALeafThatIsDownComesUpOnlyByANewerWord` and `TestALeafsLeaseEndsNoRetirement`.
