# A NAT that keeps the port gave no `short_binding`

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
Every lookup got `retry`, and nobody warned.

## Cause
Only a keep-alive from a new port counted.

## Fix
The host also counts keep-alives that follow a call with no answer, and tells the leaf at the third. A call that is answered after about as long a silence ends that.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestALeafThatIsNotReachedBetweenKeepalivesWarnsThoughItsPortIsKept`
