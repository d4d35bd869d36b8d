# After a merge, a complete range left out a running gateway

Status: fixed.

**Found by** the fault search (wide seeds 30063819 and 28085080). A model traced it, and wrote the fix.

**How it showed.** Two fleets merged, and a complete range lacked a gateway that had been acknowledged 22 s before.

**Cause.** The other fleet's rosters were short, and so showed no digest. A neighbor with no digest was ignored, so nothing was pulled from it, and rosters that lacked its fleet stayed trusted.

**Fix.** A roster is not trusted while it has a new, acknowledged neighbor that has shown no digest, and it pulls from that one.

**Cost.** None in [the measured costs](../denial-costs.md).

**Tried in vain.** Giving the sign of a short roster from an untrusted one mended one case, and took the other from 10 denials in 200 to 14.

**Test.** `roster/stranger_test.go`, and the cases `merged-rosters-*` and `signs-lapse-*`.
