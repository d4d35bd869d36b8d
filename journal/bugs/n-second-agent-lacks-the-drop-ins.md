# A gateway with DNS on port 53 could not switch

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
Under real systemd, with the manual's drop-in for port 53, `switch` always failed, and a rollback of step 3 left no agent serving.

## Cause
The second unit did not get the first one's drop-ins.

## Fix
Step 1, and a rollback of step 3, copy each of them into its folder. A drop-in of the package, which sorts last, keeps its own program.

## Cost
None.

## Tried in vain
A link to the whole folder: systemd 252 does not follow it. Granting only the right to low ports would miss other drop-ins, such as another data folder. It was not built.

## Test
`TestPackages`.
