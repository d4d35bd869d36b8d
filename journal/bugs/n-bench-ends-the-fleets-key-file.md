# A bench's revocation ended the fleet's key file on a spare

Status: fixed.

## Found by

A model testing the operator's tools on real agents.

## How it showed

A spare had rehearsed the move to certificates on a bench. It dropped out of the fleet at step 1 of the real move.

## Cause

The end of a key file was kept whoever had signed it, so that it would outlast its authority. It names no key.

## Fix

The data folder's new file `ended-keys` has the fingerprints of the keys that were ended. The revocation of an authority that is no longer trusted counts only for those.

## Test

`TestARevocationByAnotherAuthorityEndsOnlyTheKeyFileOfItsTime` in cmd/fernmoor.
