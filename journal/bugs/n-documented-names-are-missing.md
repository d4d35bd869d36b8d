# Two names that the documents gave did not exist

Status: fixed.

## Found by
A model that checked the manual against the code.

## How it showed
By reading. A watch's `down` had no `witnessed`, and Go had no `StartLookup`.

## Cause
The manual took the field from stored events. The method went with an express lane that was taken out before the release, and stayed in the changelog.

## Fix
Each `down` has `witnessed` over HTTP and in `--json`. The embedded gateway has `StartLookup`.

## Cost
About 17 bytes for each `down`.

## Tried in vain
Nothing.

## Test
`TestADownSaysWhetherItWasWitnessed` in ways/answer, and `TestAStartedLookupIsAnsweredUnlessItIsCanceled` in the root package.
