# What a returner waits for on a full core

## The problem

At 60,000 on machines of four cores, a join in the return took [11 s at the median](time.md), against a floor of 1.2. A joiner first waits until all in range hold it, and then for tenure's timer of 2.6 s and three exchanges.

We sampled each joiner's obstacles twice a second in the stand-in (`fernlab hosts storm --gateways 2400`, seeds 21 to 23). The timer was 3.0 to 3.3 s at the median, and the wait for a place 4.0 to 9.6 s.

| What stood in the way | Share of that wait |
|---|---|
| A member that lags holds the joiner, but its view has not come | 36 to 52% |
| Such a member has called the joiner, and has not read the echo | About a fifth |
| The joiner lags, and holds back its first exchanges | About a tenth |
| A remembered peer has not answered | About a tenth |

A gateway that lags answered with brief echoes, so its view needed a datagram of its own, which comes last in a turn. And one that was overrun dropped the echoes of its own challenges unopened, as those came from strangers.

## Options

Median joins in seconds, with 1,200 gateways and 120 to a machine of two cores. Rows add up. Each cell is one run, and one build differs from its neighbor by up to 1.4 s.

| Returners on the worst machine: seeds 21; 23 | Median | Never joined | Outcome |
|---|---|---|---|
| Before | 12.6; 12.7 | 2; 11 | |
| The last eight echoes of a turn are whole Syncs | 10.7 to 12.1; 9.8 to 10.0 | 1 to 5; 8 to 23 | Kept |
| Skimming opens the echoes that are awaited | 10.2; 10.4 | 0; 3 | Kept |
| In place of the second row, only a first view rides along | 11.3; 10.1 | 0; 11 | No simpler |
| A joiner does not ease its exchanges; or not for slow members | 11.5; 9.9, and 10.3; 10.3 | | No gain |
| A member that holds the joiner is no obstacle, with or without its view | 10.7; 9.7 | | No gain beyond the second row, and it spends a margin |

| All machines slow (`--speed 0.085 --worst 0.3`): seeds 24; 25 | Median | A joiner's datagrams | Its changes of neighbors |
|---|---|---|---|
| The two changes that were kept | 8.1; 8.1 | 219; 185 | 36; 35 |
| **A returner that lags counts on its remembered peers for 2.5 s. Chosen** | 7.0; 7.4 | 194; 165 | 30; 29 |
| Every returner does, for 1.5 s | 7.1; 7.4 | 197; 168 | 29; 29 |

The last is tempting. With no lag, in `storm` at 900, it took a return from 535 datagrams to 460, and the changes of neighbors from 14,134 to 10,156, of which 9,908 are needed. But a join then took 4.01 s, against 3.67.
The switches are [a patch](patches/joins-under-lag-switches.patch).

All three together, on seeds 24 to 27: 7.4, 7.5, 9.9 and 9.3 s, against 9.0, 9.4, 12.5 and 11.1.

## Why that is safe

None shortens a wait. The first two only deliver sooner what was due.
The third leaves gateways uncalled that may have tenure for the joiner's id. So the joiner is not placed while it does that, and its whole timer follows the first call to each of them, as before.

## What stands in the way

**The timer is now half of a join, and we found no evidence that could end it.** It covers a member that has the joiner in range, because it has yet to hear of the joiners in between, and that may be in a fade. Only that member's own word can rule that out, and the joiner does not know who it is.

- A joiner whose neighbors are all acknowledged is safe, and that is the quick join of a calm fleet. In a district that induction runs from the flanks inward, one gateway at a time.
- [Doubling a cleared stretch](mass-returns.md) takes 14 rounds among 12,000, each with a probe from every joiner. By arithmetic that saves under a second, and adds work where the cores are full. It was not built.
