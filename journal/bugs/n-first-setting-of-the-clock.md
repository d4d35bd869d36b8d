# After a clock was first set, the history had outages of 57 years

Status: fixed.

## Found by
A model following the lead about clocks that step, with a seeded test of the ledger and the report.

## How it showed
A machine with no battery boots in 1970, and gets the time later. In 30 random plays, `outage --history` then had 29 outages of 57 years that it called exact. It listed 24 twice, and with `--since` it left 38 out, with no gap.
Steps of a minute, an hour and 20 years back, and of a minute and three days ahead, had none of these faults.

## Cause
A step back entered a gap, and so did a step ahead that a pause could explain. One of over five years ahead entered nothing.

## Fix
It enters a gap for the whole boot, and restates who is dark with the true dates. The report takes such a date for the outage's start.

## Cost
An event for each gateway that has gone dark in that boot. Outages that had ended keep their dates of 1970, and the gap stands for them.

After a smaller step, an outage that lasts across it has a length that is wrong by the step, marked `~`. After a step ahead, the gap covers the last hour only, since the step may have been a pause of a machine that has run for months.

## Tried in vain
Nothing. No real agent has shown it, since that needs a machine whose clock may be set.

## Test
`TestNoStepOfTheClockDoublesHidesOrMisdatesAnOutage` in ways/outages.
