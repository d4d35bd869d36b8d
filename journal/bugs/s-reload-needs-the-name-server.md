# A reload failed because an unchanged name did not resolve

Status: fixed.

## Found by
A model that tried other systems' faults on real agents.

## How it showed
With `advertise` as a name and DNS stopped, a reload of the name and seeds was refused whole.

## Cause
Each check of the settings looked the gateway's own addresses up again.

## Fix
Names that the start has resolved are not looked up again.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAReloadDoesNotNeedTheNamesOfTheStart`.
