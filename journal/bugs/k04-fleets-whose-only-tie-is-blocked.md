# Two fleets whose only tie is blocked deny each other

Status: limit. The cases that leave evidence are fixed. In the rest, no datagram of either fleet reaches the other.

**Found by** the fault search, and on real agents by a model checking the recorded history.

**How it showed.** One gateway's seed was the only pointer between two fleets, and no datagram passed between those two. Each fleet denied the other with no mark.

**Cause and fix.** In wide seed 28053165 the gateway heard nobody, but others heard it and could have reached its seed. Its knocks now lend them that address.

On real agents, two newcomers had each other and one member for seeds, and were blocked from that member. One silent seed of two is not most, so they marked nothing.
A fleet of up to 16 that was founded without one of its seeds is now marked until that answers, for a day at most. A flag in Standing tells its later members.

**Cost.** A new fleet that small, with a seed that is simply off, is marked too, until the seed starts or `seed` or `expect_gateways` is set. A larger one is taken for a new fleet that lacks a seed: nothing that it receives tells the two apart.

**What is left.** Five seeds were played again with the victims' fleet stopped. The deniers received the same messages at the same times, up to the denial, and there the denial is right.

| Seed | Deniers | Stopped in the second run | Messages, all the same |
|---|---|---|---|
| 29097895 | g3 to g5 | g0 to g2, at 0 s | 3,332 |
| 29026065 | g4 to g7 | g0 to g3, at 0 s | 2,091 |
| 29080009 | g3, g4 | g0 to g2, at 0 s | 2,253 |
| 91618538 | g1, g2 | g0, at 19.2 s | 2,493 |
| 80058150 | g0, g8 | g2 and g17, at 14 s | 6,869 |

Another model confirmed that on the mended core, with four seeds of luck for each of these, their shrunk cases and wide seed 41000693: the datagrams were the same to the byte and the nanosecond. Without the block they differed.

**The checker** now takes a seed or remembered address for no link while its holder can send neither there nor to anyone in its own overlay. That covers all but 80058150, where the holder is heard and one of its seeds is silent.
To excuse that would also excuse [a fleet founded behind a blocked seed](k01-second-fleet-behind-a-blocked-seed.md), so it still counts. So does 91618538 where the holder has yet to evict its neighbor: 2 replays in 20.

**A second reader,** another model, confirmed that the denials cannot be avoided: a gateway that refused them would refuse for good where the others are off, which breaks P4. It also asked whether they could at least be marked.
Wide seed 320001151 is of this kind too, with a planted pointer for the tie. In 80058150 they are marked. In 91618538 the deniers have no silent seed, no lost peer and no size, so nothing could prompt a mark.
One case is a choice and no impossibility: a site of over 16 in which a gateway has one silent seed and one that answers. To mark that would mark every large fleet that first starts with one seed down, for a day.
A site of any size is now marked if a gateway [had reached none of its seeds](n-site-loses-its-mark-with-its-tie.md), even where another founded it without waiting.

**The two runs** for what is left. In the first, fleet A runs, and every datagram between it and fleet B is lost. In the second, A is off. B receives the same in both, and in the second it owes not-found.

**One way.** Those that hear another fleet [doubt its ids](../merges.md) for some seconds after each knock, but knocks come 20 s apart. To keep the doubt would refuse those ids, and the ranges around them, for as long as the block lasts.
So the word is now remembered for 90 s, until the roster has its ids, and answers that leave them out are marked `partitioned`. No other answer is. A fleet of over 32 is named by a sample, and its stretch is marked only by a fleet that is no larger.
`TestAFleetThatHearsAnotherOneWayMarksItsDenialsOfThatOneOnly` follows that for three minutes. A fleet of over 400 with one tie knocks more seldom than that, and leaves gaps.

**A site of over 16, built.** [The patch](../patches/k04-fleets-whose-only-tie-is-blocked.patch) lifts the bound. New fleets of 24, 60 and 200 that started with one of four seeds off were then marked at every gateway, where none is now, and would be for a day.
Where only one gateway had the silent seed, 21, 44 and 83 were marked, since that word goes two hops. Those runs are the blocked site's too, so each mark gained there is a false one in a healthy fleet. It lost.

**Checked by a second reader, a model.** The proof holds for the fleet that is called: it has no seed, size or datagram that differs from a calm fleet's. The caller's fleet has a silent seed, so its missing mark rests on [the pair of runs for a new site](r023-site-without-its-fleet-is-unmarked.md).
Neither covers a fleet that is heard one way, whose denials are marked. One saved case denies on its one seed, and the other may in 6 replays of 20.

**Test.** `TestASiteThatFoundsAFleetWithoutOneOfItsSeedsIsMarkedUntilThatAnswers`, and the case `only-tie-is-deaf-and-keeps-its-seed-to-itself`. `TestABlockedSeedIsALinkUnlessNobodyHearsItsHolder` bounds the checker's rule. `TestFleetsWhoseOnlyTieIsBlockedDoNotDenyEachOther` is expected to fail.
