# A lookup passed a gateway twice, and a settled fleet kept knocking

Status: fixed. The third part, a status that did not name its cause, could not be made to recur.

**Found by** the independent check (the loop and the status), and the fault search (the knocks, seed 29082672).

| How it showed | Cause | Fix |
|---|---|---|
| Just after garbage, 1 traced lookup in 6,000 went back to its first hop | Junk in a gateway's stored bits made two gateways each take the other for closer kin | The hop that is chosen, and the gateway's own place, are checked against bits derived afresh |
| A settled fleet sent over 400 bytes a second, in 10 replays of 60 | A lost peer whose id answers at another address stays lost. Each echo of that gateway, as a seed, started the knocks of the whole outage anew | That happens once for each lost peer. 0 replays of 60 |
| A flapping gateway never warned `link_outage`, and a blocked one never `relayed` | Not found. Both were last seen before 0d917d4 | None. A test now demands both |

**Cost.** Two more hashes for each hop.

**Tried in vain.** Nothing. Skipping the hops that a query has marked as passed was not tried: a mark is one bit of 32, and a false one would make a gateway take itself for the best kin.

**Test.** `TestJunkInStoredBitsMakesNobodyCloserKin`, the case `seed-echo-restarts-the-knocks-of-an-outage`, and `TestTheStatusNamesAFlappingLinkAndABlock`.
