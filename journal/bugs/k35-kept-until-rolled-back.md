# A restart rolled `kept_until` back

Status: fixed.

## Found by

A model following the leads that other testers left. A model testing the outage record.

## How it showed

A minute of viewing while stale was lost in any restart. And deleting `outage*` under a running agent did not start afresh.

## Cause

A longer keep was saved only together with a range that was vouched for. The manual did not say to stop the agent.

## Fix

The file is told a time 5 minutes beyond the promise, and again when that is passed. A clean stop stores the exact one. The manual says to stop the agent first.

## Cost

A write for each 27 s of viewing. After a crash a range is watched up to 5 minutes longer.

## Test

`TestACrashNeverShortensHowLongARangeIsKept` in runtime/ledger.
