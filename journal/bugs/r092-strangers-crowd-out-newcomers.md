# Strangers can crowd newcomers out of the key exchange

Status: open. It is fixed unless the flood comes from many addresses.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

Simulated: 4,000 datagrams a second under the public key kept the next key from a member, and keep a newcomer from its only seed.

## Cause

A stranger's greeting cannot be told from junk before it is checked.

## Fix

Neighbors and callers that have been taken on have an allowance of their own, as have greetings to neighbors.
Each machine has a small share of the checks, the requests for a chain and the room for chains' pieces. A good signature restores the first two, so a machine of many gateways is served as before. Replays of one greeting have a share of their own.

## What is left

Those shares were the attempt, and a flood with forged addresses gets past them. A cookie would prove an address, but its answer takes a datagram of the same budget, of 320 a second.
A newcomer of 0.6.0 sends nothing that is cheaper to check than its signature, and a newer one has no secret that the seed could recognize. So the seed must check all of the flood, or leave out some true greetings.
The 8,000 datagrams a second of the test are several times what a field link carries in any case.

The review's other two points stand: a gateway signs for any address of its machine, and a CA's dates are ignored, as the manual says.

## Test

`TestStrangersCannotKeepTheNextKeyFromAGateway` and `TestStrangersCannotKeepANewcomerFromItsSeed` in lab/run/sim. Expected to fail: `TestAFloodFromForgedAddressesKeepsNoNewcomerOut`.
