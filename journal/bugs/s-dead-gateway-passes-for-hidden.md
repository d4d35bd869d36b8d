# A gateway that dies just after a fade holds up the dead around it

Status: fixed. One that is too busy to answer after its fade [still can](../second-word.md#what-stands-in-the-way).

## Found by
A model that worked on holds, by tracing simulated storms at 1,000 gateways.

## How it showed
With flanks, `fades` gave up 22 requests in place of 8, and `cuts` 24 in place of 9. In one trace, 354 keepers refused 128 dead gateways for up to 7 s, all for one word.

## Cause
A gateway was heard once through another, and died. It then failed every direct try, as one behind a block does. In the phase of trouble, a gateway that was blocked alone likewise kept the dead that a narrow link still listed.

## Fix
Among sound links, a sign needs word that follows a failed direct try. [The page on second words](../second-word.md) has the rules and figures.

## Cost
In a true block among sound links, some signs come up to 0.75 s later.

## Tried in vain
The same rule among slow links denied the living.

## Test
`veto/second_word_test.go`, and `TestAChainOfRelaysIsASignOnlyOnceItsDirectWayHasFailed`.
