# The manual's rollback opened the API if `token_file` was empty

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
With `token_file = ""` beside `callers`, 0.5.0 answered on loopback with no token. By reading, `picture = []` left an agent watching nothing.

## Cause
The commands took an empty setting for one that is set.

## Fix
They delete the empty line first.

## Cost
None.

## Test
packaging/testdata/manual.sh now has both empty settings.
