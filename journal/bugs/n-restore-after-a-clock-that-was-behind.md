# A restore undid retirements that were made while the clock was behind

Status: fixed.

## Found by

A tester of the operator's tools, on real agents, and the record's random histories.

## How it showed

A backup was made. In a boot whose clock was an hour behind, two gateways died and were retired. The backup was later copied over the running agent, and they were dark again.

## Cause

The backup had them running at a later date than their retirement, which passed for a return.

## Fix

A file that is copied into the agent's own folder ends a retirement only by its rank. So does the file beside a second copy or a second name. Dates show a return only in a folder that is mounted late, and only if they are after the rank.

## Cost

Another agent's record that is copied in no longer ends a retirement by a return that only it saw.

## Tried in vain

Nothing.

## Test

`TestTheLastWordOnARetirementStandsThroughAnyStaysCrashesAndRestores` in runtime/store.
