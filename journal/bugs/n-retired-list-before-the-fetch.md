# Lists took no account of retirements that were still to be fetched

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

A new center whose link was down printed `0 retired.` and exited 0. A slow one called its outage list complete for 10 to 15 s while it fetched 20,000 undoings.

## Cause

Only the first outage list waited for the register.

## Fix

The list of the retired is a retry until the first fetch, unless the data folder has a record, or the agent is a new fleet of one. No outage list is complete once a fetch has lasted 3 s.

## Test

`TestAnAgentThatHasHeardNobodyDoesNotKnowWhoIsRetired` in runtime/node, and `TestNoListIsCompleteWhileTheRegisterLags` in runtime/ledger. The slow center was not run again.
