# A second address that was not routed isolated a gateway

Status: fixed.

## Found by
A model that tested the core on real agents.

## How it showed
A gateway's interface gained an IPv6 address that the kernel preferred as the source, and that was not routed yet. The fleet went on finding it at its first address. But it lost all neighbors, and still refused its own clients after 95 s, in 2 runs of 2. No answer was wrong.

## Cause
Datagrams leave from the kernel's choice, so their echoes go to the dead address. An isolated gateway tries its other interfaces, but no other source on the same one.

## Fix
An isolated gateway first tries its own address as the source, if that is still on the usual interface and the kernel prefers another. Like any other uplink, it goes back to the kernel's choice once that works.

## Cost
Where that does not help, the other interfaces are tried 4 s later.

## Tried in vain
On paper: trying each address of the interface. After any outage, a gateway with two working addresses would have moved half of the time.

## Test
`TestASecondAddressThatIsNotRoutedIsolatesNoGateway`, on real agents.
