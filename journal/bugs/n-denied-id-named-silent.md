# A range of one id named it as silent, though no gateway ever had it

Status: fixed.

## Found by
A model that checked a record of clients' requests on real agents.

## How it showed
After a storm, a range of one unused id among the dead listed that id under `silent`.

## Cause
A search enters a single id to note its denial, and took every entry that nobody had named for one from another roster.

## Fix
Such an entry is marked as unexpected, until a roster names it.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAnIDThatWasOnlyDeniedIsNotNamedSilent`.
