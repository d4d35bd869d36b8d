# New watches kept an old one from ever asking

Status: fixed.

**Found by** a model testing the clients, on real agents.

**How it showed.** While clients kept opening short watches of one feeder, a watch of a higher one stayed `synced` with all up, after its district had died.

**Cause.** Each new watch has its members asked again. Questions went out in id order, from the lowest each time, so the limit never reached the higher feeder. Its sample was never sent, and so never missed.

**Fix.** Questions for a new list rank behind those that keep a list true, and each rank goes on where it was stopped. A range that nobody has been heard from for 10 s is stale in any case.

**Cost.** None.

**Test.** `TestNewWatchesStarveNoOldOne`.
