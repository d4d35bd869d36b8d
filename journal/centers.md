# A control center's lookups

## The problem

One agent with a large budget stopped at 11,000 lookups a second. Each was a search of its own, and they left through the same few gateways at the edge of its views, which have default budgets.

## What stands

A gateway with over twice the default budget is a center.

- Its lookups of one id share a search. Each waits for the next round, so its word is still given after it began. An id costs one call a round trip at most, and is called directly while lookups keep coming.
- Its first hop is the subject's best kin, which the hash spreads over all that it knows, and never a cousin.
- Nobody sends copies or asks for receipts above 600 requests a second, whatever the budget.

We first let any origin share from 30 requests a second. Going by the budget leaves the default gateway exactly as it was.

## Remembered addresses

9693a00 also keeps a capped table of the addresses that answered directly, each used once until it answers again. The next commit takes it out.

| `one-center` at 1,001, first 6 s of 20,000 lookups a second, two seeds | Live p50; p99, ms | Bytes a lookup | Links over 100% |
|---|---|---|---|
| Before | 371; 1,632 | 570 | 8 |
| Shared searches | 84; 195 | 114 | 0 |
| With the table | 75; 145 | 104 | 0 |

Its 45 lines do not fit under the core's cap. It should matter more in a large fleet, where few ids are in a center's views, and for feeders, which it calls at once. Neither was measured.

## Results

`one-center` runs that load for a minute. The others have default budgets and field links.

| Where | Gateways | Lookups a second | Live p99 | Gave up |
|---|---|---|---|---|
| Simulator, four fresh seeds | 1,001 | 20,000 | 0.20 to 0.31 s | 0 |
| Simulator | 8,000 | 20,000 | 0.51 s | 0 |
| Real processes, through HTTP, on 8 cores | 400 | 8,000 | 0.48 s | 0 |
| The same | 400 | 20,000 | 10 s | 36% |
| The same, with the table, and the machine saturated | 1,001 | 20,000 | 10 s | 29% |

So real processes miss. They deliver about 13,000 a second with cores to spare, and the rest wait outside the core, past their timeouts, which the checker counts against P1.
The lab pipelines 400 requests on a connection. We guessed at the door's memory for questions, but with four times as much 30% still gave up. The cause has not been traced.
