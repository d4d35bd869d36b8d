# A history that consumers can resume

## The problem

A 10 s outage during a consumer's restart was gone for good, since a watch's events have no ids. Prometheus got one count with no labels.
[The log](register.md#the-files) was there, with no way in.

## The stream

| Question | Choice | Why not the other |
|---|---|---|
| Heartbeats | Only if asked for. A browser always gets them, as an id with no data | A script that takes each line for an event would see cursors repeat. Without any, the cursor of a reader of a quiet feeder grows too old, though it has missed nothing |
| A cursor that is gone | HTTP 410 | With a gap in its place, a consumer would keep as dark one whose `down` the restore has taken, and whose `up` therefore never comes |
| A request just after a change | It first stores what waits | Otherwise a replay could be a second behind the outage list |

Seventy readers of a full history were tried on two cores. Lookups took 66 to 125 ms, the agent warned that it was short of CPU, and a watch was refused, since they had used its memory.

| Change | One replay of 375,005 events (115 MB) | Lookups beside the crowd |
|---|---|---|
| None | 2.5, 2.5 and 2.7 s | 66 to 125 ms |
| 24 readers at most, and a shared rest after each full page | 5.4, 5.7 and 5.7 s | 1 to 22 ms |
| No rest for a reader that is alone | 3.4, 3.9 and 4.0 s | 2 to 20 ms |

The machine had other work, and these were not run in turn. A lone reader does the same in the first and the last row.

## Size

`TestAStormIsAddedToALongHistoryAndReplayedInLittleMemory` starts a real agent on a record whose gateways are then all found dark at once. So it times the record and the stream, and not the verdicts.
The agent and the Go client shared two cores. The time is from when the list was complete.

| Stored before | Deaths | Storing them and replaying all | The agent's peak |
|---|---|---|---|
| None | 100 | 0.007 s | 22 MiB |
| None | 12,000 | 0.24 to 0.41 s, in four runs | 37 MiB |
| 120,000 | 12,000 | 1.7 to 2.8 s, in four runs | 38 MiB |
| 390,000, so it is trimmed | 12,000 | 5.8 s | 38 MiB |
| 330,000 | 48,000 | 6.8 s | 53 MiB |
| 390,000 | 48,000 | 5.4 s | 56 MiB |

### A storm that the agent sees

Three cores could not start more than about 5,000 real gateways. So in `TestAStormThatAnAgentSeesIsStoredAndReplayed` a real agent watches a simulated fleet through a socket. Then 12,000 that lie side by side lose power.

| Fleet; the agent's budget | Each death was served within | Replaying all 37,000 or 38,000 events | The agent's peak |
|---|---|---|---|
| 26,000; 1,024 | 1.8 s of the agent's knowing | 1.5 s | **Over 103 MiB** |
| 25,000; 128, with less garbage allowed for the watch, twice | 1.0 s | 0.8 and 0.9 s | **64 and 73 MiB** |
| The same, with the ordinary soft limit until clients need more | 1.8 s | 1.1 s | 55 MiB |

It found that a raised budget let the heap grow to five times a wide watch. The history added up to 12,000 dark in each run.

It does not time the verdicts. Two cores simulate that storm six to ten times slower than it happens, so the agent had all after three to five minutes, which were 20 to 47 s by the fleet's clock.
The test's last step, a complete picture, failed at that size. That was no loss of data, and came from the share and not the size: it fails among 2,000 with 920 dead, and passes with 400.
With 920, both the history and the outage list had exactly the dead. Under three fifths were left, so the list said `partitioned`, which is never `complete`. The test now compares ids, and accepts that mark after a loss of over a third.

`outage --history` holds its outages, to print them in the order of their start. For 195,000 it took 276 MB, and 166 MB without their ports.

## The forwarder

**After a restore** the simple way is a reset and the whole history again, which raises months of old alarms. Going on where the two histories part leaves the consumer's list wrong.
So the forwarder keeps how far it got in each run of the agent, boils that part down to who is dark, and sends the rest as it is.

**Ids.** The cursor alone would not do: a consumer that drops repeats would drop the restated gateways just after emptying its list. So each reset draws an epoch.
The first design passed 16 runs of real processes and 6 random histories, and then failed when 300 were played at once on two cores. Reading those failures gave two holes:

- A request that a dying forwarder had sent could arrive after its successor's reset. If it was a reset itself, it emptied the list again. Now an epoch is saved before it is used, and its reset is sent again before another begins.
- A crash leaves the saved place behind what was sent. A restore to a point between the two left the cursor good, and the consumer kept events that no longer existed. Now a new run of the agent after such a place brings a reset.

With both mended, those 300 passed twice, and so did 18 runs of real processes with 45 faults or so each.

**MQTT.** Version 3.1.1 has no way to refuse a message, so one that an access list bars would count as delivered. Hence version 5. A topic for each gateway was dropped, since order holds only within a topic.
Mosquitto acknowledges before it stores, so the saved place stays 15 s behind, and a broken connection goes back to it. Without that, the subscriber lost about a third and a quarter of the events in two runs that killed the broker.

**One message at a time** keeps the order with no more state. 12,000 took 3.8 s to a webhook and 3.3 s through Mosquitto, on loopback. Batches were not built.

The two libraries add 0.7 MB to the program, with all else on this page. A lone agent rested at 14.2 to 14.9 MB, against 14.2 to 14.8 before, in three runs each.

## Metrics

Counts by district come from the ledger, at no cost to the fleet. With over 256 districts it takes fewer bits, since dropping some would make the sums wrong.
Versions and warnings need [a survey](fleet-health.md). A scrape starts one and gets the last, so an agent that nobody scrapes sends nothing.
Labels had been quoted as Go quotes them, which was harmless while none held a user's text. The format knows only three escapes.

## Packages

The image is written by go-containerregistry. No engine was at hand, so skopeo reads it back, and the test starts the agent in its files, as its user.
The bill of materials comes from what the linker recorded in the programs, and so needs no network. The programs for Windows and macOS have been built and never run, and no Grafana has drawn the dashboard.
`go install` of a URL cannot work, since the module's path names no host. The manual's commands clone first, and were tried against a git daemon.
