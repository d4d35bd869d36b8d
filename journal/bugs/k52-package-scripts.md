# A retired gateway ran on in mid-upgrade, and package scripts tripped

Status: fixed.

## Found by
A model testing the operator's tools, and public bug reports of other packages.

## How it showed
After `apt purge fernmoor` in mid-upgrade, `fernmoor-next` ran on and could not be purged. A closed terminal killed `switch`. The scripts failed if only the user or the group existed, or the data folder was a mount point. Packages differed with the temporary folder.

## Cause
Nothing told the second package of the purge, and its check needed the settings. SIGHUP was caught only after the check. One command made both user and group, and one removed the folder itself. The installed size counted folders' own sizes.

## Fix
A dpkg trigger on the settings file stops the second agent, and its removal skips the check once the settings are gone. SIGHUP is caught from the start. User and group are made apart, and the folder is emptied. The size counts 1 KiB for a folder.

## Cost
None.

## Tried in vain
Depending on the package `fernmoor` would have the guard refuse the purge of a gateway that is being retired. It was not built.

## Test
`TestPackages`, `TestAnUpgradeWaitsForTheFleetAndOutlastsItsTerminal`, `TestASwitchOutlastsItsTerminalWhileItChecks`.
