# `switch` passes over a gateway that has undone step 1 and is off

Status: open.

## Found by

A tester of the operator's tools.

## How it showed

One gateway purged `fernmoor-next`, which is allowed. While it was off, `upgrade check` exited 0 and `switch` passed. After its return, every switched gateway denied it.

## Cause

The new fleet's roster keeps an id for days after its agent was removed. So that gateway looks like one that has both agents and is off.

## Tried in vain

`switch` and `back` waited for every gateway that is off. That closed the gap on real packages, but was undone: the manual lets a gateway that has both agents be off, and `upgrade-ends-old-fleet-while-one-is-off` relies on that.
A large fleet would also always need `--skip-off`, which passes over the known laggards too. To tell the two apart, the purge would have to leave a trace in the new fleet, and a roster can only grow.

## Test

`TestAGatewayThatHasUndoneStepOneAndIsOffHoldsUpTheSwitch` in ways/upgrade is expected to fail.
