# Without the kernel settings, a death on a lossy link holds its feeder for 16 to 19 s

Status: open.

## Found by
The model that measured [the cost of ARP](../arp-costs.md).

## How it showed
A gateway that has stated 25% loss dies. Requests about it and its feeder are refused for over 10 s (P9).

## Cause
Loss hits ARP too, so such a gateway [can be silent for 15 s while it runs](n-loss-hits-arp-too.md). Its verdict must wait for that.

## Fix
The package sets the kernel so that this cannot happen, and the wait is then 3 to 10 s. On other machines a shorter wait denies the living, so none was tried again.

## Test
`TestADeathOnALossyLinkIsDeniedInTimeWithoutTheKernelSettings` is marked to fail.
