# A retirement just after a join retired nobody

Status: fixed.

## Found by
A model testing [the fix for joiners in a first list](r004-joiner-at-an-agents-start.md), which had caused it.

## How it showed
A picture was first opened 1.5 s after some gateway had joined. `--retire` of one that had long been dead said "retired: 0" and exited 0, in 4 tries of 6.

## Cause
A first list gives every unseen id 5 s if the roster has just grown. A retirement looked only at those that were listed.

## Fix
It waits for ids of its range that are about to count as dark, as it does for a watch.

## Cost
Such a retirement takes up to 5 s, and exits 3 beyond that.

## Tried in vain
Nothing.

## Test
`TestARetirementWaitsForAnIDThatIsAboutToCountAsDark`.
