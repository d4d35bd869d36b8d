# A host with a new disk denies the leaves that had lost its site

Status: fixed.

## Found by
A second reader, a model, who checked [the proof for a leaf that reaches only a lost site](n-leaf-reaches-only-a-lost-site.md).

## How it showed
In the simulator, 8 leaves lost site 0, and site 1 told it so. Then site 1 went off, and site 0's only host restarted with an empty disk. Once it was sure, it denied all 8 with no mark.
With two hosts in the site, of which one kept its disk, none of the 8 was denied so.

## Cause
The word that a leaf has lost a site was only on the disks of that site's hosts. A proof called this a limit, since the new host receives the same as if the leaf had died.
That is so only because nobody else keeps the word. Site 1 had the time to tell the members, who already keep each leaf's entry for a host with an empty disk.

It lies outside L2, whose leaf can reach both sites.

## Fix
A host has such leaves in its own entry of the list, as a Bloom filter of 64 bytes. A host that starts takes that for the holder's word, until the holder has given it a whole report. So the disk no longer has the word, and an old disk cannot mislead either.
Only a leaf's first host heeds the word. The others never hear the leaf come back, and so marked its denial for as long as the holder was gone.

## Cost
A change to the list of hosts each second at most while leaves lose a site, and each 8 s while they regain it.
If a site restarts while the other is gone, and many leaves had lost it, some dead ones are marked too: one in 700 with 20 such leaves at a host, and one in 11 with 100.

## Tried in vain
These were judged on paper. A flag in each leaf's entry is exact, but a carrier's trouble would send tens of thousands of changes to every member.
A host with a new disk that is unsure until the other site has spoken needs no new state. It breaks L4 for as long as that site is gone, and cannot tell an old disk.

## Test
`TestASiteWithANewDiskStillKnowsWhichLeavesHadLostIt` and `TestASiteIsSureOfLeavesThatCameBackJustBeforeTheOtherFailed` in lab/run/sim. The checker no longer excuses a lost disk.
