# A reload during a trim lost an `unlisted`

Status: fixed.

## Found by

A model testing the history and the forwarder.

## How it showed

A consumer kept a gateway as dark for good.

## Cause

Between a trim and the restating after it, the file lacked the gateways that had long been dark.

## Fix

[The head of a trimmed history](r111-outage-in-no-gap.md) has them, so the file adds up at every moment.

## Test

`TestAGatewayThatLeavesTheInventoryDuringATrimIsUnlisted` in runtime/store.
