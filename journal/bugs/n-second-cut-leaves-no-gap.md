# An outage in a second quick cut was in neither the history nor a gap

Status: fixed.

## Found by
A model testing the clients and connectors.

## How it showed
A dark gateway's feeder was cut off twice, 4 s apart. The gateway ran and stopped in the second cut. The history had one unbroken outage, and its only gap ended at the first heal.

## Cause
A heal entered no gap for a gateway whose date was still being widened, which lasts 40 s from the last heal.

## Fix
Each tick at which a survivor has come back enters one.

## Cost
A slow heal enters a gap in each of its seconds.

## Tried in vain
Nothing.

## Test
`TestEachOfTwoQuickCutsHasItsGap` in runtime/ledger.
