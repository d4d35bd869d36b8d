# The one gateway of a blocked district that reached the rest denied them

Status: open. The script passes, and about 1 run in 200 of the new search shape still denies.

**Found by** a model checking the recorded history of real agents.

**How it showed.** Of a district of 30, 29 were blocked from the other 90. The 30th denied healthy gateways that it reached directly, unmarked, in 2% of requests.

**Cause.** A verdict rests on helpers that would have reached the suspect. Here only one could, and hundreds of edges were relayed through its one budget.
So both sides reached false verdicts and gained tenure by them, and the origin took anybody's denial.

**Fix.** A bridge knows what it is: it vouches for five suspects to five accusers within a fade, or spends a quarter of its budget on relays that are flagged as crossing a block.
It tells those within three hops, in a new byte of Suspect. While that word stands their tenure does not grow by silence, and the bridge takes no denial of an id in its roster.
A report also says if its sender is cut off: see [K8](k08-first-denials-of-a-cut-unmarked.md).

**Cost.** While a bridge is overloaded, and for up to 20 s more, requests near it about a gateway that dies meanwhile get retry. See also [the measured costs](../denial-costs.md).
The bridge itself refuses about 85% of its own requests in the simulator, as it did before.

**Tried in vain.** These took storms and plain cuts for walls. None was committed.

| Sign of a bridge | What went wrong |
|---|---|
| It relays datagrams of gateways that it has just relayed to | Every denial on the small side of a plain cut was refused |
| The same for pairs, and only if it has lost few neighbors itself | 17 to 29% of the large side's denials were refused |
| Vouching, also near slow links | Mixed links gave up 3,285 requests in a storm, against 78 |
| Flagged relays as a share of the budget alone, to peers that may have died | 711 against 98 |

**Test.** `TestTheOneGatewayOfADistrictThatReachesTheRestDeniesNoneOfThem`, `tenure/wall_test.go`, `search/opinion_test.go`, and `fernlab chaos --shapes bridges`.
