# One failed write stopped saving for a minute, and a hung disk raised no warning

Status: fixed.

## Found by

A model testing the outage record. A model testing for hangs and leaks.

## How it showed

A death that was listed 10 s after the disk had recovered was lost in a crash 41 s later. On a frozen disk nothing warned, and a stop hung with `/readyz` at 200.

## Cause

A failure slept for a minute. Only a write that returned counted as failing. The stop waited for the disk before it marked the node as stopped.

## Fix

The record is tried again at the next second, or after ten times as long as the failure took, up to 5 s. An append that fails is followed at once by a whole file. The other files are tried after 1, 2, 4 and up to 60 s.
A write that has taken 10 s raises `cannot_save`, and changes are then refused. A stopping node is not ready, releases its socket first, and waits 20 s for the disk at most.

## Cost

A whole save that takes over 10 s on slow flash warns while it lasts. The kernel keeps a process whose write is frozen from exiting, whatever the program does.

## Test

`TestASaveThatFailsIsSoonTriedAgain` and `TestADiskThatHangsIsWarnedOfAndHoldsUpNeitherChangeNorStop` in runtime/node.
