# A second address that was not routed isolated a gateway

Status: open.

## Found by
A model that tested the core on real agents.

## How it showed
A gateway's interface gained an IPv6 address that the kernel preferred as the source, and that was not routed yet. The fleet went on finding it at its first address. But it lost all neighbors, and still refused its own clients after 95 s, in 2 runs of 2. No answer was wrong.

## Cause
By reading, datagrams leave from the kernel's choice, so their echoes go to the dead address. An isolated gateway tries its other interfaces, but no other source on the same one.

## Fix
None yet. `NextUplink` could try each source of an interface.

## Cost
None.

## Test
`TestASecondAddressThatIsNotRoutedIsolatesNoGateway`, which is marked.
