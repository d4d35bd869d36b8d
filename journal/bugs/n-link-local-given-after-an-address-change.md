# The fleet gave a link-local address after an IPv6 address change

Status: fixed.

**Found by** a model testing the core, on real agents.

**How it showed.** After a gateway's IPv6 address was changed, or at its boot, lookups from other subnets gave `fe80::...` for good.

**Cause.** A new IPv6 address is tentative for a second or two, and Linux sends from the link-local one meanwhile. Neighbors on the subnet took that for a move, and the gateway settled on it.

**Fix.** No gateway is held at, or takes as its own, a link-local address of IPv6. One of IPv4 is treated like loopback, so a bench that has no other still works.

**Cost.** A gateway is silent for as long as its only address is tentative.

**Test.** `TestALinkLocalAddressNeverReplacesAnother`.
