# Gateways that joined just as a list became complete were listed as dark

Status: fixed. One that a roster has had for over a second, and that the watch has yet to see, can still be.

## Found by

A model that [checked the history from outside](../independent-check-features.md), while 1,500 real gateways started in five waves.

## How it showed

The history had a `down` for 44 gateways that had started a second before. The one that was traced came `up` 0.2 s later. A consumer would have raised 44 alarms. Twelve restarts of centers beside 24 single joins did not show it.

## Cause

A complete list was compared with the roster of the next tick, here 0.85 s later. Any id that the list lacked counted as dark.

## Fix

It is compared with the roster of the tick before. Ids that have come since are waited for, as any newcomer is. The large run was not repeated, since it met the moment by chance.

## Test

`TestOneThatJoinsJustAsAListIsCompleteIsNotDark` in runtime/ledger.
