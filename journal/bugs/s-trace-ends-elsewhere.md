# A trace across a block did not end with its target

Status: fixed.

## Found by
A model that tested the core on real agents.

## How it showed
6 to 15 of about 1,615 traces, with certificates.

## Cause
A search keeps the longest path that it has been told, for the case that it gets no answer. A failed try's path replaced that of the gateway's word, while the word waited for its proof.

## Fix
Once the word has come, its path stays.

## Cost
None.

## Tried in vain
A simulated block with a fleet key never showed it, since the answer leaves with the word.

## Test
`TestTheLongerPathOfAFailedTryIsNotGivenForAFoundGateway`, which failed before the fix.
