# One radio in six took its link for fast, for good

Status: fixed.

## Found by
A model that traced the refusals of `slow-radio` at 1,000, on seeds 39101 and 39102.

## How it showed
155 of 1,000 radios of 128 kbit/s sent at the full budget. Each range that one of them asked lost half its datagrams, and feeders were refused for 10 s in a calm fleet.

## Cause
While all start at once, repair leaves the budget room for only 8 to 13 cars of a train. Those fit a radio's queue, and their slope is lost in the jitter, so the train met no limit. A fast link is not measured again.

## Fix
A reading that says fast, or raises the rate, counts only if the cars that passed would have filled three quarters of the queue at the rate believed, or of a whole train. Otherwise the next train follows as after a lost one.

All 1,000 then knew their rate. On the two seeds, 280 and 282 requests gave up before, and 95 and 132 after.

## Cost
A fast link that starts among many sends a further train or two, of 8 kB each.

## Tried in vain
Asking for enough to fill the queue at the new rate. A busy link that had widened then stayed at 244 kbit/s.

## Test
`TestRadiosThatStartTogetherLearnTheirRate`.
