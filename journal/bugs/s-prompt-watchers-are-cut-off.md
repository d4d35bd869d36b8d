# Watchers that kept up were cut off as slow readers

Status: fixed.

## Found by
A model testing under stress.

## How it showed
250 watches of 2,000 leaves opened at once, and 116 were ended within 2 s as "not read in time". By the same sum, 14 watchers could not all have the brief's partition of 20,000.

## Cause
Each reader had its own queue, and all queues together could have 262,144 events.

## Fix
The events that wait form one chain, and a reader has only its stretches of that. So readers that are told the same cost no more than one.

## Cost
An event that waits takes 32 bytes, in place of 16 for each reader.

## Tried in vain
Gathering a watch's lines into fewer writes, as for a batch. The fix does not need it, and its mutex stops tests in simulated time.

## Test
`TestReadersThatAreToldTheSameShareAWholePartition` and `TestReadersOfDifferentEventsEachGetTheirOwn`.
