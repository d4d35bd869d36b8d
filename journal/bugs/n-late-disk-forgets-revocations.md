# A slow disk forgot every revocation

Status: fixed.

## Found by

A model testing the operator's tools on real agents.

## How it showed

After a power cut, each data folder took 3 s to answer. All gateways came up with the ended fleet key, and a revoked one was found.

## Cause

Only the peers were taken from a folder that answered after the start. One that was mounted later was never read.

## Fix

Both give their revocations once they are there. [Until then](r040-old-copies-miss-revocations.md) the gateway is as one that has lost its folder.

## Tried in vain

Nothing.

## Test

`TestADiskThatAnswersLateStillBringsItsRevocations` and `TestAFolderThatIsMountedLateStillBringsItsRevocations` in runtime/node.
