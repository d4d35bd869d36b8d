# Timing a trial by the suspect's own allowance

## The problem

Storm p99 was 3.5 s against a floor of 1.8. `--roofline` put 3.3 s of a dead id's 3.9 in its trial, of which a second was for ARP. In weather, that allowance was up to 15 s, and forbade adopting another's verdict.
Figures are simulated, at 1,000 gateways and seed 369182, cut after the deaths, unless they say otherwise. Most are single runs, and give-ups vary severalfold with luck.

## The rules

- A gateway says whether it is *steady*: its machine keeps its next hop's address through a lost carrier, and the agent confirms it. It also says whether all its neighbors are, since any may be its only way. Then a trial allows nothing for ARP.
- A verdict says how long it waited. It is adopted wherever that covers the allowance known there, and no word came meanwhile. That replaces four conditions on lag, loss and blocks.
- One formula, `safety.Witness`, gives the time for word through any way, quick or slow.
- A trial that others should await is no word of life, and so is kept apart from vetoes.

The simulator's machines and loopback are steady. A stock Linux is not until the package's sysctls are set. So two seeds in five of the fault searches have machines that are not, which hold their datagrams for up to a second after a fade.
[The manual](../docs/storms.md#how-long-a-denial-takes) has the times for both.

## One fault of the only way

ARP's spare second had covered [K3](bugs/k03-one-slow-way-left.md) by accident. `TestOneFaultOfTheOnlyWayGetsNobodyDenied` blocks a gateway from all but one, which fades or loses 30% at a drawn moment.

| Build | Denied |
|---|---|
| Before, with the second | 1 of 400 |
| Without the second | 5 of 240 |
| Each try of a silent witness names the suspect, and the witness tries it at once when its fade ends | 14 of 400 |
| And 0.15 to 0.25 s more, word of a slow way sent until it is answered, and K5's fixes | 1 of 600 |
| After other changes to the core | 2 of 160 |
| And a *reprieve*: whoever hears a witness come back spreads a veto of about 0.9 s, once a trial | 0 of 480 |

Telling the witness did nothing alone, since its word then came 0.1 s late. With the margin, one lost datagram still decided. The reprieve costs only the dead whose witness has just faded.

The same second had covered a machine that runs every 1.5 s, whose second turn came before any verdict. One turn's budget does not reach all accusers.
So witnesses now pass on word of a long pause, and the gateway answers through its two farthest neighbors. Of the last 50 seeds, the three that failed had only warned falsely of loss on the build before.

## ARP

These are denials of 60 idle gateways, when ARP fails for 10 s so soon after 30% loss began.

| | 2 s | 3 s | 5 s | Cost |
|---|---|---|---|---|
| At the end of a gateway that is not steady | 52 | 17 | 5 | |
| The judge waits 15 s if it lost a try in the last 5 s ([patch](patches/allowance-lost-try.patch)) | 39 | 16 | 5 | `storm` at 300: damaged p99 from 2.1 to 10 s, repair from 4.5 to 16 s. Dropped |
| At the router of a steady one | 29 | 16 | 4 | |
| It speaks up after one lost try | 8 | 5 | 1 | By estimate, one deaf gateway in eight would hold its feeder for 15 s. Dropped |
| After two | 22 | 14 | 3 | Kept, though the gain is within chance |

On real agents with the sysctls, four fades of 1.4 s at the router's own port, while another program sent, denied nobody.

## Each change

| The last build | `storm`: storm, dead and damaged p99 | `mixed-storm`: gave up |
|---|---|---|
| As it is | 2.64, 2.94, 2.96 | 173 |
| With ARP's second in each trial | 3.72, 4.72, 4.00 | 230 |
| With ARP's 5 to 15 s under loss | 2.66, 3.27, 2.97 | 314 |
| With no machine steady | 3.71, 4.03, 4.02 | 303 |

These were measured as they were added:

| Change | Field links | Mixed links and weather |
|---|---|---|
| The margin for the only way | `storm` at 300: 3.4 to 3.7 s | |
| Signs of two missed gateways raise the alarm | `storm`, mean of three seeds: 2.65 to 2.53 s, for 1.6% more datagrams | Not measured apart |
| A silent holder's veto counts from its first miss, and views drop a lossy suspect sooner | | `mixed-storm` gave up 196 against 176: no gain shown. Views dropped the dead 0.2 to 0.4 s sooner, but for radios |
| Awaited trials apart from vetoes | | Late verdicts that a veto had kept from being adopted: 214 to 91, and 661 to 144 in weather, where the first run also had a false hole |
| Strangers are told who is steady | | `storm-weather`: 313 to 269 given up |

## What failed, and wrong guesses

- **Spreading the early alarm a hop** gave 2.45 s, for 18% more datagrams.
- **Trying a slow neighbor sooner on another's doubt** did not move the first doubt.
- **Timing a narrow witness by its cost** gained 0.1 s. In weather, jitter makes good links read as narrow, and their neighbors' trials then take 2 s longer.
- **Letting a verdict outrank views** was not built. The model needs the veto of views, and views were mostly late because a verdict had not been adopted.
- **Tenure's 2.6 s stays.** Its second for ARP is also the second for a candidate's next try.

## What is left

On a satellite, the first doubt comes 2.5 s after a death, and the trial takes 5.2 s more. A dead radio that had said that it was jammed is tried only every 4 s, and may take 14 s.
A feeder that loses several in turn so passes 10 s. In weather, over a third of the wait of a dead id that gives up shows as "waiting to ask", which is not traced.
A gateway's health is still read through many predicates, and the waits of small fleets and of fleets with 0.5.0 still go by hearsay.
[Verdicts in bad weather](weather.md) goes on from here.
