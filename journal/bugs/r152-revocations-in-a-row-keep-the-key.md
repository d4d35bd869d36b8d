# Revocations in a row keep the stolen group key in use

Status: open. It is fixed once no gateway runs 0.6.0, and cannot be before.

## Found by

A model testing repair on real agents.

## How it showed

With one revocation every 8 s, all gateways still sealed with the thief's key after 88 s.

## Cause

Each revocation dropped the next key, and its successor began its 12 s anew.

## Fix

After 8 s of that, a key that is overtaken still spreads and seals, and the next is made after it. A gateway takes it if it has held the key's set or the giver's.
A disk now keeps the key that seals. With only the next, a gateway that restarted between two revocations was out for 13 s.
With 30 every 5 s, the register fell behind. Their keys are hashes, so every piece of a fetch differed, and each gateway fetched the whole table again. A piece whose sum lacks only the newest entries is now answered with those. A key then lives for about 51 s.

## What is left

Release 0.6.0 drops the next key at each revocation, and seals with one only after 12 quiet seconds. So during a stream it has no key but the thief's.
The others can go on accepting that, or shut an honest gateway out and deny it, or keep confirmed revocations from it. The first is the least harm, so one neighbor's digest or offer in that release's form brings the old behavior back.
A member can feign that, and so can a thief who has the old key and forges a neighbor's address. That too lasts only as long as the operator's stream.

## Cost

A change of key every 13 s while the stream lasts.

## Tried in vain

Making the next key without waiting for a fetch took the worst of six dense runs from 67 to 75 s.
At first only its offers told of 0.6.0. A model testing the fix showed that a slow one makes none, and was denied. Its digests now tell too, and the word goes to the whole fleet (`TestNoInterimKeySealsBesideAnOlderGateway`).

## Test

`TestAStreamOfRevocationsKeepsNoKeyInUse`, `TestSixRevocationsASecondKeepNoKeyInUse` and `TestAGatewayThatRestartsBetweenTwoRevocationsStaysIn` in lab/run/sim. Expected to fail: `TestAStreamKeepsNoKeyInUseBesideAnOlderGateway`, which still demands every answer, and the key's end within a minute of the last revocation.
