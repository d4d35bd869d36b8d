# A start on slow disks forgot the dark for good

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

Eight gateways restarted on folders that took 10 s to answer. A complete list lacked the two that were dark, and every `roster` file was replaced without them.

## Cause

A roster that came after the start was dropped unless it had twice the ids that the core had found. Sightings and revocations were dropped always.

## Fix

The core starts again if the stored roster has any id that it lacks, and takes in the sightings and the revocations. Nothing is saved over them before that.

## Cost

Such a gateway joins twice, and its watches end once.

## Test

`TestADiskThatAnswersLateStillBringsItsDark` in runtime/node.
