# A batch of leaves jammed a narrow link

Status: fixed.

## Found by
A model testing under stress.

## How it showed
With certificates, on 64 kbit/s, a batch found 0.9 leaves a second, against 11 for plain lookups.

## Cause
At least 32 lookups were always under way. Each answer brings a certificate, so they overran the link's queue, and were asked for again.

## Fix
Each second in which the link was over three quarters full halves the window, down to 4. Any other lets it grow by a quarter. The same batch then found 10.8 a second, against 12.1.

## Cost
2,000 members on a simulated 64 kbit/s took 45.0 and 46.9 s, in place of 42.5 and 42.7. On 1 Mbit/s nothing changed.

## Tried in vain
Nothing.

## Test
`TestABatchKeepsFewUnderWayWhileItsAnswersFillTheLink`.
