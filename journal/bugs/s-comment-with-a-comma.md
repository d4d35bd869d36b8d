# A comment with a comma stopped the agent

Status: fixed.

## Found by
A model that tested the clients on real agents.

## How it showed
If the ids were not in an inventory's first column, `# Checked in May, by the north crew` was a bad row.

## Cause
A comment had to have nothing in the column of ids.

## Fix
It may have words there, unless they look like a spoiled id.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestACommentMayHaveCommasWhereverTheIDsAre`.
