# A purge left the data if its folder was a symbolic link

Status: fixed.

## Found by

A tester of the operator's tools.

## How it showed

The link went, and the peers and the outage record stayed.

## Cause

`find` does not follow a link. The second package's `rm` did, even out of `DPKG_ROOT`.

## Fix

Links are followed within `DPKG_ROOT`. Their folder may hold more, so only the agent's own files are removed there.

## Cost

None.

## Test

`TestPackages`.
