# `upgrade back` on a finished gateway started a twin, and its record was lost

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
The upgrade was over, and the agent stopped or of a later release. `back` exited 0 and enabled the second agent. The next package upgrade took that for an upgrade to finish, and replaced the data folder's files with the twin's.

## Cause
Whether the gateway had finished was asked of the running agent.

## Fix
Both steps go by what is stored: unless the gateway has switched or the second unit is enabled, they refuse, even with `--force`.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestNoStepStartsATwinOnceTheUpgradeIsOver`.
