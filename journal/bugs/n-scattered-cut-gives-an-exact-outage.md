# After a cut of scattered gateways, a false length was given as exact

Status: fixed.

## Found by
A model testing the watches and lists on real agents.

## How it showed
Every fourth of 32 gateways was cut off for 60 s. One of them was off for 6 s of that. The history gave it exactly 58 s, and no gap.

## Cause
[A return beyond a cut](n-return-beyond-a-cut-is-exact.md) was doubted only between survivors that are adjacent in id order.

## Fix
It is also doubted if two gateways fell silent within 10 s of it, and have come back in the same run after over 10 s.

## Cost
An outage that begins and ends with two such fades by chance gets a `~` and a gap.

## Tried in vain
Nothing.

## Test
`TestAReturnFromACutOfScatteredGatewaysIsNotWitnessed` in runtime/ledger.
