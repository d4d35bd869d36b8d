# `switch` passes over a gateway that has undone step 1 and is off

Status: fixed. The side-by-side upgrade is gone.

## Found by

A tester of the operator's tools.

## How it showed

One gateway purged `fernmoor-next`, which is allowed. While it was off, `upgrade check` exited 0 and `switch` passed. After its return, every switched gateway denied it.

## Cause

The new fleet's roster keeps an id for days after its agent was removed. So that gateway looks like one that has both agents and is off.

## Fix

The purge leaves a trace. The agent's goodbyes say that it is being removed, and its neighbors warn `peer_removed` with its address until it is their neighbor again, or they switch.
If any gateway is off, `switch` and `upgrade check` ask the new fleet for its health. One that was removed then counts as lacking the new agent.

## Cost

A flag in the goodbye, which 0.4.0 ignores, a warning, and the file `removed`. There is no trace if the agent was not running at the purge, as with a gateway that is imaged anew.

## Tried in vain

`switch` and `back` waited for every gateway that is off. That was undone: the manual lets a gateway that has both agents be off, and a large fleet would always need `--skip-off`.
The trace was first kept only in memory, and a tester lost it by restarting the other gateways one by one.

## Test

`TestAGatewayThatHasUndoneStepOneAndIsOffHoldsUpTheSwitch` in ways/upgrade, and `TestANeighborWarnsOfARemovedAgentUntilItIsBack` and `TestWordOfARemovedAgentOutlastsRestartsUntilTheSwitch` in runtime/node.
`TestAGatewayThatHasUndoneStepOneUnheardAndIsOffHoldsUpTheSwitch` is expected to fail.
