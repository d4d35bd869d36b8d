# A reload advised a restart that could not succeed

Status: fixed.

## Found by
A model that tried other systems' faults on real agents.

## How it showed
With a missing token, TLS or inventory file, or a bad DNS address, the status said only `needs_restart`. That restart exited 2.

## Cause
The reload checked only the files that it takes itself.

## Fix
It makes the start's checks on each file that the settings newly name, and on the DNS settings.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAReloadAdvisesNoRestartThatWouldFail`.
