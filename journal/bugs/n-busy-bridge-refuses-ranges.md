# Ranges that cross a busy bridge are refused

Status: open.

## Found by

Replaying a test that had passed by luck.

## How it showed

In `bridges` seed 100003, a district is blocked from all but a few gateways for 14 s, and goes on asking for wide ranges beyond them. Some range was refused for 10 s in 17 of 30 replays with a key, and in 27 with certificates. No answer was wrong.

## Cause

It has not been traced. With certificates, about one in twenty of the proofs that were asked for had not come after five demands, which suggests that the relays shed them.

## Tried

A gateway that is asked for a proof which it lacks fetches it for the next demand: 13 of 16 replays still refused, and as many demands failed.

## Test

`TestRangesCrossABusyBridge` in lab/judge/chaos.
