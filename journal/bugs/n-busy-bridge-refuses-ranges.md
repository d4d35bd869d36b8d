# Ranges that cross a busy bridge are refused

Status: open.

## Found by

Replaying a test that had passed by luck.

## How it showed

In `bridges` seed 100003, a district is blocked from all but a few gateways for 14 s, and goes on asking for wide ranges beyond them. Some range was refused for 10 s in 17 of 30 replays with a key, and in 27 with certificates. No answer was wrong.

## Cause

It has not been traced. With certificates, about one in twenty of the proofs that were asked for had not come after five demands, which suggests that the relays shed them.

The independent check's phase of the district was traced in the simulator, at 300 gateways. Nearly every range of the district's feeder is refused for the whole block. The outer end of the pair gets 855 datagrams a second, and may send 320:

| A second | For |
|---|---|
| 310 | Single ids, which each origin, collector and keeper asks it to search for |
| 250 | Relayed repair and queries |
| 70 | Inquests into gateways that run |

So a fix must cross the block once for a whole range, have one gateway ask for each id, and thin the relayed repair. None of that has been tried.

## Tried

A gateway that is asked for a proof which it lacks fetches it for the next demand: 13 of 16 replays still refused, and as many demands failed.

## Test

`TestRangesCrossABusyBridge` in lab/judge/chaos.
