# A link that narrowed under load never learned its rate

Status: fixed.

## Found by
A model that traced the phase of mixed links in [the independent check](n-independent-check-fails.md), by playing its fleet, links and load in the simulator.

## How it showed
A feeder on 64 and 128 kbit/s was listed 100 times a second. A minute after its links had narrowed, single members still sent three times what theirs carried, every half minute.
They lost most of it, watches called them `suspect`, and the feeder was refused.

## Cause
Repair filled the queue, so the train was lost and gave no reading. A jam's ceiling then emptied the queue, and a link that passes for fast and is not in trouble is not measured. The ceiling rose and went, and it began again.

## Fix
A train that is lost in trouble leaves the rate unknown, so trains go on until one is read. Two in a row are read as 64 kbit/s while as much arrives as such a link can bring. A part of a jammed channel brings less.

Five simulated runs of a third of such fleets had 2,317 refusals and 58 suspects in the calm before, and 93 and 1 after.

## Cost
A gateway on a jammed channel sends a train or two more.

## Tried in vain
Reading [every lost train so](k65-repair-misses-its-bound-on-mixed-links.md), which made shared channels worse.

## Test
`TestRadiosThatNarrowUnderACrowdLearnTheirRate`.
