# A watch was accepted just after a last gasp

Status: fixed.

## Found by
A model testing the clients.

## How it showed
It ended only 5 s later, while other requests were refused at once.

## Cause
The last gasp ended only the watches that were open.

## Fix
A node that has said goodbye refuses new ones.

## Cost
None.

## Test
`TestALastGaspEndsRequestsAndMayBeFollowedByAClose`.

## More copies

With 128 watchers, one of the 2,048 downs still said `silent`, on 1 seed of 16. We counted the copies of each last gasp that reached each watcher, on three seeds:

| Bytes of names in a goodbye | Pairs with one copy | With two |
|---|---|---|
| 120 | 14 to 30 | 404 to 467 |
| 160, as before | 1 to 19 | 90 to 108 |
| 200, as now | 0 | 2 to 5 |
| 240 | 0 | 0 to 4 |

The largest would leave the least of the round's bytes for other goodbyes.
