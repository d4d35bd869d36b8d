# `enroll` could not go on after a full disk, and asked for a flag that it lacked

Status: fixed.

## Found by

A model testing odd files and limits.

## How it showed

Half-written folders stopped every later run. `enroll` and the agent refused a file with a column of serial numbers, and advised `--column`.

## Cause

Files were written in place. The errors were the audit's.

## Fix

Files that go together are written in a hidden folder, and moved up once whole. The next run finishes or clears what is left. That holds for `authority init` and requests too.
`enroll` has `--column`, and the agent `--inventory-column`. A site's file needs neither.

## Cost

A folder and four renames more for each gateway.

## Test

`TestEveryCommandThatWritesCanBeRunAgainAfterAFullDisk`, `TestEnrollingGoesOnFromWhateverAKillOrAPowerCutLeaves`, `TestAdviceAboutAnInventoryCanBeFollowed`.
