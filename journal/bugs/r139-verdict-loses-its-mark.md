# A stream's verdict lost its mark, and an example stayed synced with no watch

Status: fixed.

## Found by
A model testing the clients.

## How it showed
A `retry` after marked lines was unmarked. isolate.py said nothing while its agent refused it.

## Cause
The mark was taken only with progress. The example spoke only after an exception.

## Fix
The verdict gathers the marks, and the example speaks whenever its watch ends. A gateway that is named again without its tag is now `untagged`.

## Cost
None.

## Test
`TestARetryKeepsTheMarksOfItsStream`, `TestThePythonExampleSaysWhenItsWatchHasEnded`, `TestOneThatIsNamedAgainWithoutItsTagIsUntagged`.
