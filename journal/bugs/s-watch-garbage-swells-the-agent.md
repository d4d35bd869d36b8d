# An agent with 430 stale watches passed 64 MiB

Status: fixed.

## Found by
The full CI, through `TestClientsCannotSwellTheAgent`.

## How it showed
66.4 MiB resident, where the build before had 62.5.

## Cause
Each pass of the watcher made small garbage for each stale watch, to see whether it had new doubt to name. What each new watch keeps lay among that, and pinned a page. The live heap was the same, and its pages were 3.3 MB more. The program had also grown by 0.6 MB.

## Fix
That test allocates nothing unless there is something to name. An idle connection is charged the 9 KiB that it holds, in place of 7, and 128 are let in while memory is short, in place of 256. Heads that are still arriving get 1 MiB in place of 2, and a center's get 8. A newcomer no longer pauses once one of those has made way.

## Cost
Behind a flood of idle connections at an agent that is short of memory, a new one waits about half as long again.

## Tried in vain
Letting in 192 left 63.5 MiB. Running the core on another goroutine than the watch's own. The stacks were not the cause.

## Test
`TestClientsCannotSwellTheAgent`.
