# Saying why a gateway is dark

## The problem

A crash, a power cut, a firewall, a wrong authority, a fading signal and a revocation all gave "may be off, or only cut off". The fleet had seen more of most, and kept none of it.

## Where the evidence is kept

| Option | Why not, or why |
|---|---|
| Only a center's outage list | It has goodbyes and dates, but no refusal, loss or warning. Any other agent would have nothing |
| Spread each loss and refusal to the centers | Traffic in every storm, for a question that a person asks. Anybody could cause it with forged greetings |
| **Each gateway remembers what it saw, and is asked** | Nothing is sent until somebody asks. The memory lies in the runtime, so the simulator and its seeds are as before |

The asker computes the gateway's neighbors from the roster. Leaving ids out never parts two neighbors, so each of those would have met a later run. That is why only their word of a goodbye names a cause. A gateway that is kept out calls seeds, which no roster names, so witnesses name theirs.

Only warnings are pushed, to two neighbors and only when they change. A neighbor's allowance has too few of them. And `Deaf` in a Sync ends once the gateway has dropped all its neighbors, so it could not show a firewall for long.

## What may be named

| What happened | What is left to see | Named |
|---|---|---|
| Revocation | The witness has the certificate of the last run | Yes. The id's cutoff alone would blame a spare's crash on it |
| Power cut with a last gasp, clean stop | The goodbye | Unless any later run, greeting or claim follows |
| Firewall inward | Its calls, and its word that nobody answers | As `unreachable`. The firewall is a guess |
| Wrong authority | A refused greeting | A guess, since that is a claim. |
| Fading signal | The loss that it stated | A guess: a lossy gateway can crash |
| Crash | A closed port | A guess: a firewall that rejects says the same |
| Power cut with no gasp, firewall both ways | Nothing | No |

## Wrong guesses

- A first version named no cause under a `partitioned` mark. But hosts are unsure for their first four minutes, and so every leaf's last gasp went unnamed. Now the word of all the leaf's hosts is enough.
- After a revocation changed the group key, a firewalled gateway's calls could no longer be read, and it seemed to have fallen silent. Its signed greetings now count, as claims, since they can be replayed.
- A wrong authority was to be named when the gateway bore the claim out, under the group key that it had before. On real agents no such word came in 90 s, so the rule was deleted.
- Linux sends one "port unreachable" a second to each address. With 25 agents on one address, a crash took 22 to 28 s to show. The test lifts that limit.

## What was measured

All on two cores of a busy machine, with no delay on the links. `TestWhyNamesACauseOrCannotTellAndNeverNamesAWrongOne` has 41 agents with certificates, and 16 mishaps. It asks a center and an ordinary member each second, and no answer has named a wrong cause.

| From the mishap to the final answer | Seconds |
|---|---|
| Clean stop, last gasp, revocation | up to 2.4 |
| Crash, power cut, firewall both ways, wrong authority | 3 to 5 |
| Fading signal, from its last datagram | 16 |
| Firewall inward | 18 to 21 |

Sixty agents, every other one of release 0.6.1, as was one of the two seeds. Fourteen were dark.

| | First version | With a short wait for a seed that was silent lately |
|---|---|---|
| A running gateway, median of 15 | 1 ms | 1 ms |
| One that said goodbye | 1,997 ms | 199 ms |
| One that fell silent | 2,203 ms | 418 ms |
| 100 requests at once | 18 reports, 52 with no witness, 30 `retry` | 59 reports, 41 `retry` |

The 52 got their turn as their time ran out, so a request now gives up 2 s before that. The budget's peak stayed at 32. Choosing the witnesses among 60,000 ids takes 6.5 ms.

## What is left

- The memory is not saved. After its neighbors restart, only a center knows a goodbye.
- A leaf behind a firewall that lets nothing in keeps its lease, so it is `undecided`.
- With no picture, only the witnesses' own neighbors are known to have gone with it: 0 to 2 of 9 in a mixed fleet, and no leaf. The rest are `undated`.
- An agent gathers three reports at a time, which is about 7 a second. To go faster, equal requests could share one.
- No survey of the whole fleet looks for a refused greeting that went to a seed which no neighbor has.
