# A key rotation could cost the fleet's own outage record

Status: fixed. It was in no release.

## Found by

A model testing the fixes of the outage record on real agents.

## How it showed

- A watcher missed a rotation, and started beside one new gateway while the backhaul was out. Its record was set aside for good, and the complete list lacked its retirements and dates.
- A backup from before a rotation was copied over a running agent, which then crashed. Later retirements were gone.
- After a missed rotation, and with the link out, `--retired` listed none, and `--unretire` did nothing, both with exit 0.

## Cause

An attempt to tell [a bench's record](n-bench-with-the-fleets-name.md) from the fleet's held back any that was kept under another key. It deleted the second copy of the retirements unread, answered from an empty record meanwhile, and took an island's roster for the fleet's.

## Fix

The attempt was undone. The second one believes the record until it is disproved, and takes it back later.

## Cost

None.

## Test

`TestARecordOutlastsAMissedKeyRotation` in runtime/node.
