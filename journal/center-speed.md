# A faster control center

A center must carry the utility's 20,000 requests a second, and list and watch 60,000 gateways. [A review](repair-at-size.md) found 16,000 lookups a second on a core, 6 s for a listing, and by arithmetic 16 s from a restart to full load. Nobody had timed a center with feeders in its load.

`fernlab center` now does. One agent has cores of its own, and the fleet and the clients share the rest of four. **All 32 cores of the VM were busy with other work throughout,** so the build before carried 10,200 to 13,100 a second on a core, where the review had 16,000. Trust the ratios more than the figures.
Those four cores hold only 600 to 1,000 real gateways under this load. Lookups of one id share a call, which flatters so small a fleet at the highest rates. "Before" is b169002c.

## Where the time goes

| A lookup over HTTP on one core, of 72 µs | Share |
|---|---|
| Kernel: sending the answer and the call. On loopback half of that is their receivers' work | 29% |
| Kernel: reading, polling, and asking when the request came | 11% |
| The search, sealing and opening | About 20% |
| Parsing and the guard | 7% |
| JSON and headers | 8% |
| Goroutines, stacks and the rest | About 25% |

The kernel's 29 µs alone allow 34,000 a second here. The floor of 100,000 comes from hot loops, and this work misses the caches at each step: pipelined, the same lookup takes 35 µs.

## Lookups with no goroutine

[The express lane](busy-agent.md) checked the token by a second set of rules, and left out a header. As merged, the door asks the API for an *errand*, and the API runs the same parser and guard as for any lookup. Whatever those object to goes the ordinary way. A test compares whole answers of both ways, for 20 targets under 10 sets of headers.
A connection's headers are parsed again only if they change. We kept `net/http`'s parser and `encoding/json`: each is 3 to 6% of a lookup, and fasthttp would have replaced the door's limits too.

| One core, thousands a second, alternating | Before | After |
|---|---|---|
| HTTP, 128 connections | 13.1, 12.1, 10.2 | 14.2, **11.7**, 12.9 |
| Pipelined | 15.9, 14.9, 13.7 | 25.7, 25.0, 31.0 |
| TLS | 10.6, 10.7, 11.3 | 11.3, 10.9, 11.9 |
| The Go client, which fills its own cores | 7.8, 8.9, 9.0 | 7.9, 9.4, 10.2 |
| Batches | 16.4, 32.1, 30.7 | 22.7, 32.9, 37.0 |
| DNS | 14.3, 15.3, 18.5 | 14.5, **14.1**, **16.8** |
| Feeders: µs of CPU for each | 832, 809, 677 | 392, 344, 326 |

DNS was about 7% dearer in those runs. In three more it cost 60, 62 and 59 µs, against 66, 71 and 51 before, so that was noise. Keeping eight times as many goroutines idle gained nothing for it or for HTTP.

**The target of 22,000 with no pipelining is missed.** We had expected the prototype's 30%, and saw about 10%. The larger gain is that a waiting lookup is charged 4 KiB in place of 28.

## What a small fleet hides

| Fault | Change | Its own gain |
|---|---|---|
| The soft memory limit left little room for garbage, so a full-size heap was marked again and again | Room for two seconds of garbage | With 50 MB of ballast for the watch: 6,900 and 9,300 a second became 13,700 and 13,600. It costs about 85 MiB under load |
| The core ran on clients' stacks, which each collection shrinks | It runs on a few goroutines that last | Growing stacks was 6% of the profile with 1,000 connections. The rates, 18,400 and 12,600, are within the noise of the row above |
| One lag of 120 ms cut a center to 16 requests under way for 2 s | It sheds for as long as it has lagged | Not timed apart. It fits the review's untraced 3 s of refusals |
| 256 connections with TLS and 256 waiting DNS queries, on round trips of 50 ms | Eight times as many | On field links with 1,500 clients, once: TLS 3,500 a second became 8,400, and DNS 2,400 became 5,600 |

## Feeders

A tenth of field load is feeders, and each calls about 30 members. That is more than the whole budget. These are simulated, on field links. The first two columns are among 16,000, but for the chosen one among 60,000. The rest are `center-storm` among 4,000, with seed 5.

| | Datagrams a second, both ways | Lookup p50; feeder p50, ms | In the storm, p99 of live; dead; damaged, s |
|---|---|---|---|
| Before: each is a search of its own | 80,000 | 111; 398 | 0.46; 2.98; 4.67 |
| [All go to collectors](patches/center-speed-all-collectors.patch) | 30,000 | 61; 503 | 0.93; 2.99; 4.75 |
| **They gather for a round. One that several wait for is called, and any other goes to a collector** | 51,000 | 57; 213 | **0.66; 3.65**; 4.62 |

None gave up a request. The first row has the best tails in a storm, but the simulator charges no CPU, and real agents cannot pay for it: see the next table. All this begins only when feeders would take a quarter of the budget.
In a unit test, 250 ranges of one feeder in a second took 940 queries before, up to 50 through collectors, and 90 as chosen.

At 33,000 a second among 16,000 (`-rate 33000`), the budget is used up: 39,000 datagrams leave each second. Nothing was refused in 3 s, but a lookup took 106 ms at the median and 670 at p99, and a feeder 606 and 1,822. That load wants a larger budget, which was not tried.

## Under load

| Real agents; thousands answered a second, and the share refused | Before | After |
|---|---|---|
| Field load at 20,000, two cores | 12.4, 12.4, 12.7; 37 to 38% | 20.0, 18.6, 19.6; 0, 7 and 2% |
| Lookups at 20,000 with certificates, two cores | 17.3, **2.8**, **3.3** | 20.0, 20.0, 20.0; none |
| Lookups at 33,000 on 200 connections, one core | 13.3, 12.8 | 31.4, 29.5 |
| The same at 66,000 | 11.0, 11.9 | 27.5, 28.4 |
| Field load at 10,000 through a storm, two cores | 6.6; 34% | 8.9; **11%** |
| The same at 20,000 | 6.6, 6.6; 67% | 10.3, 12.0; **43 and 38%** |

No answer was wrong in any run. Overload costs refusals, and the rate holds within an eighth.
In a storm, the lab's 1,000 connections all come to wait for dead ids, so every request is pipelined behind one, and memory runs out. With 9,000 connections at 15,000 a second, 7% were refused, but the lab could send only three quarters of them.
Earlier runs on two cores were far worse for both builds. Other work had taken the center's cores, and the fleet's loops had probably taken the clients' threads.

## In a storm

[The bug's page](bugs/s-center-refuses-pipelines-in-a-storm.md) has the causes. These are the refusals among 240,000 requests over HTTP, on 1,000 connections that pipeline. The center had two cores, and 600 gateways and the clients two more, on a machine that was full of other work.

| Each row adds to the one above | Seed 1 | Seed 7, alternating with the row before or after |
|---|---|---|
| Before | 11,078; 16,904 | 27,816; 90,494; 36,029 |
| More memory for questions, and a lag under 120 ms counts for less | 2,702 | |
| A turn may be 120 ms late | 915 | 16,807; 37,633; 13,016; 15,905; 52,013 |
| A lag under 120 ms refuses nothing | | 10,941; 6,007 |

In the last run, five sixths were about dead ids whose verdicts the crowded fleet did not reach within 3 s, and the rest were refused for the door's backlog. No traced run was short of memory.
A real overload still spares the protocol: at 35,000 a second on one core the lag stayed under 50 ms, since the door refuses by its backlog first.

On one core, with no storm, one run of each build gave these thousands a second. None of these changes is in those paths, and the differences are within the machine's noise.

| | HTTP | Pipelined | TLS | Batches | DNS | The Go client |
|---|---|---|---|---|---|---|
| Before | 13.2 | 29.6 | 19.3 | 21.3 | 25.6 | 16.9 |
| After | 16.8 | 32.2 | 14.1 | 64.4 | 22.4 | 14.6 |

Two ways in were only reckoned, as the lab's storm uses HTTP.

- **DNS** lets 2,048 queries wait. With a fifth of them about the dead, for 2.5 s each, that is full at 4,000 a second. Each place is kept free of HTTP's memory, so eight times as many would take 160 MiB from that. It needs queries that wait with no goroutine, or memory that both share.
- **One Go client** has 1,024 connections and does not pipeline. They are all taken at 2,000 a second, and further requests wait.

## A restart with certificates

To check 60,000 certificates and addresses takes 9.1 s of one core here. To recall them from 5.5 MB takes 0.13 s, and to copy them for a save holds the core for 12 ms.

The file is signed with the center's own key, so one check covers damage and a writer who may only use the folder. It needs no date. Each entry is what a replayed proof would give, and revocations and the list of authorities are looked at whenever one is used.

The watch still needs a fresh signature from each gateway. So a center hands the arithmetic to its other cores, and holds the message meanwhile, as if its proof were late. While 1,024 checks wait, the watch asks at a quarter of its pace. The two changes were not timed apart on real agents.

Among 800, in the 3 s from its start at 20,000 a second, a center refused 16, 22 and 32% before, and 8, 0.7 and 5% after. **Only the second of those runs was clear within a second:** in the others, some waits were over half a second to the end. A real restart among 60,000 has not been timed.

## Listing and watching

Only a page's answer said where the next began. A center's page now has `ahead`, which cuts the rest by the roster. Any cuts give the same list, and a stretch that fails is asked for again in turn. A watch asks for three rounds' worth of pages ahead, in place of one.

| Simulated, s | 16,000, seed 11 | 60,000, seed 7412 |
|---|---|---|
| A listing, page after page | 1.62 | 6.28 |
| 32 stretches, 12 at once | 1.34 | |
| **16 stretches, all at once** | 0.82 | 2.10; the budget allows 1.7 |
| A watch is synced: before; after | 2.17; 1.91 | 8.4 on another seed; 5.03. Its half of the budget allows 3.3 |

## Certificates in a storm

Nothing was gained here. `storm` among 400 in one process took 24% more CPU with certificates from its first request on, and 57% more with the fleet's first start, in one pair of runs.
In the storm itself, checking signatures is 12% of the profile, nearly all for an origin's first word of a gateway. Signing is 1%, and the guard's tables about 9%. The first start adds the exchange of keys, 12% of it, and their saves, 7%.
Not built: a table for the authority's key, which we reckon would save a third of half the checks with arithmetic of our own; and one cache for a process, which helps only the lab.

## What is left

- **Time all this on a quiet machine, and among 60,000 real gateways.**
- **HTTP.** One goroutine could format a run of answers and then write them all, as the core takes requests in runs. Each request still costs a read that finds nothing, and a question to the kernel, 5% together.
- **Storms.** A range holds a goroutine and 28 KiB, where an errand would do. For 2 s after any lag of 50 ms a request gets two thirds of its time, which is too little for a verdict.
- By the simulator's profile, a pass of the watch over 60,000 takes about 20 ms of the core, up to ten times a second.
- A stream of the whole fleet still goes page by page.
