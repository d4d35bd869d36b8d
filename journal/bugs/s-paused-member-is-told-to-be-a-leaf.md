# A member that had been paused was told to run as a leaf

Status: fixed.

## Found by
A model that tried the status page on 34 real agents, in Chromium.

## How it showed
After a freeze of 8 to 14 s, a member warned `hosts_only` for 2 s, in 4 tries of 4.

## Cause
Just after a pause, all its ways go through relays. The warning looked only at that instant.

## Fix
One of those ways must have been relayed for 30 s.

## Cost
The true warning comes 30 s later.

## Tried in vain
Nothing.

## Test
`TestAMemberThatWasPausedIsNotToldToBeALeaf`.
