# The mark was missing on clones, ended early, or was false with dual-stack seed names

Status: fixed.

**Found by** models testing the outage record and the core, on real agents.

| How it showed | Cause | Fix |
|---|---|---|
| Clones of a bench image, at a site with no backhaul, denied the fleet unmarked | The bench's count of 2 excused their silent seeds | A count is disowned if the saved roster lacks this gateway, or most of its neighbors |
| A mark ended 30 s into a cut | Its 24 hours ran from an earlier fall, which had marked nobody | Each further fall of a quarter begins the day anew |
| Newcomers that reached everybody were marked | A name's AAAA record counted as a second, silent seed | A name counts by the IP version in which more of it answers |

**Cost.** A gateway on a cloned disk is marked while most of its seeds are silent, as one on an empty disk is. No format changes.

**What it does not cover.** A gateway that is off while the second fall happens goes on with the first one's hours. A bench that is moved whole, with its ids, keeps its count.

**Test.** `TestACountFromABenchDoesNotExcuseSilentSeeds`, `census/fall_test.go` and `contact/names_test.go`.
