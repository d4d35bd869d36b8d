# `revoke` exited 0 while the gateway stayed in

Status: fixed.

## Found by

A model testing certificates on real agents. Another found the slow link and the damaged list.

## How it showed

The new authority did not know of a spare that the old one had enrolled during step 2. A flipped bit in `issued` did the same. A wrong `--serial` exited 0 if the lookup took over 3 s.

## Cause

The list was copied once. Only `--serial` looked the gateway up afterwards, and it took a retry for gone.

## Fix

The new folder notes where the old one is, and takes over its later lines whenever it reads its own. Every id is looked up afterwards. Found is exit 4, and undecided is exit 3.
[A gateway that is dark](r040-old-copies-miss-revocations.md) escapes that check.

## Cost

A lookup for each id.

## Tried in vain

Nothing.

## Test

`TestNoRevocationSplitsAFleetWhoseAuthorityIsBeingReplaced` and `TestAnOldCopyOfTheAuthorityDoesNotConfirmWhileTheGatewayRuns` in cmd/fernmoor. The slow link has no Go test: its script exited 4 in 3 of 3 commands.
