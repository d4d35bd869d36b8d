# A restored center among gateways of 0.5.0 called its old retirements complete

Status: fixed.

## Found by

A model testing what is stored.

## How it showed

For 6 to 8 s after a restore, a complete list lacked a dark gateway and had a retired one.

## Cause

A copy counted as caught up once its gateway had joined and nobody had offered more. No neighbor had a register.

## Fix

Each run sends a Fetch, which even an empty register answers, until it has had all of another copy. Amid older gateways it asks up to eight that it hears. If it has heard none with a register, a list is complete only after a watch of all ids has been synced, since every gateway answers that.

## Cost

One round trip at a start, unless an equal digest comes first. A lone upgraded agent with a narrow picture lists the whole fleet once a run.

## Test

`TestAmidOlderGatewaysACopyHasCaughtUpOnlyOnceAnotherHasAnswered` in protocol/register. The watch of all ids needs agents of 0.5.0, and was tried only with a script.
