# Deleting the code for running beside 0.5.0 and 0.6.0

## The problem
Release 0.6.1 ran beside two older ones. Beside 0.5.0 it used a second rule for blocks, with walls and longer waits, so every change to the rule for not-found had to be right twice.
0.6.0 and 0.6.1 stated the same revision, so the key exchange guessed the release from behavior, which any member could feign.

## The choice
Fleets upgrade through 0.6.1, and the package refuses anything older. The readers of old files stay. The wire's revision is now 2, and rises with each release.

## What it showed
- The detector's unit tests had never set their neighbors' revision, so all of them ran as if beside 0.5.0. Nine tests failed on 0.6.1's own code once `Older` returned false. Five tested only that mode, and went. The others now state what a fleet of today's gateways does.
- `StaySilent` spared a second fade only in a large fleet, where a trial has a detour only beside 0.5.0 or behind a block. The second case always turned it off, so it was dead too.
- On seed 1, the scoreboard's rows `storm`, `ties`, `walls` and `merges` were the same before and after, figure for figure.

Suspect lost its last two fields. 0.6.1 still reads them, so a later field must come after two zeros.
