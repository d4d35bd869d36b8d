# A garbage pointer's address was given as the gateway's own

Status: fixed.

**Found by** a model testing the core, on real agents.

**How it showed.** After real ids were planted with their subnet's broadcast address, lookups gave that address. Once an origin listed itself at `127.0.0.1`.

**Cause.** An answer repeats the address that its question was sent to, so any that happens to deliver counts as proved. Go lets UDP sockets broadcast.

**Fix.** On Linux the socket may not broadcast. A gateway that knows another address for itself answers no query or subscription that came to loopback.

**Cost.** None.

**Test.** `TestASocketMayNotBroadcast` and `TestAGatewayWithAnotherAddressGivesNoWordAtLoopback`.
