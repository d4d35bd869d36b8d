# An agent with the default budget cannot hold back the downs of a large outage

Status: open.

## Found by
Two models, which tested clients and stress. It is what is left of [the memory classes' fault](s-memory-classes-do-not-fit-the-limits.md).

## How it showed
`/v1/events?down_after=` ends with a retry at the same place on each try, once about 17,700 go dark within the delay. Beside a wide picture it takes fewer. A control center is not affected, nor is `fernmoor forward`, which holds its downs itself.

## Cause
Each held down is a whole event in memory, and such an agent has 12 MiB for them within its 64.

## Fix
None. Packing the events would not do, since beside a picture of 60,000 they get about 2 MiB. A reader could keep only each down's rank and cursor, and read it again when it is due.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAnOrdinaryAgentsReaderGetsPastAWholePartition` is expected to fail.
