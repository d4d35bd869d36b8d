# A range through two agents gave up early if one had just been revoked

Status: fixed.

## Found by

`bin/verify --gateways 40 --certificates --only theft,history --seed 2`.

## How it showed

From 3 to 7 s after a gateway was revoked, three commands asked it and a healthy agent for its feeder. Each ended with a retry after about 1.6 s of its 10: the revoked agent "may reach more than the others, and has not said: no answer in time".

## Cause

The client asked an isolated agent for its own gateway once, and briefly. Any retry but "no neighbors" or "not joined" then ended the whole request. Why the revoked agent gave neither was not traced.

## Fix

It asks again each second, until its time is up.

## Test

`TestARangeKeepsTryingBesideAnAgentThatCannotFindItself` in client.
