# Every gateway of an overrun process gets its turn

## The problem

In a storm at 60,000, the gateways of one slow machine were evicted 965 times and denied 40 times, though [turns are cut short](overrun.md) there. The simulator, whose line is fair, did not show that.

That machine's profile showed who had had the time. The loops' lines had 23% of it, clients 38% and the keepers of the disks 11%. Any turn that is late first reads the socket, and then runs the core. Go shares a thread evenly among goroutines, so each request took a whole turn out of line, and gateways with no client waited for all of those.
The loop also began each pass with whole turns, until that pass had lasted half a second. Those went to the same first seats each time. And a late turn read its share of the socket twice.

## What stands

1. **A pass that follows a long one has short turns from its start,** and a turn reads once.
2. **Requests and saves wait in line** once the lag is a second. A request gets its turn half a second before its deadline in any case.
3. **A loop foresees a long pass** from its pace so far, leaving out the longest step. If that comes to a second, turns are cut short at once, and each gateway states that wait as its lag. One false alarm is a round of whole turns, and those who had theirs first used to say that all was well.
4. **A gateway that skims takes in relayed word, tests of the direct way, and the roster's messages.** It had dropped the answers to its own tests, so each relay that lag had brought in stayed, and passed for a block.

The third is the housemates' shared lag of the review, for one loop. It only ever lengthens what a gateway asks for itself.

## Each change on real sockets

`scripts/throttle.py`, with 600 gateways. Each cell is one run: living evicted; requests that gave up, of about 9,600. Runs of a column were mostly side by side, on a busy machine.

| Share of a core, seed | 5%, 5 | 5%, 4 | 5%, 6 | 3.5%, 4 |
|---|---|---|---|---|
| Before | 121; 1,289 | 36; 653 | 15; 1,374 | |
| The first alone | 17; 1,474 | 7; 779 | 0; 658 | |
| The second alone | **499; 1,703, and 139 denials** | | | |
| The first two | 0; 577 | 0; 717 | 2; 1,072 | |
| And the fourth | | | | 88; 1,839, and a denial |
| **All** | | 0; 741 | 0; 806 | 15; 1,373, and a denial |

The run of the second alone was not traced or repeated. So evictions fall clearly, and what gives up falls by less than luck can explain. A tenth of that fleet has no time for its clients in any case.

## In the stand-in

Its line was always fair, so only the last two can show. These are 1,200 gateways, 60 to a core, with `--worst 0.78`, on seeds 21 and 27.

| | Living evicted | Gave up | Longest wait, s |
|---|---|---|---|
| Before | 273; 57 | 2,237; 1,325 | 7.3; 5.1 |
| Foresight | 81; 28 | 1,701; 1,334 | 5.7; 4.6 |
| And relays and their tests | 84; 29 | 1,703; 1,339 | |

The fourth gains nothing here. It stays since the real machine carried up to 2,000 relayed datagrams a second, for as long as it lagged.

## All changes together

These have the changes to other parts of the same day too. Each figure is one run of `storm`, before and after. None had a false denial, and storm p99 is still 9.3 to 10 s in all.

| | Gave up | Living evicted |
|---|---|---|
| The stand-in at 4,800, seed 21 | 1,794; **2,246** | 14; 0 |
| Seed 23 | 1,050; 383 | 13; 0 |
| At 1,200, on the fresh seed 41 | 92; 50 | None |
| Seed 42 | 89; **1,534** | None |
| Seed 43 | 421; 28 | None |
| `scripts/throttle.py` at 5%, on the fresh seed 9 | 1,081; 136 | None |

In both runs that got worse, cores fell behind before the storm. On seed 42 that was a false alarm, and a popular gateway then died while it was overrun. Two builds in between gave up 121 and 55 on that seed. On seed 21, two thirds of the keepers' waits were for flanks or holes.
The earlier evictions of seeds 21 and 23 were not traced. They are gone.

## What lost

[One patch](patches/laggard-drops-sooner.patch) has these behind switches. The figures are requests that gave up with `--worst 0.7`, on seeds 21, 26 and 27 together.

| Idea | Gave up |
|---|---|
| None of them | 1,282 |
| A laggard sends its three tries of the condemned in one turn, ahead of its echoes | 1,244 |
| One that has lately lagged heeds no rumor and no neighbor's alarm | 1,377 |

## What stands in the way

- **Most false alarms are the prompt gateways'.** In the calm before those storms, half of 2,500 came from a neighbor's word of whom it misses, at a gateway with no lag. Each then probes all its neighbors, the slow among them.
- **A laggard's view is a seventh of the keepers' waits** there, and holds and flanks over a third.
- **An origin on the slow core** still has a third of what gives up.
- **A process that dies while overrun** is still denied only after 20 s. With stalls of 5 s at the onset, we did not shorten that. A gateway could take its word back through its messengers once it has caught up, which was not built.
