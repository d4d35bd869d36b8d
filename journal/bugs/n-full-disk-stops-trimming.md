# A history with no room for a copy was not trimmed

Status: fixed.

## Found by
A model trying the history's fixes.

## How it showed
The file grew past its limit, and only the log said so.

## Cause
A trimming wrote a new file.

## Fix
If that fails for want of room, the head is written over the oldest entries, and a hole is punched where the rest of them were. On a tmpfs of 2.3 MB, a history that keeps 8,000 events went through 40,000 so.

## Cost
The file's length stays, until a later trimming has room for a copy. It takes Linux, a file system with holes, and a file in which each event has [its own profile](n-long-profiles-lost-from-the-history.md). Elsewhere a trimming still needs the room that the manual asks for.

## Tried in vain
Nothing.

## Test
`TestAHistoryWithNoRoomForACopyIsTrimmedInPlace` in runtime/store.
