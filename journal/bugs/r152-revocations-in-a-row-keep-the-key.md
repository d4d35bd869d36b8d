# Revocations in a row keep the stolen group key in use

Status: fixed.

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

Release 0.6.0 took no such key, so 0.6.1 went back to the old behavior on word of one, which any member could feign. Release 0.7.0 does not run beside 0.6.0, and heeds no such word.

## Cost

A change of key every 13 s while the stream lasts.

## Tried in vain

Making the next key without waiting for a fetch took the worst of six dense runs from 67 to 75 s.

## Test

`TestAStreamOfRevocationsKeepsNoKeyInUse`, `TestSixRevocationsASecondKeepNoKeyInUse` and `TestAGatewayThatRestartsBetweenTwoRevocationsStaysIn` in lab/run/sim. `TestNoMembersWordKeepsAKeyInUseThroughAStream` there sends the word that 0.6.1 heeded.
