# `../key` was not found from a linked folder of settings

Status: fixed.

## Found by
A model that tried other systems' faults on real agents.

## How it showed
The agent refused to start, though `cat` found the file by the same path.

## Cause
The path was joined to the folder's name as text.

## Fix
If nothing is there, the path counts from where the link leads. Settings that worked before still name the same file.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAPathLeadsUpFromALinkedFolder`.
