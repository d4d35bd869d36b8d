# A hub with 10,000 dead pointers drained none for 200 s

Status: fixed.

**Found by** a model testing the core on real agents, with planted pointers.

**How it showed.** The gateway with the highest id took no new neighbor, and held its garbage for 243 s. The bound, with a sole holder's allowance, is 153 s.

**Cause.** Ids beyond the end of the line have no heir, so the hub must try them all. Each got six tries, by turns, so none was given up before nearly all had been sent.
The table was over its cap all that time, and refused every caller and hint.

**Fix.** An overfull table has 256 such challenges open at a time. A wanted caller or hint takes the place of a candidate that has been sent its last try, so the table does not grow.
Once the lost set is full, a hub gives those that it cannot hand on three tries, or more under loss, and calls no helpers for them.
On real agents the tables are exact within 10 s, and drained after 132 s.

**Cost.** Amid such garbage a live pointer misses its tries about once in 15,000 on field links, and is then only knocked on. At 30% loss [it needs many such knocks](n-hub-drops-a-lossy-pointer.md). In an overfull table its first try may wait until the nearer ones have had theirs.

**Tried in vain.** Three tries only above the cap left the last 1,664 to take a minute, and missed the bound.

**Test.** `TestAHubFullOfDeadPointersTakesANeighborAndDrains`.
