# A decision that did nothing exited 0

Status: fixed.

## Found by
A model that reviewed the manual.

## How it showed
`--retire` of a mistyped or running id, and `--unretire` of a mistyped one, printed a count of 0 and exited 0.

## Cause
The command went only by the agent's error.

## Fix
With a count of 0 for one id, it looks whether that is already as asked, and exits 1 if not.

## Cost
One more request, or a watch of that id. HTTP and Go still give a count of 0 and no error.

## Test
`TestOutageExitsZeroOnlyWithACompleteList` in ways/cli.
