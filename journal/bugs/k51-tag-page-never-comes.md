# A range with a tag never got a page on a slow link

Status: fixed.

## Found by
A model testing the clients and connectors.

## How it showed
From an agent on 64 kbit/s, a feeder of 160 with long profiles was refused 19 times of 19, in a calm fleet.

## Cause
A page is an unbroken run from its first member, but a batch asks first for all ids whose hash begins with 0. When half the page did not fit the time, a first member with bit 1 was never asked.

## Fix
`Records` asks in id order, also when it asks again after a refusal.

## Cost
Its lookups share fewer datagrams. That was not measured. Other batches keep their order.

## Tried in vain
Nothing.

## Test
`TestABatchInOrderAsksForTheLowestIDsFirstAndAgain`.
