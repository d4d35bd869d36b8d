# An operator's week on real agents

Somebody who had written none of it tried `why`, reloads, replacing the authority, `find` and `forward --down-after`, from the manual.
The fleets had 21 to 45 agents with certificates, among them two centers, two hosts and 2 to 5 leaves. They ran on loopback and two busy cores, under 10 to 40 recorded lookups and ranges a second. Each row below is one run.

## What the manual promises

- `why` names a cause or says that it cannot tell, and keeps guesses apart. A spare is judged by its own certificate.
- A reload takes names, tags, ports, seeds and credentials with no outage. A bad file changes nothing, and is named.
- Replacing the authority needs no restart, and `authority status` exits 0 only when the next step is safe.
- Two centers' feeds give each outage beyond the delay once, by its id, whatever crashes.

## What was played

| Trial | Result |
|---|---|
| Crash, last gasp, goodbye, firewall, wrong authority, fade, revocation and retirement, asked at a center and at a member | No wrong cause |
| Second deaths: after a return, while a center was off, and beyond a cut that then healed | No wrong cause |
| A spare after a revocation, behind a firewall or of another authority. A retired gateway that returns so | **Wrong**, in all 7 cases. Fixed |
| A gasp or goodbye, and then a start beyond a cut | The old cause, on the larger side. See below |
| Every tag, in files with CRLF, a byte order mark, UTF-16, cut short or empty. Then the authority, with such files and a step too early | 4,895 answers, none wrong or refused, no `down`, no restart |
| The same steps as fast as `authority status` allowed, at 5% loss and 40 to 300 ms, with three gateways cut off for a second at each | 3,249 answers, none wrong, 9 refused, no `down` |
| Each step in five groups over 50 s, with leaves that crash in between | 2,567 answers, none wrong or refused, no `down` |
| Steps in the wrong order, and gateways that miss one | Members refuse step 5 before step 4. **A leaf that had been shut out never returned by a reload.** Fixed |
| Two forwarders with a delay of 15 s, through link drops, pauses, crashes, gasps and stops of 3 to 60 s, and 22 crashes of a forwarder | 21 of 48 outages were long, and exactly those were opened and closed |
| The same with 6 and with 5 crashes of a center | 21 of 47, and 22 of 45, exactly. Each such crash began a new epoch. The checker flagged one range without a leaf in the first. It had dated last gasps 0.2 s late, which probably explains that, and with that mended the second had none |
| `revoke --serial --replaced` for two members and a leaf | Exit 2 before their reloads, and 0 after, with no `down`. On a poor link it still refused 0.5 s after the leaf's reload |
| The page in Chromium: `why`, a search by name and by a tag with markup, and the fleet's counts | As in the manual |

Could a dropped authority get an honest member barred? In the simulator, 72 fleets of 40 took step 5 between 0.5 and 60 s after step 4, some with blocked pairs or a blink between the two. No request failed, and no watch told of a `down`.

## What was wrong

**A host refused a leaf's run for good once it had expelled it.** A leaf keeps its boot number in a reload, and an expelled run counted as one that had said goodbye.
So neither a revoked leaf nor one that had missed step 4 came back without a restart. It also struck in a correct replacement: a host that the leaf could not reach during step 4 expelled it at step 5, while `authority status` was content with the other host. The leaf was then denied as soon as it had to fall back on the first.
An expelled run has no key, so a keep-alive that opens follows a new badge, and now ends the expulsion. A real leaf that had missed step 4 was back 0.9 s after its reload. The other choice was a new boot number at each reload, which would record a restart that never was.

**`why` said `revoked` of a spare that could not get in,** which is just when an operator asks. It also said `retired` of a gateway that was calling.
Both now give way to a later call. Hosts note a leaf's badge as a greeting, since a spare leaf left no sign at all.
The first rule counted any datagram under a wrong key as a spare's, and the test on real agents failed: a revoked leaf's last keep-alive is one. Such datagrams must now go on for 3 s.

**`why` said `revoked` of a leaf whose authority had been dropped,** since hosts did not keep the reason for an expulsion. It would also have believed a host that knew only a leaf's replaced certificate.

`authority status` gave "the picture is live" as the reason for an incomplete list, and the warning `revoked` asked for a restart where a reload does.

## A second pass

**`why` gave the end of a run as the cause of an absence.** A gateway that gasps and starts again beyond a cut sends the asker's side the same datagrams as one that stays off. So does a spare that calls only gateways that are not asked.
Naming no cause would mean never naming `power_cut`, `stopped` or `revoked`. So the report says what holds in both runs: `cause_of` is `last_known_run`, and the command and the page say so beside the cause.
Where a cut shows, the cause becomes a guess. It shows in a mark on the feeder's list, or in others on the feeder that outlived the gateway and then fell silent.
Two first tries failed on real agents. One counted only what the witnesses of the goodbye had lost. The other wanted a later word, or a loss 30 s later, and a calm neighbor seldom speaks. Now every witness tells whom it has lost in silence, and the first to miss one must have done so 4 s later. With 10 s, a cut that came 3 s after the farewells still left the old cause in 4 of 4 asks among 39 real agents, and with 4 s in none. A feeder that lost its power, of which one gasped, still gave `power_cut` at both askers. On poor links that may become a guess, which was not measured.
The test on real agents also caught a leaf's spare that greeted 2.6 s after the revoked run's last word, within the margin for two witnesses' dates. A witness that has seen both now needs no margin.

**A member that had missed step 4 held up its feeder for 30 s after step 5,** where a crash takes 2 s. That broke P9.
Its neighbors ignore it at once. But strangers have not seen its certificate, so they go on passing word that it answers. It gave up the group key only after it had lost all neighbors, and 30 s of refusals.

| Option | Its range is refused, in simulated fleets of 30 |
|---|---|
| As it was | For 32 s, in two fleets |
| Neighbors ignore word of it | Until the key changes, after 18 to 20 s. That also changes the rule for denials |
| It gives up the key once most neighbors have refused it, if its own list says that its authority is being replaced | Never, in four fleets. Chosen |

It then looks like a crash, and the rule for denials is as it was. Any gateway that still trusts it hands the key back. With 3, 15 or 25 of the 29 others past step 5, one that still trusted it never denied it.

**A leaf took credentials that cut it off.** It is not told when a host reloads, so a guard that went by what it remembers would refuse correct steps. To fall back on its former credentials would have hidden the mistake until step 5.
It now asks for its hosts' badges as a run with the new credentials would, which needs no new message and changes nothing at a host. It refuses the reload if the hosts that answer cannot open that, or show a certificate that it would not trust.

## What is left

- A member that has missed step 4 [holds up its feeder during step 5](bugs/n-member-that-only-some-trust.md).
- A leaf that hears no host during a reload, or is restarted, still takes credentials that cut it off. It then warns `isolated`, and tries its badge only every two minutes.
- A member is not kept from step 4 before its neighbors' step 2. Its guard covers only step 5.
- A cut counts in `why` only if it takes others of the same feeder, or causes a mark. Hosts do not tell which leaves have fallen silent, so only a center counts those.
- MQTT, your own CA, and more than 45 real agents were not tried.
