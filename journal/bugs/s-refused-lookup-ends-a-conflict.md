# A host took a refused lookup for no such member

Status: fixed.

## Found by
A model that reviewed the code.

## How it showed
In the simulator, hosts lost the members for 8 s. A known conflict was then gone for a minute.

## Cause
Any answer but `found` cleared it.

## Fix
Only an unmarked verdict does. A new leaf whose id may be a member's is held back for five refusals in a row.

## Cost
In a storm, such a leaf joins up to 20 s later.

## Tried in vain
Nothing.

## Test
`TestARefusedLookupEndsNoConflict`.
