# A host with a new disk denies the leaves that had lost its site

Status: open.

## Found by
A second reader, a model, who checked [the proof for a leaf that reaches only a lost site](n-leaf-reaches-only-a-lost-site.md).

## How it showed
In the simulator, 8 leaves lost site 0, and site 1 told it so. Then site 1 went off, and site 0's only host restarted with an empty disk. Once it was sure, it denied all 8 with no mark.
With two hosts in the site, of which one kept its disk, none of the 8 was denied so.

## Cause
The word that a leaf has lost a site is only on the disks of that site's hosts. A proof called this a limit, since the new host receives the same as if the leaf had died.
That is so only because nobody else keeps the word. Site 1 had the time to tell the members, who already keep each leaf's entry for a host with an empty disk.

It lies outside L2, whose leaf can reach both sites.

## Fix
None. The word could be a part of the leaf's entry, at the cost of a change to that list for each leaf that loses or regains a site.

## Test
`TestASiteWithANewDiskStillKnowsWhichLeavesHadLostIt` in lab/run/sim is marked. The checker counts these denials as `leaf_on_one_site`, with those of the limit.
