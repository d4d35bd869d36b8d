# A command that lists a feeder through a leaf outlasted its timeout

Status: fixed.

## Found by
[`make verify`'s phases of leaves](../leaves-on-real-agents.md#on-quiet-cores), 12 times in 3,112 commands.

## How it showed
`fernmoor range` with two agents ended after 10.5 to 13.2 s, for feeders of over 64 gateways, some of which were silent.

## Cause
A leaf's agent gave only as long a page as one datagram holds, and at most 64. A command gives each page its whole timeout. So it waited up to 3 s for a first page, and then 10 s for the second.

## Fix
A host answers a page of up to 256 in up to 16 datagrams. Each is a whole answer for its own ids, so the leaf asks again only from the first that is lost. A feeder is then one page, with one verdict, at any agent.
If the time runs out after two answers have each come only in part, the page ends there, so a narrow link still gets on. At first one was enough for that, and a command in 3,333 took 19.7 s.

## Tried in vain
One timeout for all of a command's short pages was judged on paper. A leaf on a slow link could then list no long feeder.

## Test
`TestALeafGetsAUsualPageWholeOnALossyLinkOrElseARetry` and `TestOnlyANarrowLinkEndsALeafsPageEarly` in lab/run/sim.
