# A last link was forgotten if over 48 other peers were lost

Status: impossible. No gateway with bounded memory can keep every address. Up to about 1,900 are kept, across restarts too.

**Found by** a model writing the proof of convergence.

**How it showed.** A gateway's only living address missed its tries among many dead ones, and was never tried again.

**Cause.** Only 48 lost peers were kept, and silence does not tell a dead address from one that is out of reach.

**Fix.** Those for which there is no room go to a reserve, which takes what the other pointers leave of the cap. One is knocked on every 10 s, or at least twice a second by a gateway with no neighbor, which passes over them all within a minute.
The reserve is saved at the end of the peers file. Release 0.4.0 tries only the first 128 lines of that.

**What is left.** Given one more silent address than it can hold, a gateway must drop one, and that may be the living one.
On real agents with 200 dead addresses, a lone gateway found its link again in 18 and 72 s. With a neighbor, one pass over that reserve took 25 minutes. It now takes a minute for any gateway that warns `partitioned`.

**Cost.** About 9 bytes/s for a gateway that has a reserve, and from 180 to about 2,900 for a full one while it is alone or cut off. The peers file can reach about 120 KB.

**A second reader,** another model, confirmed the loss: P5 caps every table, a lone gateway has nobody to hand addresses to, and the disk would only move the cap.
The wait did not follow from that. A lone gateway took 16 minutes over a full reserve, within a budget that allows it in seconds. It now finds its link among 1,500 within 90 s.
The slow pass is kept, [after an address's first hour](r072-old-reserve-is-passed-slowly.md), for a gateway that has a neighbor and misses nobody, as in a fleet that was always this small, or on the large side of a cut. It cannot tell that it is apart, and junk would raise a whole fleet's idle traffic for good.

**Test.** `sim/lastlink_test.go`, where `TestALastLinkOutlastsMoreLossesThanATableHolds` is expected to fail.
