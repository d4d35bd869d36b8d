# Revocations in a row keep the stolen group key in use

Status: open. It is fixed up to about three revocations a second, once no gateway runs 0.6.0.

## Found by

A model testing repair on real agents.

## How it showed

With one revocation every 8 s, all gateways still sealed with the thief's key after 88 s.

## Cause

Each revocation dropped the next key, and its successor began its 12 s anew.

## Fix

After 8 s of that, a key that is overtaken still spreads and seals, and the next is made after it. A gateway takes it if it has held the key's set or the giver's.
A disk now keeps the key that seals. With only the next, a gateway that restarted between two revocations was out for 13 s.

## What is left

With 30 every 5 s for 100 s, the register falls behind, and a key lives for 62 to 67 s in the simulator. With 20 every 8 s it is 51 to 55 s.
Release 0.6.0 takes no overtaken key, so one neighbor's digest or offer in its form brings the old behavior back. A member can feign that, and so can a thief who has the old key and forges a neighbor's address.

## Cost

A change of key every 13 s while the stream lasts.

## Tried in vain

Making the next key without waiting for a fetch took the worst of six dense runs from 67 to 75 s.
At first only its offers told of 0.6.0. A model testing the fix showed that a slow one makes none, and was denied. Its digests now tell too, and the word goes to the whole fleet (`TestNoInterimKeySealsBesideAnOlderGateway`).

## Test

`TestAStreamOfRevocationsKeepsNoKeyInUse` and `TestAGatewayThatRestartsBetweenTwoRevocationsStaysIn` in lab/run/sim. Expected to fail: `TestSixRevocationsASecondKeepNoKeyInUse`.
