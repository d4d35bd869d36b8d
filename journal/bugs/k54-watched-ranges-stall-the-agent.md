# Watches of many ranges stalled the agent until the fleet denied it

Status: fixed.

## Found by

A model testing the outage record. A model testing for hangs and leaks.

## How it showed

230 watches of 256 prefixes, and one reader of the outage list, stalled the agent for up to 14 s, and took it past 64 MiB.

## Cause

The ledger kept a span for each of 59,000 ranges, and walked them all for each event and each range asked. The core's events took the ledger's lock under the node's mutex.

## Fix

Nothing under the node's mutex touches the ledger any more. It posts to a queue, which another goroutine enters in order, and which readers flush first. What many watches hear of one gateway is entered once.
Beyond 1,024 open spans, a watch of several ranges gets no more. Its events are still recorded and witnessed. Work over many ranges goes by their union.
The case then peaked at 38 MiB, with no stall and no denial.

## Cost

A range that got no span is not vouched for in the outage list, until its picture is asked for or a wider watch covers it.

## Test

`TestTheProtocolNeverWaitsForTheLedger` in runtime/node, and `TestManyRangesTakeBoundedRoomAndLeaveSomeForPictures` in runtime/ledger.
