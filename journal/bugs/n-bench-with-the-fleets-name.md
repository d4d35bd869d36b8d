# A bench's outage record is believed if only its key differs

Status: fixed. That fix was a guess, and is gone with its tests: [an inventory](n-bench-believed-after-a-marked-run.md) now does it exactly.

## Found by

A model testing the fixes of the outage record.

## How it showed

A spare from a bench with the fleet's network name listed the bench's ids as dark, with exit 0. Release 0.4.0 does the same. That two spares brought those ids to the whole fleet [is fixed](n-spares-spread-their-bench.md).

## Cause

The record and the roster name only their network. A start with another key cannot tell a bench from a missed rotation.

## Fix

The record is believed until two signs meet. It was kept under a key that the gateway no longer has. And the roster that lay beside it, and the trusted one of a fleet that is not cut off, each lack about half of the other.
The gateways of that roster which the fleet does not expect then move to a file of their own, with that roster. Whenever most of that roster's gateways are expected again, the file is merged back.

## Cost

The file `outage.key`. After a start under another key, lists are complete up to a second later.
A bench is still believed if it has the fleet's key too, or mostly its ids, or if an earlier release wrote the record, or [after a run that was marked](n-bench-believed-after-a-marked-run.md). Its stretches of watching stay.

## Tried in vain

In a first attempt, a file `outage.key` had the fingerprint of the key in use. If no key of a start matched, the record was held back until the roster was trusted. It was taken in if the roster had half of the gateways that it last saw running, and otherwise set aside.

That was undone, since it [lost the fleet's own record](n-rotation-costs-the-record.md). An island trusts its roster too, so the proof failed both ways: a new neighbor disproved a true record, and two spares proved each other's bench.

A second model weighed a rule for each entry, and did not build it: one that ran within five days, and that a trusted roster lacks, was never in this fleet. But a tester showed an unmarked fleet whose rosters had all lost a gateway that died 90 s before.
Wherever that happens the record is the only memory of the death, so the rule would trade a false dark gateway, which can be retired, for a hidden one.

## Test

`TestABenchsRecordWithTheFleetsNetworkNameIsNotBelieved` in runtime/node, and `TestARecordIsSetAsideOnlyForAnotherKeyAndOtherGatewaysTogether` and `TestEachFleetGetsItsOwnRecordBack` in runtime/store.
