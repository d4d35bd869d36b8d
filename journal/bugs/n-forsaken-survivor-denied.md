# A survivor was denied while its only finder waited

Status: fixed.

**Found by** `fernlab jams --seed 720309`, one of 500 seeds.

**How it showed.** Six scattered gateways of 52 were cut off together. From 6.3 to 7.8 s later, they denied one of their own, which breaks P8. The answer that was read was marked `partitioned`.
That scenario denied on 65 of 100 seeds of the network, and on 4 of 8 with release 0.5.0. Load has no part in it.

**Cause.** Two of the six had lost all their neighbors, and only one of those could find the other, through a dead neighbor's view. It could not tell the silence from its own outage, and so put off its repair for 6.5 s.
Others had called it within a second. It answered, but did not want them while its neighbors stood, so it asked for no echo, and only an echo proves a link.

**Fix.** A gateway whose neighbors are all silent challenges whoever calls it. The scenario then denied on 0 of 40 seeds, and its form without load on 0 of 30, against 6 of 8.

**Cost.** One echo for each such caller. One seed of the scoreboard at 300 was the same but for `fades` and `sites`, which gave up 1 and 21 requests, against 1 and 23.

**Tried in vain.** Nothing.

**Test.** `TestSurvivorsThatLoseAllTheirNeighborsAreNotDenied`.
