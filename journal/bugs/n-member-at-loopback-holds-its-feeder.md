# A member that is bound to loopback gets its feeder refused on other machines

Status: open. It was found too late for a tested fix.

## Found by
A model that was given the fix for K37 to try and break.

## How it showed
In a fleet of 30 on one machine, one listened only on loopback. A gateway on a second machine joined, and got retry for that one's feeder for as long as it asked, in 4 fleets of 4. Nobody warned.

## Cause
From reading: only a gateway with a neighbor on another machine drops those at loopback. The member's own neighbors keep and report it, and the second machine drops such reports whole.

## Fix
None yet. The members could go by their views too.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestNobodyIsHeldAtLoopbackOnceAViewNamesAnotherMachine`, expected to fail, shows the likely cause.
