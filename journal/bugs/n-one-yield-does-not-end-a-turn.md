# One yield did not let all that was ready run

Status: fixed. It was in no release.

## Found by
CI, where `TestWhatIsReadyWaitsBehindFewClients` failed.

## How it showed
A goroutine waited behind 300 pieces of clients' work, where 20 are allowed. In fresh processes the test failed 3 times in 40, and 8 in 40 with `GOGC=1`.

## Cause
There were two. The test's piece of work formatted a time, which can wait for the collector or the time zone's file. Pieces that wait spend their millisecond side by side, and end at once. With that mended, the wait was still 5 to 20 pieces, at the edge of the limit: Go resumes a goroutine that yielded after 61 others, so a crowd of clients got up to four turns in a row.

## Fix
The turnstile yields five times, which covers a full queue of 256. The test's piece only spins, and its limit is unchanged. The wait was 5 pieces in 120 runs of 120.

## Cost
Four more yields in each 5 ms of clients' work. Not measured.

## Tried in vain
Nothing.

## Test
`TestWhatIsReadyWaitsBehindFewClients` in `internal/ways/door`.
