# A gateway that joins as an agent begins to watch can be listed as dark

Status: open. It is fixed for an agent that has been watching for 30 s, and for a join that shows within 5 s.

## Found by

The author of [the first fix](n-joiner-listed-as-dark.md).

## How it showed

In a test of the record. 120 joins beside a real center did not show it.
Nor did 280 simulated joins beside a new agent, with round trips of up to 3 s, 64 kbit/s or 30% loss. Where a synced watch lacked the joiner, it had it within 3.6 s of the roster.

## Cause

A roster does not say when it learned an id.

## Fix

A complete list is compared with the trusted roster of 30 s before, and not of one tick before. Later ids are waited for. An agent that has just begun has no such roster. If its own has grown in the last 5 s, it waits until those have passed.

## Cost

After a break in the watching, a new id keeps the list incomplete for up to 30 s. After a start with an empty disk, the first list of a range with a dark gateway takes up to 5 s longer.

## Tried in vain

Waiting 30 s, with `joinShowsWithin` set to that. At a new real agent, the first `fernmoor outage` of a fleet with one dark gateway then said `0 dark` after 10 s, and exited 3. With 5 s it listed that one after 2 s.

## Test

`TestOneThatTakesSecondsToJoinIsNotDark` and `TestOneThatJoinsAsTheAgentStartsIsNotDark` in runtime/ledger pass. `TestOneThatJoinsSlowlyAsTheAgentStartsIsNotDark` is marked.
