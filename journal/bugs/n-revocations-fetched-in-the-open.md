# Some fetches of revocations were not encrypted

Status: fixed.

## Found by

A model that compared the manual with itself.

## How it showed

By reading. The manual promised that all traffic is encrypted.

## Cause

A gateway fetches the revocations before it is given the group key.

## Fix

The handout that answers its greeting has a key for the visit. A gateway that is greeted by one with more revocations greets back to get one.

## Cost

A key agreement for each such greeting, and a round trip if the caller has more. Fetches by or from release 0.6.0 stay in the open.

## Test

`TestNoRevocationTravelsUnderThePublicKey` in lab/run/sim.
