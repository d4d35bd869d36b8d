# A renewal in one half of a partition lost a revocation of the other

Status: fixed.

## Found by

A model testing the operator's tools on real agents.

## How it showed

With a utility's own CA, one half confirmed a revocation, and the other then confirmed step 3. After step 5, a new gateway gave the thief the group key.

## Cause

Neither half takes itself for cut off. The revocation was never signed anew, so a gateway with an empty disk could not check it.

## Fix

Every handover calls the roll, and `--renew` exits 3 unless that lists two thirds of the roster, or three fifths of up to 64. The rest then warn `partitioned`, and confirm nothing.
At first it was always three fifths. A model testing that showed that 7 of 239 among 600 overestimated their part, and one confirmed.

## Cost

A fleet with a third of its ids dark or revoked needs `--force`.

## Test

`TestHalfAFleetRenewsNothing` in cmd/fernmoor.
