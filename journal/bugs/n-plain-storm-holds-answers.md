# A plain storm holds answers about the dead for up to 10 s

Status: open. It came with the fixes of 0.5.0.

## Found by
The standing benchmark, on 1,000 real processes.

## How it showed
Damaged feeders waited 6 to 10 s at p99, against 3.1 s in 0.4.0, and the repair took 11 to 16 s, against 3.5. In one run of four, 4 ranges gave up. [Every run](../results-0.5.md) is listed.

## Cause
Not traced. The longer verdict explains about a second.

## Fix
None yet.

## Cost
None so far.

## Tried in vain
Nothing yet.

## Test
`make bench SEED=27301` shows it in `damaged_feeders_p99_ms`. No test of `make test` does, and the checker excuses these refusals.
