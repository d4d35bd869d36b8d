# `systemctl reload` failed on a machine without procps

Status: fixed.

## Found by
A model testing the operator's tools, as a lead that it saw once.

## How it showed
Under real systemd, the reload failed where /usr/bin/kill was missing.

## Cause
The unit ran that program, and the package does not depend on it.

## Fix
The unit uses the shell's own kill.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestPackages` checks the unit. A reload was run by hand under real systemd.
