# Requests across a full way

## The problem

A district of 20 is blocked from a fleet of 300, but for one pair of neighbors. Under the independent check's load, release 0.6.1 took over 10 s for a third of all patient ranges, and for four fifths of the lookups across the block.

    go test ./internal/lab/run/sim -run xxx -bench Feeders -benchtime 4x -feeders-seed 301

plays that (`pair`), the same with one gateway that reaches both sides (`bridge`), the check's storm (`churn`) and its mixed links (`mixed`). Clients repeat attempts of 3 s. Figures here are sums over four seeds.
One seed can vary tenfold between builds that differ only in luck, since a way that falls behind draws retries and stays behind. So only large differences count.

Traces of each datagram at the pair showed three causes:

- **A way ran a whole search for each id,** and routed its queries on its own side, where the id was not. Those and their answers shared a lane that was always full, and shed.
- **The scout's calls and their answers waited** behind the district's own hopeless queries. So a scout reported half of the members, and a range needs all of them within one attempt.
- **While a gateway has suspects, repair goes first** for three quarters of its budget. Behind a block that never ends.

## The choice

Lookups cross by the ferry too, so a way only passes questions on. Only a new question makes it ask again. The ferry's messages, and the scout's calls and answers, go in the lane of notices. While a tie stands, that lane goes ahead of repair's spare share, and repair keeps its reserved half. A full way lets the lookups of one id gather for longer.

If a member stays missing for a second, the way also tries a scout at random, and the ways of other ties. It remembers who brought each word. That replaces the questions about single members, and takes lookups across two ties.

| Late, release 0.6.1 > f35746ec | Ranges, of about 2,600 | Lookups, of about 5,150 |
|---|---|---|
| `pair`, seeds 101 to 104, three of which were traced or tuned to | 827 > 71 | 1,415 > 96 |
| `pair`, seeds 301 to 304, which confirmed the last change | 923 > 117 | 1,410 > 107 |
| `bridge`, seeds 301 to 304 | 1,066 > 828 | 1,171 > 897 |

The last two rows are of dde2b15c with the same code as a patch. In `churn`, 150 of 644 ranges were late and 109 are, and in `mixed` 102 of 981 and 99. Those span other changes too, and an earlier build had 145 and 59.

The searches `bridges`, `ties` and `walls` (290 runs, seed 1) had one forbidden denial, as 0.6.1 has, and refusals in 45 runs against 44. With half of each fleet on 0.6.1 they had the same one denial, and 43.
Among 36 real agents, a district behind one pair, a healthy bridge or a slow one had no denial, and one refusal in 2,483 requests. That load is light, and 0.6.1 was not run beside it.

## Each change

Each row leaves one change out, on seeds 201 to 204, which nothing had been tuned to. The build came before [the holds were rebuilt](holds.md), and its collectors still asked every 0.4 s.

| Left out | Late ranges, of 2,600 | Late lookups, of 5,144 | |
|---|---|---|---|
| Nothing | 102 | 64 | |
| Notices go ahead of spare repair | 560 | 511 | Kept |
| The scout's calls and answers are notices | 401 | 357 | Kept |
| Lookups take the ferry | 44 | 1,312 | Kept. They cost the ranges something |
| A query lasts as long as its search's most patient waiter | 112 | 74 | Kept, for clients with unlike timeouts |
| Each member is asked only on its own side | 81 | 93 | Kept: 103 against 85 on seeds 1 to 4. No sure gain |
| A way adds its own word | 64 | 70 | Kept: no scout reaches the near way. No sure gain |
| A way is asked although its client waits, and asks as a far way itself | 68 | 51 | Kept, as it needs less code. No sure gain |
| A collector asks every 0.4 s | 49 | 48 | **Taken out** |

Gathering lookups for longer then took seeds 301 to 304 from 252 to 117. Exploring and remembering gain nothing behind one pair (83 and 86 against 85, on seeds 1 to 4). Behind two pairs, none of 1,928 lookups on eight seeds was refused, against 4 of 964 on 0.6.1.

## What failed

[One patch](patches/crossing-trials.patch), on dde2b15c, has a switch for most rows above and below: `X=nobeat,porter` in the environment. These figures are of the seeds that were tuned to, unless they say otherwise.

| Switch | Idea | Late ranges, without > with |
|---|---|---|
| `first` | A feeder's ferry jumps the queue | 22 > 19, but late lookups 57 > 295 |
| `share`, `porter` | A full way packs its questions for one scout, and its reports for one courier | 22 > 31. Before the ferry had priority, the courier alone took 587 to 373 |
| `both`, `lanes` | A lone bridge scouts both sides in each round, and bundles them apart | 364 > 225, but 503 > 443 on fresh seeds, two of them worse |
| `name` | Any testimony names its sender as a way | `pair` 109 > 475, `bridge` 364 > 679 |
| `one` | A feeder in trouble always goes to a collector | `pair` 85 > 144, `mixed` 78 > 99, `churn` 190 > 203. So the scoreboard was not asked |
| `keep` | A retry remembers who denied each member, and who lies across | `mixed` 78 > 73, `churn` 190 > 235 |
| `half` | On a slow link, repair takes only half while answers wait | `mixed` 78 > 98 |
| `wordsfirst`, `slowahead` | There, a gateway's own word goes ahead of its queries, and at times of repair | `mixed` 78 > 76 |

A narrow survivor's answers are not what most refusals wait for. In `mixed`, over two fifths of the attempts that ran out at a collector lacked a verdict that nobody had yet, and slower repair delays that.
A retry cannot keep a verdict: a gateway that has since restarted and been acknowledged would be denied. It already keeps the members' addresses, and the commands and the Go client already give one attempt all their time.

[Guessing the ways](patches/crossing-guessed-ways.patch) from the relays that a gateway uses was meant to save the seconds until they are proved. Healthy gateways relay for one another too often, so the questions went round among those: 11 and 29 late became 255 and 91.
Up to 110 queries a second from a way were first taken for searches for single members. They were the tries of inquests into the living, and still take about 50. Having every keeper ask the ferry before an inquest took 85 to 203, and having keepers begin them later changed nothing.

## The true reason

"This gateway is overloaded" followed any burst that had waited. It now needs a budget that was short for a third of the request's time, and no verdict or crossing that was awaited.
On seeds 101 to 104 it ends 249 attempts at ranges in `pair`, against 5,175. In `churn` that is 50 against 3,635, and in `mixed` 532 against 3,098. In `pair`, the median origin that still says so had used over nine tenths of its budget.

A retry names the `unconfirmed`. An origin that has handed its range over knows nothing, so the collector adds them to the acknowledgement that it sends anyway, in a waiter's last 2 s. It adds the living too, unless it is busy.
The list is no denial of anybody else. That would have needed all the checks of a complete answer, and a collector's retry would seldom have had it.

## What is left

[A later page](holding-back.md) takes up the first two.

- **Behind a pair,** most late requests begin before the ways are named, which is 8 to 16 s into the block.
- **A lone bridge** was known to most only after 14 to 26 s in four traces. Half of its feeders' ranges stay late even then, since its downlink is flooded. On seeds 2 and 303 it was offered 225 and 245 kB/s, on a link of 125. Messages to relay were 108 and 125 of that, questions for the ferry 61 and 69, and its own repair 35 and 37. So the senders must hold back, and no order of its own lanes can help.
- **Churn** waits for verdicts, in two ways (seeds 1 and 2, on 0636e9ed and a little after). A starved machine passes for a bridge, so the dead all over the fleet wait over 8 s on "a bridge reaches its hole". And a dead gateway with starved neighbors cannot be denied for 16 to 20 s: those try it only every 2.5 s, and their views veto all others meanwhile. Its healthy witnesses had not begun their closing tries after 11 s either, which was not traced.
