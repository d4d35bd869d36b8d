# A bench's outage record was believed if only its key differed

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

A spare from a bench with the fleet's network name listed the bench's ids as dark, with exit 0.

## Cause

The record named only its network.

## Fix

`outage.key` has the fingerprint of the key in use. If no key of a start matches, the gateway comes from a bench or has missed a whole rotation. The record then waits as `outage.unproven-KEY`, and no list is complete, until the roster is trusted.
It is taken in if the roster has half of the gateways that it last saw running. Otherwise it stays as `outage.key-KEY`, until that key returns.

## Cost

After a missed rotation the record is absent until the gateway has joined. If most of its gateways have expired by then, it must be moved back by hand. A record of 0.4.0 names no key, and a bench with the fleet's key cannot be told apart.

## Test

`TestABenchsRecordWithTheFleetsNetworkNameWaitsForItsKey` and `TestARecordOutlastsAnyChangeOfKeys` in runtime/store, and `TestARecordUnderAnotherKeyCountsOnlyIfTheFleetHasItsGateways` in runtime/node.
