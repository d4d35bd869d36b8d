# `outage --retire` hung on a frozen disk

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

Without a token, the command outlasted its timeout until the disk was thawed.

## Cause

It writes a permit into the data folder. Nothing interrupts that wait, and the process cannot even exit.

## Fix

The agent names its folder only once the disk has answered it, and otherwise says 503 after 10 s. The client also stops waiting for the disk at its timeout.

## Cost

One system call for a change without a token. A disk that freezes in the moment between the two still keeps the command from exiting.

## Test

`TestAProbeGivesUpOnAFrozenDiskAndWaitsThereOnlyOnce` in runtime/store. On real agents it was tried with `fsfreeze`.
