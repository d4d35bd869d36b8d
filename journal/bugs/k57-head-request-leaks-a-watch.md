# A HEAD request could leak its watch for good

Status: fixed.

## Found by
A model testing crashes, hangs, leaks and guards.

## How it showed
`HEAD /v1/watch`, one more byte, and a close. Each left a watch and its socket, and after 432 every watch was refused.

## Cause
net/http drops the body of an answer to HEAD, so no heartbeat ever failed. It looks for a close with one read of one byte, which the stray byte used up. Any last request of a connection could miss its close in that way.

## Fix
A HEAD request ends once its head is written. After a last request with no body, the door drops all input until the close.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAStreamEndsWithItsHeadIfOnlyThatWasAskedFor`, `TestARequestEndsWithItsClientWhateverFollowsIt`.
