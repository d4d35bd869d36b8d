# The manual's backup of a linked data folder held nothing

Status: fixed.

## Found by

A model that ran a fleet by the manual alone.

## How it showed

The command exited 0, and the history went with the disk.

## Cause

`cp -a` and `chown -R` do not follow a link. Restored settings also kept the old number of their group.

## Fix

The commands use `-L` and `/.`, and set the owners of the settings.

## Test

`TestPackages` runs the commands of both pages with real packages and agents, in packaging/testdata/manual.sh.
