# The forwarder kept an old password for good

Status: fixed.

## Found by
A model testing the forwarder on real agents.

## How it showed
After its target's password had been changed, it was refused until it was restarted, though its file had the new one.

## Cause
It read those files only at its start.

## Fix
After each failure it reads the password, the signing secret and the certificates again. It keeps what it had of a bad file or a pipe.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAForwarderFollowsItsTargetsFiles`.
