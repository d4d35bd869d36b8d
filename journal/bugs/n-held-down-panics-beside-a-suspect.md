# A watch with `down_after` panicked in a storm

Status: fixed.

## Found by
A model testing the watches on real agents.

## How it showed
One gateway's held `down` fell due while another was a mere `suspect`. The command exited 2, an HTTP stream broke off, and both alarms were lost. No release had this bug.

## Cause
The pass over the held gateways asked each for its time before it looked whether it was down. A suspect has none, and was looked for in a table of downs.

## Fix
It looks first. The agent also logs any handler's panic as an error, where that of a stream showed only at the debug level.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestADownFallsDueBesideAMereSuspect`.
