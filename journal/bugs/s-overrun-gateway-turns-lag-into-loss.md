# An overrun gateway turned its lag into loss

Status: fixed.

## Found by
A model that studied slow machines in the simulator.

## How it showed
In a storm among 9,600, a member of the most popular feeder was denied, although it ran every 1.12 s. Its own housemates had condemned it.
On real sockets, a process of 60 gateways with a twentieth of a core had 287 living gateways evicted, and 50 denials.

## Cause
A gateway whose process is far behind read only its newest 32 datagrams. The rest were dropped unseen, with its neighbors' tries and echoes among them. Trials allow for lag, but not for a loss of two in three that nobody knows of.

## Fix
It drops strangers' datagrams unopened, and still takes in its neighbors' tries, echoes, vetoes and verdicts. While it drops any, silence proves nothing to it, as on a full link. A host counts them as its socket's drops.
[Shorter turns, and word of the overrun through two messengers,](../overrun.md) keep the others from condemning it.

The storm among 9,600 now denies nobody, and evicts 1 of the living in place of 565. The real case then had 61 evictions and no denial. A process whose turns are over 1.5 s apart all the same [can still be denied](k24-mass-rejoin-at-full-size.md).

## Cost
A gateway that dies while its process is overrun is denied 20 s later, as before. But now all its neighbors know of the overrun, and from its first late turn.

## Tried in vain
To read all but the queries. The turns then came three times as seldom.

## Test
`TestACrowdOnASlowProcessGetsNobodyEvictedAndIsMostlyAnswered` had 52 evictions before. `TestAnAlarmGetsNobodyInASlowProcessEvicted`.
