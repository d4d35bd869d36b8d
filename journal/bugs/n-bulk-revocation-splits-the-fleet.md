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

## Cost

Such a gateway accepts the old key until it has fetched all, which took 60 s for 1,000 on 64 kbit/s.

## Tried in vain

Not built: putting the change off until all neighbors have the key. Any member could then keep a stolen key in use.

## Test

`TestGatewaysStayInWhileTheyFetchManyRevocations` in lab/run/sim.
