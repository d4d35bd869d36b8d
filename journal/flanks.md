# Flanks: a doubt about a stretch of ids

## The problem

A hold names nobody. A false one delays every death in the fleet, so it needs witnesses, deadlines and exceptions, and each of those makes it late or short in a true block.
Behind one pair in bad weather, a keeper with one or two losses denied them with no hold at all, or its holds ended before the tie came. All figures are simulated unless they say otherwise.

## What stands

1. **A gateway that runs out of direct reach is *hidden*.** One witness's first word is enough. It spreads only among those with a loss in the same stretch of ids, and holds those losses until a gateway in between answers directly. A false word costs one try. It holds no loss from before that gateway's last direct answer.
2. **Among poor links, a loss waits for a direct answer from each side,** since that word comes after the verdicts there. The wait ends after 5 s in a storm that is under way.
3. **A loss is dated no sooner than 3 s before it was presumed dead.** A neighbor that states seconds of slack gets its first tries seconds apart, and chance had taken those up to 7 s before the block. That was the cause in two of four denials that we traced, and it mended a third.
4. **Lag has [rules of its own](bugs/s-district-beside-lag-is-denied.md).**
5. **A fleet of up to 16 has no flanks.** In one script of six gateways that keep restarting, 8 of 60 replays had a refusal before flanks, 16 with them, and 13 now. That is within chance.

The nameless holds, holes and stranding stay. Each way of cutting them denied the living somewhere: without the holds, 33 of 48 districts behind a slow pair, and 6 of 20 scattered ones.

## Denials

`fernlab chaos --vary districts` draws these families. Forty of each 64 came from the scripts that it was written after. The fleets of this table guided the work.

| Fleets that deny | Before | The first two rules, and [the train](bugs/s-block-passes-for-a-narrow-link.md) |
|---|---|---|
| A pair in bad weather, of 64 | 23 | 4, and 1 with the third rule |
| A block that grows around two deaf gateways, of 64 | 6 | 0 |
| A restart behind a lossy pair, of 64 | 9 | 0 |
| A busy district, of 24 | 2 | 0 |
| A slow pair, a scattered block, or deaf gateways, of 40 each | 0 | 0 |

As it stands, none of 200 fresh fleets denied, 20 of each family. They had 205 refusals, of which `grows` had 95 and `frugal` 74.
Of 200 fresh `walls`, none denied and 34 had a refusal, against 1 and 31 before. Of 30 fresh `ties`, none denied.
On real agents, the scripts for a busy district, bad weather, a growing block and a restart behind a lossy pair each passed in five runs of five, and their controls passed too. The machine was busy meanwhile.
In bad weather a quarter of their requests got `retry`, and behind the growing block over a third.
Not played: 5,000 fresh runs, 40 replays of each saved case, fleets of mixed releases or with certificates, and the 2,500 replays of [the way that fades](bugs/k03-one-slow-way-left.md).

## The price

Means of seeds 301 to 305 at 300 gateways, with attempts of 3 s. The last column has the other changes of the same days too, above all [those for slow machines](slow-machines.md).

| Gave up (marked) | Before | The first two rules | As it stands |
|---|---|---|---|
| `fades` | 0 (0) | 4 (2) | 3 (1) |
| `sites` | 32 (459) | 32 (494) | 45 (487) |
| `cuts` | 1 (521) | 3 (514) | 1 (526) |
| `storm-weather` | 54 | 67 | 69 |
| `mixed-storm` | 9 | 13 | 11 |
| `storm` | 0 | 0 | 0 |
| **Sum** | **96** | **119** | **129** |

No storm had a false denial. One `mixed-storm` of the last column had a violation, which was not read. Bytes rose by up to 8%, and the p99 of `fades` and `cuts` by 1.5 and 0.9 s. `storm` kept its 2.4 s.

Five seeds at 1,000 were not played. On seed 401 there, with the first two rules, the five gave up 22, 62, 7, 198 and 74. Two rows were played again after the third rule, and gave up 5 and 26. So one run says little.

## What lost

| Variant | Result |
|---|---|
| Probing a suspect's other neighbors, in place of flanks | 15 of 28 fleets in bad weather denied, against 16 |
| The second rule alone | 9 of 28 |
| The first without its date | `storm-weather` at 300 gave up 202, against 55 |
| A view that still lists the lost one counts as word of it | No denial, but 1,145 gave up there |
| The second rule on good links too | The p99 of `storm` went from 2.4 to 3.2 s |
| A loss is dated by its last Sync, if it had named a cause | The four denials stayed. It had sent none |
| A hidden gateway is no flank for one that others ask about it | The same four. The accusers had given it up by then |
| A side that is cut off waits while a slow neighbor lists the far side ([patch](patches/small-side-waits-for-slow-views.patch)) | 6 of 74 fleets with a small budget denied, against 5 |

No flanks are tried for a loss that a veto, a hole or a tie holds anyway, since the nearest flank is often the bridge. In `TestMostRangesCrossABlockBeforeItsWaysAreNamed`, 16 shifts had 46 late ranges before flanks, 70 with them, and 65 with that. So the test's own seed, which had failed, mostly passes again by luck.

## One rule for holds

`veto/signs.go` began a hold in fourteen places. It now only gathers evidence, and `rule` in `veto/evidence.go` makes a deadline and a reason of that. 48 fleets gave the same counts of denials and refusals before and after.
The scoreboard prints how many holds each reason began or lengthened. A whole storm of 1,000 has only 4 to 40, and each holds most of the fleet.

## What the dead wait for

We counted a keeper's looks at a gateway that had been dead for over 7 s, while somebody asked for it, and what kept it from denying. This is seed 401 at 1,000, in thousands of looks, with the first two rules.

| | A hold alone | Flanks alone | Both | Own trial | Outside its tenure | Holds were begun for |
|---|---|---|---|---|---|---|
| `fades` | 36 | 2 | 0 | 0 | 13 | as-way 3, detour 1 |
| `sites` | 48 | 2 | 0 | 6 | 44 | answer 5, as-way 4, detour 2 |
| `cuts` | 3 | 6 | 2 | 0 | 154 | as-way 3, answer 1 |
| `storm-weather` | 48 | 50 | 36 | 3 | 48 | slow-suspect 5, slow-witness 2, as-way 2, detour 1 |
| `mixed-storm` | 34 | 4 | 8 | 14 | 13 | slow-witness 18, slow-suspect 13, poor-witness 5, as-way 2 |
| The phase of trouble, four fleets of 200 | 43 | 0 | 1 | 39 | 5 | slow-witness 21, poor-witness 12, and 22 others |

## To try next

None of these was built. [A later page](second-word.md) prevents most of the false signs instead.

- **End the hold of a way by evidence.** In `fades`, a relay begins it 0.7 to 1.7 s after a wide fade has ended. Without that one reason, no other hold began, and the p99 went from 6.6 to 4.4 s, on one seed. In `sites` it gained nothing. Tell it only 2 s ahead, and lengthen it while the relayed datagrams go on. That needs no new field.
- **A hold that has all but ended still holds later losses for its whole length.** In `sites`, four began 8 s after their date, with 0.2 to 0.7 s left.
- **Clear a lone loss.** If each of its own neighbors answers a direct try, and is neither swamped nor narrow, it is no part of a block, and no hold need keep it. That aims at the phase of trouble.
- **Quicker word in bad weather.** In the fleet that still denied, the inner end heard across at 8.7 s and a far neighbor got its relayed datagram at 10.7 s. But word of it as hidden began only at 12.1 s. A suspect's relayed datagram could count at once.
- **Fleets that converge in bad weather keep a ceiling** of about 10,000 bytes a second on links of 1 Mbit/s, and state seconds of slack. Their first accusations came 5 to 6 s into a block.
