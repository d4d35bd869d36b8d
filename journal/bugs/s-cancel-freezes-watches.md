# A canceled request froze an agent's watches for a minute

Status: fixed.

## Found by
A model that reviewed the code.

## How it showed
In a fleet with hosts, a client hung up while a watch's search was under way. In half of the simulated runs, the watch's next `down` or first `synced` then took over a minute, not 5 s.

## Cause
Five bits of a request's tag, defined in four packages, said who had made it. A watch's tags were random below their own bit, so half had the bit of the search for leaves too. That search took them for its orphans, and canceled them with no answer.

## Fix
A tag has exactly one `search.Owner`. One function makes tags, one switch delivers answers, and `Cancel` takes an owner.

## Cost
None.

## Tried in vain
Nothing. A struct for the tag was weighed. It would have changed every driver, and drivers only ever make clients' tags.

## Test
`TestACanceledRequestHoldsUpNoWatch`.
