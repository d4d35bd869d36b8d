# A restore and a crash brought back a retirement whose end 0.4.0 had seen

Status: fixed.

## Found by

A tester of the operator's tools, on real agents. An earlier tester had it as a lead.

## How it showed

Under 0.4.0 a gateway was retired, a backup was made, and the gateway returned. It died after the upgrade. After a restore and a crash it was retired again, and a complete list lacked it.

## Cause

Release 0.4.0 keeps no trace of the retirement, so the second copy had no entry for the gateway.

## Fix

[Each gateway of a stay gets a rank](n-backup-revives-what-0.4-undid.md), and so enters the second copy.

## Cost

The second copy of an upgraded record is as large as the record.

## Tried in vain

Leaving the living out of the second copy kept it small. But a tester then had the gateway lose power together with the agent, and it was retired again.

## Test

`TestAReturnUnderAnEarlierReleaseOutlastsARestoreAndACrash` and `TestTheLastWordOnARetirementStandsThroughAnyStaysCrashesAndRestores` in runtime/store.
