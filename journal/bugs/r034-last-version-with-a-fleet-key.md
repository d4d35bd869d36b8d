# With a fleet key, a member could retire a running gateway for good

Status: fixed.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

A simulated member wrote the highest version, whose undoing wraps to zero.

## Cause

[The ceiling](n-last-version-retires-for-good.md) held only with certificates.

## Fix

A fleet with a key has the highest ceiling, which is an undoing. Versions above it are dropped from disks too.

## Cost

A member that writes that ceiling keeps the id from being retired again. It stays listed as dark.

## Test

`TestWithAFleetKeyNoVersionRetiresARunningGatewayForGood` in protocol/register.
