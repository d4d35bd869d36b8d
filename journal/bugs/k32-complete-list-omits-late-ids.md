# A complete outage list lacked a gateway that came and went beyond a cut

Status: fixed.

## Found by

A model testing the outage record.

## How it showed

`outage 0/0` exited 0 with "0 dark", while `range` at the same agent named the gateway as silent.

## Cause

The roster was searched once for each stretch of watching.

## Fix

It is compared again whenever it changes. An id that no watch has seen may have only just joined, so it is awaited: the list is not complete until that id is up, or has had 30 s and is dark.

## Cost

The list is incomplete for those 30 s, and for the moment by which the roster learns of a joiner before the watch does.

## Test

`TestAnIDThatTheRosterLearnsLaterIsUpOrDarkBeforeTheListIsComplete` in runtime/ledger, and the random play.
