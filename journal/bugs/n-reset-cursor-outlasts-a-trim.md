# The cursor of a reset was taken after a trim

Status: fixed.

## Found by
The model that made resets resumable, by reading. It was in no release.

## How it showed
A real agent with a trimmed history served `after=0-00000000`. A consumer that mends a reset so keeps a gateway dark whose return has been trimmed away.

## Cause
That cursor counted as none.

## Fix
It gets a 410 once the first event is gone, so the consumer empties its list.

## Cost
A second request.

## Test
`TestTheCursorOfAResetIsGoneOnceTheHistoryIsTrimmed`.
