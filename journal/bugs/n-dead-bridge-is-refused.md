# One of two bridges was refused for a minute after its death

Status: fixed. It came with [ties](r129-tied-district-is-denied.md), and was in no release.

## Found by
A model checking its record of real agents against the promises.

## How it showed
A district was blocked but for two bridges, and one crashed. Over 30 s later, lookups of it were still refused.

## Cause
An inquest waits for every way across, and a way is remembered for a minute. So it waited for the dead one's word on itself.

## Fix
The other ways' findings are enough. An inquest into another gateway [still waits](n-deaths-near-a-wall-are-refused.md) until the dead way is forgotten.
That alone left refusals in 2 real runs of 5. With [the fixes to inquests](n-inquests-never-begin.md), 2 of 2 had none.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAnInquestNeedsEveryWayButItsSubject`.
