# Some searches miss their repair, and other refusals are as they were

Status: open.

## Found by
Models, with the fault searches and the scoreboard. [The leads](leads.md) have the seeds.

## How it shows
- A fleet of small budgets can need over 90 s to repair after garbage (row 61). Seed 83000228 still does.
- A watch on a narrow link can stay stale past 30 calm seconds (row 68). Seed 99002397 still does.
- Crowds on narrow links, storms in weather and loaded small fleets refuse requests (rows 49, 50, 63 to 67 and 75), and repair grows faster than log² n above 4,000 gateways (row 62).

## Tried
Nothing: there was no time after the wrong answers. That also goes for rows 48, 51, 52, 54 to 60, 69 to 73, 85, 86 and 94 to 102, of which most have pages of their own.

## Test
`TestTheSearchesOpenSeedsKeepThePromises` has the first two. The third has none, since those runs take minutes.
