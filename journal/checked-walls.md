# Walls that the accuser checks: the design that lost

Two replacements for word of a wall were built side by side. This one lost to named vetoes. [Its patch](patches/checked-walls.patch) applies to 0f57904e, and has no tests of its own.

## The idea

A named veto protects only a bridge's neighbors. 0.5.0's wall also protects a gateway from a denial that leaks back across the bridge, and 0.5.0's neighbors need it anyway.
So keep that doubt, but have it proved. A bridge names a few gateways that it hears to one accuser, who tries them itself. One that stays silent is vetoed by name.
Two prove a wall, and then the gateways that were lost with them are not denied either. One that has echoed directly since is on this side, so its later death is answered.

## What was tried

Denials are runs of [the weak bridges](weak-ways.md), in which 0.5.0 denies in 6 of 150. Storms have 300 gateways, and one seed each, so give-ups may be off severalfold.
With no word at all, `fades` gave up 20 and `mixed-storm` 38.

| Proof of a block | Denials | False walls | `fades`; `mixed-storm` gave up |
|---|---|---|---|
| Everybody who is told tries three times, and passes the word on if that fails | 1 of 150 | Fleet-wide in both. The tries swamp the one that is tried, so they fail | 137; 308 |
| Only the first accuser tries, for 1.5 s, on sound links | Not run | Fleet-wide in both. Two that were just heard then die | 89; 133 |
| and the bridge must hear it again meanwhile | 1 of 100 | In `fades` and `sites`. One that has just returned has no budget to answer | 304; 127 |
| and such tries are answered first | 11 of 150 | None in four storms | 30; 115 |
| and a weak bridge names more, to both sides, and four silent ones need no second hearing | 5 of 150 | Fleet-wide in one `mixed-storm` of two | 37; 97 |
| and a weak bridge's whole view is passed on unchecked | 4 of 150 | Everywhere, with six times the bytes | Not run; 553 |
| **The patch:** the fifth row, with the second hearing always, and all of 0.5.0's waits | 3 of 150 | Not counted | Not run; 141 |

All but the first and last rows had 0.5.0's waits for relays and for detours in large fleets taken out. A weak way to one gateway was easy: the fourth row denied in 0 of 600, against 0.5.0's 8.

At 1,000 gateways, on seed 4401:

| Gave up | 0.5.0 | The patch | Named vetoes, as they stood then |
|---|---|---|---|
| `fades` | 16,759 | 3,650 | 269 |
| `sites` | 16,593 | 832 | 237 |
| `cuts` | 16,446 | 686 | 98 |

On the same 150 runs with weak bridges, the vetoes denied in one.

## What it showed

- **A doubt that is wider than its names needs proof, and no proof is both quick and sure.** A sure one crosses the weak link twice, and comes after the verdicts. A quick one is false somewhere in every storm, and then spreads.
  A named veto needs none, since a false one holds up only a gateway that has just been heard.
- **Asking at the time of a denial cannot work alone.** This was reasoned, and not built. One that has gained an id's range never saw its view, and knows no witness to ask. Those who hold a bridge's view need not have that id in range.
  So word must be pushed from the bridge's side.
- **Waiting for a slow witness to drop the suspect from its view is no quicker than a timer.** That takes the same path as word of life, and its own trial besides. This too was only reasoned.
- A bridge that distrusts denials on its first two disputes costs `mixed-storm` about 70 give-ups at 300, since slow radios accuse the living all the time.
