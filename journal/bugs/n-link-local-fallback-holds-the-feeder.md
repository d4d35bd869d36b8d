# A gateway that fell back to 169.254 had its feeder refused again and again

Status: fixed.

**Found by** a model testing the fixes for addresses, on real agents.

**How it showed.** From 35 to 75 s after three gateways lost their leases, their feeders' ranges were refused 5 times, for 3 s each.

**Cause.** Former neighbors echoed its probes. So it kept them, relearned its old address from their old views, and vetoed its own denial with each call.

**Fix.** A neighbor's probe from a link-local address is only told that the address cannot be reached.

**Cost.** When a link-local bench gains other addresses, a gateway that is left behind needs a verdict before it calls anew.

**Test.** `contact/confined_test.go`.
