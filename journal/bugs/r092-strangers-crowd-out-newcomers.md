# Strangers can crowd newcomers out of the key exchange

Status: open. It is fixed for gateways that are in the fleet.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

Simulated: 4,000 datagrams a second under the public key kept the next key from a member, and keep a newcomer from its only seed.

## Cause

A stranger's greeting cannot be told from junk before it is checked.

## Fix

Neighbors and callers that have been taken on have an allowance of their own.

## Tried in vain

Nothing more was tried. The review's other two points stand: a gateway signs for any address of its machine, and a CA's dates are ignored, as the manual says.

## Test

`TestStrangersCannotKeepTheNextKeyFromAGateway` in lab/run/sim. Expected to fail: `TestStrangersCannotKeepANewcomerFromItsSeed`.
