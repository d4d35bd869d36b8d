# `status --by` ignored `--max-age`, and a twin behind NAT had a garbled address

Status: fixed.

## Found by
Models that tested clients, as leads.

## How it showed
A dead leaf was counted until its lease lapsed, whatever `--max-age` said. An audit's conflict said "invalid AddrPort".

## Cause
The command always allowed the longest age. The note printed an address that a leaf behind NAT lacks.

## Fix
A given `--max-age` holds. The note says "behind NAT".

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestCountingByATagCallsNoLeafUnlessItIsToldTo` and `TestATwinWithNoAddressIsSaidToBeBehindNAT`.
