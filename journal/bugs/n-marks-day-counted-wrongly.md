# The mark's day ended early for a newcomer, and never under a daily fall

Status: fixed.

**Found by** a model reading the census.

**How it showed.** In unit tests, a newcomer that had waited a day lost its mark as it joined. In a fleet that had shrunk, a fall of a quarter each night kept the mark for good.

**Cause.** The day ran from the start, not the join. Each fall began it again.

**Fix.** A wait for the first join takes five minutes off the day at most. A level that has been regained for a day becomes the fleet's size at the next fall.

**Cost.** None. A restart forgets that level.

**Test.** `census/fall_test.go`.
