# Another network's outage record was believed

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

A spare that had been tried on a bench listed the bench's ids as dark, with exit 0.

## Cause

The file named no network.

## Fix

Each seal has a tag of the network's name, in bits that 0d917d4 ignores. A file with no tag is of the network that the roster beside it names.
A foreign file is moved to `outage.network-TAG`, and taken in again if the gateway returns to that network. So a mistyped name loses nothing.

## Cost

Nine more bytes in each record. [A bench with the same network name and another key](n-bench-with-the-fleets-name.md) needs other signs.

## Test

`TestAnotherNetworksRecordWaitsUntilTheGatewayReturnsThere` and `TestARecordThatNamesNoNetworkIsOfTheRostersBesideIt` in runtime/store.
