# An agent that watched nothing never looked at a folder that was mounted late

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

40 s after the mount, the kept picture was not watched, and the first `outage --retired` said "0 retired".

## Cause

With an empty record, no timer ran until somebody asked.

## Fix

A node that locks its folder looks for a record every 5 s.

## Cost

Two timers and one `stat` every 5 s on an idle gateway.

## Test

`TestANodeThatWatchesNothingFindsARecordThatAppears` in runtime/node.
