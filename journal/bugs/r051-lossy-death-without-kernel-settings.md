# Without the kernel settings, a death on a lossy link holds its feeder for 16 to 19 s

Status: open.

## Found by
The model that measured [the cost of ARP](../arp-costs.md).

## How it showed
A gateway that has stated 25% loss dies. Requests about it and its feeder are refused for over 10 s (P9).

## Cause
Loss hits ARP too, so such a gateway [can be silent for 15 s while it runs](n-loss-hits-arp-too.md). Its verdict must wait for that.

## Fix
The package sets the kernel so that this cannot happen, and the wait is then 3 to 10 s. On other machines a shorter wait denies the living.

## Tried in vain
A narrow link that is full states its congestion as loss. With [a patch](../patches/r051-congestion-is-no-loss.patch) it says so, speaks up as a steady one does, and gets 1 s in place of 15.
In four simulated runs of `verify`'s mixed links at 300, late requests went from 10, 65, 20 and 8 to 9, 13, 36 and 0.
But a narrow gateway with 30% loss, whose own ARP failed for 10 s, was denied once in 40 times, against never. With the failure at its router, neither build denied it.

## Test
`TestADeathOnALossyLinkIsDeniedInTimeWithoutTheKernelSettings` is marked to fail.
