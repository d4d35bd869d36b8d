# Strangers can crowd newcomers out of the key exchange

Status: fixed.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

Simulated: 4,000 datagrams a second under the public key kept the next key from a member, and keep a newcomer from its only seed.

## Cause

A stranger's greeting cannot be told from junk before it is checked.

## Fix

Neighbors and callers that have been taken on have an allowance of their own, as have greetings to neighbors.
Each machine has a small share of the checks, the requests for a chain and the room for chains' pieces. A good signature restores the first two, so a machine of many gateways is served as before. Replays of one greeting have a share of their own.

A flood with forged addresses got past those shares. So each datagram under the public key now has a *pass* where its boot number would be: 48 bits of a keyed hash, under the secret that follows from the authority's root.
Each pass counts once. For 5 s after a stranger has shown one, strangers with none get an eighth of the budget. Release 0.6.1 ignores that field, so there is no second form to fall back to, and no byte more.
On real agents, with 4,000 datagrams a second from 4,000 loopback addresses, twelve newcomers joined in 3.6 to 5.6 s, against 3.8 to 14.6 s on 0.6.1.

## Cost

A hash for each such datagram and each trusted root. While newer gateways are calling, a seed reads 40 datagrams a second from callers of 0.6.1.
Whoever has `ca.crt`, or has recorded over 4,096 true datagrams of the key exchange, can still crowd newcomers out. So can anyone who fills the link.

## Tried in vain

On paper: a cookie would prove an address, but its answer takes a datagram of the same budget. Sealing greetings under the root's secret needs a second greeting for seeds of 0.6.1, and for a gateway of another authority, which must be told that it is not trusted.

The review's other two points stand: a gateway signs for any address of its machine, and a CA's dates are ignored, as the manual says.

## Test

`TestStrangersCannotKeepTheNextKeyFromAGateway`, `TestStrangersCannotKeepANewcomerFromItsSeed` and `TestAFloodFromForgedAddressesKeepsNoNewcomerOut` in lab/run/sim.
