# A link that flapped no longer warned `link_outage`

Status: fixed.

## Found by
A model fixing the core, through a simulated test of a flapping gateway.

## How it showed
After a few outages the gateway's status no longer named them.

## Cause
A link that flaps passes for lossy, so a neighbor needs more missed tries to be a suspect. The next outage was then over before all were.

## Fix
It is enough that every neighbor has missed a try.

## Cost
None.

## Tried in vain
Nothing.

## Test
The simulator's tests of flapping links, which demand the warning. It has none of its own.
