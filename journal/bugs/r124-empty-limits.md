# An empty `--prefix` or `--expires` made a token with no limit

Status: fixed.

## Found by

A model testing certificates and tokens. A model testing the first fixes found the agent's empty variable and setting.

## How it showed

A script with unset variables got a token for the whole fleet, for good. An empty `callers` or `token_file` left a loopback API open.

## Cause

Empty stood for not given.

## Fix

An empty limit is an error. So is an empty `callers` or `token_file`, unless the other names a file.

## Cost

An agent whose template writes `token_file = ""` exits 2 until that line is gone.

## Test

`TestAnUnsetVariableLiftsNoLimit`, `TestAnEmptyGuardOpensNoAPI`.
