# An old copy of the authority misses a certificate where there is no cutoff

Status: open.

## Found by
The author of [the cutoffs](r040-old-copies-miss-revocations.md). A second reader, a model, split it from that page, whose proof does not cover it.

## How it showed
By reading. `revoke` from an old copy of the folder exits 0, and a dark gateway's later certificate still counts. That takes over 100 ids in one command, or a fleet with 49,152 revocations, and the command then says that it adds no cutoffs. Gateways of 0.6.1 heed none.

## Cause
A cutoff takes two entries for each id, which every gateway with an empty disk must fetch and check.

## Fix
None yet. One cutoff for a range of ids would cost a district no more than one gateway.

## Test
`TestARevocationOfADistrictHasCutoffs` in runtime/authority is marked.
