# Garbage among slow links and small budgets can outlast the bound on repair

Status: open.

## Found by
Models that ran the simulator's searches.

## How it showed
`open/garbage-on-small-budgets` was not repaired after 91 s in 4 of 6 replays.

## Cause
A gateway that may send 8 datagrams a second had 50 to 120 short replies waiting, mostly calls for others. Its confirmation of a hand-off waited behind them.
By then the offer had been repeated with a new nonce, so the confirmation counted for nothing. Each repeat also probed that gateway, which kept it busy.

## Fix
In part. An offer that is repeated unchanged keeps its nonce. That alone hardly helps this case, which missed the bound in 4 replays of 8, against 5. Such a gateway still spends most of its budget on lookups and calls for others.

A confirmation now also skips a long queue. That had to wait until word of a tie ended promptly after a heal. The case then missed the bound in 2 replays of 8, against 5 before both changes, and two more idled at 407 and 431 bytes a second.

Pleas and testimony then took over a quarter of what that gateway sent, ahead of the echoes that would have ended its doubts. On a budget of under a quarter of the default, they now wait in three passes of four while repair is behind.
Repair then took 65 s in the mean of 12 replays, against 79. To send only the echoes first took 87.

The case still fails 4 replays of 12, as it does on 0.6.1: one misses the bound, against two, and three idle at 459 to 701 bytes a second. The idle traffic was not traced.

## Test
`contact/handoff_test.go` has the fixed part. `TestRepairAndWatchesKeepTheirBounds` is marked to fail.
