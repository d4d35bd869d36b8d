# Renewing many revocations split off the gateways that were behind

Status: fixed.

## Found by

A model that reran a tester's script on [an earlier fix](r121-authority-change-splits-the-fleet.md).

## How it showed

Five real agents renewed 49,201 revocations. Two of them then lacked the new group key for 50 s, with 43 unmarked denials.

## Cause

The handover changes the key, and came only after all the new signatures. Those do not change the set, so they did not count as progress, and no key was lent meanwhile. Each datagram of a fetch also had the whole table read.

## Fix

Entries that change the set go as news, ahead of the rest. A new signature counts as progress. During a fetch, the table is read at gaps that grow with it.

## Cost

During a long fetch, a neighbor is dropped up to a second after its revocation has come.

## Test

`TestSlowGatewaysStayInWhileTheyFetchARenewal` in lab/run/sim. The tester's script gives a command 90 s, and this one takes 300, so it was run with a longer wait.
It then had no denial, and the thief stayed out. With two of the five on 0.6.0 and the cores full, there were four marked denials as the key changed. Each ran once.
