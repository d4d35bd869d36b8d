# One large revocation split the fleet by key

Status: fixed.

## Found by

A model testing the operator's tools on real agents.

## How it showed

After one command with 8,000 ids, or 500 with two gateways on 64 kbit/s, honest gateways were denied for about 40 s.

## Cause

The next key sealed after 12 s, and nobody got it before fetching every revocation.

## Fix

A gateway that is fetching borrows the key. It hands it to nobody, and seals with it only for those who do. The loan ends 25 s after the last progress, or when its giver turns out to be revoked.

## A key made halfway

With 11 of 12 gateways on 64 kbit/s and 3,000 revocations, one was still denied on 1 of 12 seeds.
It fetched from neighbors that were fetching too, so no copy that it saw was much heavier than its own, and it took the bulk for a stream. On each of 8 seeds it made a key after 230 to 420 revocations.
Its neighbors never took that key. Nor did they lend it theirs, since a key was lent only to a caller with an earlier one. Each handout also replaced the whole loan, though up to four keys were in use.

Now a key is lent whichever of the two is the later, and a loan keeps the last four, each with its giver.

| Over 8 seeds | Before | After |
|---|---|---|
| Longest time for which two gateways in a row had no common key | 2 to 66 s | 0 to 1 s |
| `retry`, of 7,680 requests | 345 | 126 |
| Denials | 1 | 0 |

Not built: passing on the word that a bulk is under way, with which any member could keep a stolen key in use across the fleet. Telling a bulk by its rate fails on a link that is slow enough.

## Cost

Such a gateway accepts the old key until it has fetched all, which took 60 s for 1,000 on 64 kbit/s.

## Tried in vain

Not built: putting the change off until all neighbors have the key. Any member could then keep a stolen key in use.

## Test

`TestGatewaysStayInWhileTheyFetchManyRevocations` in lab/run/sim. It also checks that gateways in a row keep a key in common.
