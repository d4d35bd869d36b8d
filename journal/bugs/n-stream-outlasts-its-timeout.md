# A streamed range outlasted its --timeout

Status: fixed.

## Found by
A model that checked the manual against the code.

## How it showed
`fernmoor range --stream --timeout 500ms` ran for 3 s against a mock agent that completed one more id with each reply. The manual says that the timeout covers the whole stream.

## Cause
The command passed the flag on only as the client's limit for a time with no progress.

## Fix
A `--timeout` that is given is also the deadline of the stream. With none, the stream goes on while it gains, since a whole fleet needs more than the default.

## Cost
A script that gives a short timeout for a wide range now gets exit 3, and the place to resume.

## Tried in vain
Nothing.

## Test
`TestAGivenTimeoutCoversAWholeStream` in ways/cli.
