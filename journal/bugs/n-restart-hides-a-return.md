# A restart during a cut leaves a gateway retired that has run since

Status: fixed. With a power cut both before the run and after it, this is [a limit](../limits-checked.md#addresses-and-returns), as it is for [a run that no disk has](../returns.md#two-restarts).

## Found by

The register's author, who took all of it for a limit, and a model that checked the argument.

## How it showed

A gateway is retired during a cut. Behind the cut it then runs for a minute, and dies. Before the heal, its neighbors restart, or else those that hold the retirement do. If the control center is cut off alone, that is one agent.
The gateway stays retired, so a complete outage list leaves it out. All four simulated runs did so.

## Cause

A sighting, and a retirement's age, were kept only in memory.

## Fix

Both are also dated on a steady clock that the fleet shares, and stored. That clock outlasts a process, and gives both their ages back.

## Test

restart_test.go and timeline_test.go in protocol/register, and sightings_test.go in runtime/node.
