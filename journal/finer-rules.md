# The finer rules

Like [the map of the code](code-map.md), this page describes the present code. It has the thresholds, special cases and stored formats that a developer needs and the manual leaves out. Read [How it works](../docs/design.md) first.

## Repair

A change of view goes at once to the neighbors whose repair waits for it. In a fleet of over 64, the rest get changes in batches, within 4 s.
A change that needs an echo asks for it at once, or within a second while a large table has over eight candidates and no suspect.

## Verdicts

A neighbor that misses three tries, or more under loss, is *suspect*. Queries avoid it, and it is soon *presumed* dead, so views drop it and its place is filled. The *verdict* is timed by the *allowance* that the suspect has stated beforehand: its fade, loss, lag and slowest neighbor. It [takes 2.3 s at best](../docs/storms.md#how-long-a-denial-takes), and needs all of these:

- It has been silent for longer than a radio fade, and a second more if it has told of loss. Unless its machine is [steady](../docs/network.md#kernel-settings), ARP or neighbor discovery adds a second, or 5 to 15 s under loss.
- It has missed at least nine tries, or more on a lossy link.
- Other neighbors answered meanwhile, so the fault is not in this gateway's own link.
- Its other neighbors, the *witnesses*, and a few other *helpers* have had time to try it too, and none has heard it. A silent witness is asked until it answers, and gets more time if it comes back from a fade.

The verdict then goes to the witnesses, who adopt it after three missed tries of their own, if it covers the allowance that they know. A goodbye needs no verdict, and those who had it repeat it to any that missed it.

A link that works one way counts as none. A suspect's answers put off its verdict. Whatever else it sends gains it [a second at most](chatter.md), unless it says that its link is full or lossy, or that it is short of CPU.

A gateway asks its neighbors for *slack*, a longer wait, if its link or budget is slow, its shared radio channel is *jammed*, or it *lags* for want of CPU.
One that lags also states the *stall* that it expects, which is how long it may go without a turn. That is short if its process is merely busy, and up to 20 s if the process gets almost no share of a core.
A process of many gateways cuts their turns short once a pass has taken half a second. They tell their neighbors so, and get 20 s.
Just after neighbors begin to starve like that, every suspect gets more time, since it may share their machine: 1 s if one starves, up to 8 s if a few do, and up to 20 s if four or more do. The last two hold for 4 s if it has the IP address of one that starves, or if a third of the neighbors do, and otherwise for 1.5 s. A gateway that lags waits longer before it repeats anything, and from 0.4 s it slows its repair.
Two that reach each other only through a third have that one *relay* their datagrams. Verdicts take longer [where a slow gateway may be the only way](few-ways.md) to the suspect,
as in a small fleet: about 11 s if one of its neighbors has a round trip of 3 s. Word of a poor link is taken back once it has ended. The journal has [the exact rules](failure-detection.md#the-rules).

## Tenure

An id is *in range* of a gateway that covers it.

When neighbors die, more ids come in range. Tenure for those has two ages:

- It is *Recent* after 2.6 s and three round trips, which gives repair time to find survivors there. That is enough for a query that has met the id's closest [kin](../docs/design.md#lookups). It takes 5 s more near a relayed link in a small fleet, 2.6 s more if a quarter of the neighbors are silent, and at least 8.6 s among jammed channels.
- It is *Settled* 15 s later, when even the slowest have been found. That is enough for any query.

A denial says if its sender is [cut off](../docs/storms.md#being-cut-off). An origin that is not then asks by other ways for up to 2 s, unless it reaches under three fifths of the fleet itself. If it takes that denial, it marks its answers for about 3 s, and for as long as its own count has fallen and repair is at work.

## Vetoes

A verdict shows no death if the suspect is blocked from all but a few *bridges*, which may be too slow or narrow to relay for everyone.
A gateway that has lost a neighbor, and then has word of it through another, *pleads* for that one's *testimony*: its neighbors, and when it last heard each. A weak gateway also testifies unasked, to accusers that it knows to be wrong.
If the lost one has been heard since it was first missed, and still answers no direct try, a block is proved. The gateway then *lodges* a veto on every id in the testimony. A veto spreads among those who could deny its id, and holds up answers about no other.

- Where loss, lag or a narrow link could explain the silence, the proof needs two words, 1.5 s apart. Any direct datagram ends it, if its sender says that its narrow link is full.
- A veto is renewed about once a second, and lapses after 5 s. Renewals go on for up to 10 s without new testimony if the bridge is weak. If they stop, others that lost the same gateways plead in turn. A veto ends at once wherever its gateway answers.
- A gateway whose neighbors are nearly all silent asks the rest to spread a veto on its own id. So does one that lags, once it hears only three. A way that lags or is swamped sends such a veto ahead of its queue, and one that lags also lodges for a neighbor from its first accusation until its own next turn.
- If there is proof for two, or in a loss's first 3 s the bridge sees many on both sides, the veto also covers those who were lost around them at the same time, up to the next gateway that answers. For a gateway that is cut off, lasting word from across the cut covers all that it has lost.
- A bridge between two sides takes no denial itself without an inquest, since each side may have given the other up.
- A neighbor that is new or has restarted is handed the vetoes that stand.
- A trial that waits for a slow witness is a veto too, for the neighbors that gain the suspect's range. One that follows later word of the suspect is a veto for all neighbors.

### Ties

Vetoes rest on complaints, which end once repair has settled. A *tie* rests on what stands. It has three proofs:

- A *detour*: a neighbor answers through a relay, while six rounds of direct tries fail, and one of its own neighbors never answers either. It counts for nothing if two thirds of those answer and others here reach the rest, or if two thirds of this side reach it.
- A gateway that is cut off keeps getting word of one that it has lost, for over a second.
- A bridge that sees a wall goes on hearing two lost gateways for 5 s, which few neighbors hold. Once a tie stands, any way's word of one keeps it.

A single blocked gateway has the first two as well, so they count only where they meet a second gateway's. The word then spreads among bridges and those who lost a neighbor in that event, and rides on their Syncs. One whose word is about to lapse probes those who told it. It holds for 5 s at first, and later for 15 s, less what a relay has kept it beyond 3 s.

While it stands, those losses are not denied, and no range grows. A gateway that has started since then, or has forgotten its losses, denies only those that it has held itself, and ids that the roster lacks.

The word names the *ways* that carried the proof. A keeper asks them for a gateway that gives no answer, and after 10 s to hold an *inquest*. Each way tries the last address, and has two gateways on either side do so. The id may be denied while every way has just said that all those tries fail. One that answers gets no other inquest for 5 s. A gateway has room for 24 for each default budget of its own, and a center shares them out among up to 64 pairs.

A lookup or a range crosses by *ferry*, once for all who ask: the near way asks the far one, and that a *scout* among its neighbors, which calls the members. Only the living come back, and a way that is a member adds its own word. If a member stays missing, the way also tries a scout at random, and the ways of other ties. While a tie stands, these messages go ahead of the repair beyond its reserved half.

Before a tie names a way, a keeper that hears a neighbor only through a relay names that relay as a *lead*, and ranges take the ferry there. Once that neighbor seems to hide two others, the lead spreads among all who have just lost one, and holds for 5 s. A way is full while most of its datagrams say so, and keepers then leave their calls to the ferry. While nearly all say so, each gateway gives it two datagrams of repair a second, besides those that prove the tie.
For a minute after a way has said that it is full, it is sent no query to pass on, and no repair for a stranger or a suspect. It still carries answers, the edges that work or prove the tie, and the repair of those who join.

Until there can be proof, several losses at once are *held*. Each waits for at most 8.3 s after its own first missed try. These are the causes:

| Sign | The hold lasts |
|---|---|
| A lost gateway had a slow neighbor | 1.5 s and two of its round trips |
| A gateway with a round trip of half a second or more is silent too | Four of those, up to 7.5 s in all. From 1.5 s on, those who miss it plead with those who still hold it |
| Word from across, pleas of two gateways about two others, or a relay that serves two separate pairs through a second relay | 5 s |
| Word that keeps coming of one that answers another, but no direct try, or a detour that is being proved | While that goes on |
| A side that is cut off has a distant neighbor | Six of its round trips, up to 15 s |
| Further losses beside a tie | Until the deadline |

Only *news* takes a hold past the deadline, to 27 s at most, and only for losses within 3 s of its start. News is word of two of those that few neighbors hold, or of one that is slow or whose own neighbors do not answer. A side that is cut off, beside a distant gateway, needs none, and a gateway whose own link has faded has none.
One gateway's hold goes two hops, and spreads from where it meets another's, or a gateway that has word from across. Holds ride on Syncs, and a narrow gateway that misses most keeps them 3 s longer.

A gateway that finds its place after the block began is an *arrival*, which the far side has not lost. It sends a veto on its own id to the ways every 1.5 s, and they lodge it on every side. In a fleet of over 1,024, one on the large side does so for a minute only, and those who could deny it keep it as a loss behind the tie.

A *spoke* reaches three neighbors at most, beside a tie that another has told of. While its relay has a queue, it repeats no try or call through that within twice the wait.
With or without a tie, such a gateway sends its queries and reports for strangers through its last relay, unless that has been full in the last 10 s. An origin beside a tie whose collector has left two questions unanswered searches too, by ferry.

Word of another gateway says how long it was queued. Word from before the first direct try proves nothing.

The origin may be such a bridge, and know nobody behind the wall. So it makes a *last call* of its own to the last address of each id that it is about to deny, up to eight in a range.
It learns those while the trials run, so that adds a round trip only where the verdict is older than the request.

## Joins

A gateway that remembers a fleet of over 1,024 knocks on its seeds only after 1.5 s. In a crowd that has found the fleet, each knocks at its own time within 20 s more, and names its fleet only if it is asked or not answered.
It tries a remembered peer through a relay only once a direct try has failed while some view listed that peer.
For its first 0.15 s a run gives no word, and answers no member's try. The calls of that time are answered along with the first try. If it remembers a fleet, it answers directly for its first 2.3 s, even if it was asked through a relay.
One that lags, and has a neighbor that is joining too, [counts on its remembered peers](joins-under-lag.md) for its first 2.5 s and two lags. It calls nobody whom those would displace, and is not placed meanwhile.

Beside a recent death or another joiner, views may not show them all, so it waits as long as a Recent tenure does. So does one that returns to a fleet of up to 256, until the seeds that it does not remember have answered. That takes 5 s more if an eighth of its neighbors need relays.

A new fleet is [founded](founding.md) by its lowest gateway, once all have reported that they are at rest. A silent seed delays that by 15 s, and a stuck gateway or steady arrivals by about 20 s.
A joiner that is short of CPU begins with only four neighbors at a time, so that thousands can start on one core.
A newcomer that has reached none of its seeds lends their addresses to its neighbors. If they have not reached one either, it keeps them all from founding one for 45 s, unless one has no seeds, or is among its own. They warn `silent_seed`. If they then found one, all its answers are marked `partitioned` until a seed answers that newcomer, or they meet a fleet that has been counted.
Gateways that remember a fleet do not wait for the rest. Neighbors keep an id at its address until a goodbye or a verdict, and tell any other claimant, which is not acknowledged meanwhile. If they hear both at once, they tell both, and answers carry the conflict. The acknowledged one stays, and the other falls silent.
If a run dies before it is acknowledged, the next one at another address must answer for 4 s before it is held. So a gateway that keeps crashing is denied, and holds up no range.

## Merges

Two fleets that were founded apart know nothing of each other's ids. So a member names its fleet in its first datagram to a seed, or to a gateway that its roster lacks: up to 32 ids, or a sample of 8.
A gateway that hears of members which its roster lacks tells its neighbors, and gives no answer that leaves them out. For a sample, that covers every unknown id from the first to the last, and so every range there.
The doubt ends 1 to 4.5 s after the last strangers have met, once the roster is gaining their ids, and after 25 s at most. The word dies out among those whose rosters have the ids, so restarts and joins hold up nothing.
If the fleets fail to merge, as where datagrams pass one way only, answers that leave those ids out are marked `partitioned` until 90 s after the last datagram, or 0.8 s for each gateway of a large fleet.

## The roster

- A new id rises to the *editor*, the gateway with the lowest bits, which sends a *bulletin* of all new ids down a tree about once a second. Each hop is confirmed, or goes another way.
  The newcomer's neighbors gossip its id if it has not come back down within a few seconds. Its first join waits until the id has spread: about 5 s in all.
- Neighbors compare digests, and pull what they lack, unless one is only a few bulletins behind. A roster is *trusted* only once it has caught up with a trusted one, whatever its disk held. After a black start, those that have stopped growing are, and those from disks first. A trickle of newcomers does not count as growth.
- A new fleet builds its roster once it is founded. Each gateway knows who runs beside it, and asks the farthest of those for what lies beyond, until it has reached both ends of the line.
- When fleets merge, a roster that finds many ids missing gossips one of them as a *sign*. Every roster that lacks it loses its trust until the signs stop.
- A range relies on two trusted rosters of other gateways, or on a Recent tenure together with its own trusted roster. With two neighbors or fewer, its own counts as one of the two.

Those who run are renewed in the first two days of each *generation*, a week of running time. Other ids expire at its end, so five to fourteen days after their gateways stopped.
A stored roster is dropped only if it is another network's or another gateway's, or is two generations old and has three quarters of the fleet's present ids. Any other joins the fleet's, since it cannot be told from that of a site whose dead nobody else remembers. So a test bench's disk, or an old one of a fleet that has grown much since, has its other ids listed as dark until they are retired or expire again. One of 1,048,576 ids is full, and is not trusted.

## Lookups

A query that cannot be answered yet stays where it ends, at a *keeper*. That asks once for all who wait, and answers only those who came before it asked. It goes on calling a suspect that has come back before, since that may be up for only a moment.
A keeper whose subject has been silent for a verdict's length *shares* each query with three of its likely neighbors, unless it has a veto by name, a tie or a block in sight. Such a copy needs a settled tenure, and goes no further.
A popular id is *spared*: its queries stop at its neighbors, who act as its keepers and call it no faster than it can answer. Hops merge the retries.
Views mark the gateways on slow links, and queries go around those. One on a narrow link is called for a lookup only by its neighbors.
An origin with over twice the default budget shares one search among its lookups of an id.
It also remembers where each gateway last answered, and calls it there first. It does so only while that gateway's answers welcome it, which those of a popular or slow one do not.

## Ranges

For a lightly loaded origin, the first members of a feeder that it asks call the others themselves, which saves half a round trip. An origin that [remembers addresses](../docs/design.md#lookups) calls them at once.

The origin searches by itself, unless a member says that the range is crowded, or none of the first few answers. Then a *collector*, found by the range's bounds, does one search for all who ask.
From three collectors on, those spread word of the crowd on queries, and origins that have it go straight to them. Their calls then tell the members how many wait. A list names two *lenders*, which are earlier origins that have its proofs.
A client's retry calls the members whose addresses its last attempt learned. If it has few, or that has failed too, it goes to two collectors at once. An origin on a slow link, or one that hears nothing, leaves the search to a neighbor. A long page is shared among several.

For a *stream*, the origin passes on each word as it comes, and a collector or neighbor sends the living ahead of its result. A gateway is `down` on the same terms on which a complete range would leave it out.
A member's word carries its profile if asked, whoever passes it on.

On a narrow link, each profile costs a lookup. 64 kbit/s carry about 50 of the longest profiles in 3 s.

## Watches

A watcher lists its range, and subscribes to each member and to the gateway on either side. Those send news whenever a gateway beside them changes. News only says
where to look: `up` needs the gateway's own answer, and `down` a goodbye or a search. A gap that neither end looks across is searched every 8 s.
News can be lost, so a *roll call* asks every second member each 16 s, and each answers for those beside it. The watcher cuts its list into pages of about 100, and has one member of each,
the *caller*, do the asking for all who watch that page. The caller returns digests of id, address, boot and neighbors. The watcher itself asks whoever differs, and a list that is not borne out within 25 s is stale.

A member is a `suspect` once it has stopped answering the watcher and a neighbor, or the watcher alone for 3.5 s (8 s on a narrow link). A watch is `stale` after 10 s of doubt or silence, or while over 256 members are in doubt.

The delay of `--down-after` goes by the events' own times, however slowly they are read, and a held `down` takes the mark of any later `synced`.
When it is due, the gateway is looked up once more, for which a slow or fading link may need up to 4 s. Of hundreds that are due at once, only some are.
A second agent that is not on this machine and falls silent may add about 2 s, since it could be about to say `up`.

- A gateway that returns within 8 s of its whole district going `down` may show that much later.
- An ended watch counts against a member's 8,192 watchers for 7 more minutes, or an hour if it was wide. Each new wide watch fills for itself, and again after its own outage.
- A reader is also cut off if 262,144 events are unread in all.
- If open watches name over 1,024 different ranges, the outage list vouches for a further one only once its picture is asked for.
- A conflict whose notices are all lost shows in the roll call too, since it changes the mark that the neighbors give. A gateway that stops before any neighbor has answered it is never seen.

## Being cut off

| The gateway has | It is cut off while | If the fleet really shrank, or seeds were retired |
|---|---|---|
| `expect_gateways` | It reaches under half of that | Correct the setting |
| A size counted in any run, or heard from neighbors that are cut off, if it is new or was off while the fleet grew | It reaches under half of the largest | The mark ends 24 hours of running after the last fall, or a day after falls begin to repeat. To end it now, set `expect_gateways` on every gateway |
| Neither | Most of its seeds, itself aside, have not answered since its start, or half its peers are lost. In a fleet of up to 16, one seed that has not answered since the founding is enough. In any, so is one gateway that had reached none of its seeds at the founding, also while that one is off | The same, or correct `seed` |

A size from another network, or from another gateway's disk, does not excuse silent seeds. Nor does one without a roster, if no seed answers. One from a bench with the same network and ids may, so delete the data folder after a bench. A name with both IPv4 and IPv6 addresses is one seed.
An answer is also marked if it rests on the denial of a gateway that is cut off, or if most neighbors count under three fifths of a fleet of over 16. While verdicts are pending, a third of them are enough, or in a fleet of up to 256 its own count, if that is under five ninths. That count leaves out suspects, the views of silent neighbors, and those of slow ones if they are a third at most. So both sides of a nearly even split mark theirs. With a fifth of the fleet off no answer is marked, but for 1 or 2% of the first denials in a small fleet on poor links. With a third, a few are, or most on poor links.
If a separate fleet is heard but cannot be reached, answers that leave out its gateways are marked too, with no warning.

For 3 s after a whole fleet's count has fallen, and until a verdict, only answers that leave out an id of the roster are marked. So a fade marks none.

After a heal the warning ends at once, and the mark once repair has rested for about 3 s. After 6 s, deaths and joins no longer disturb that rest at a gateway that holds a tenure and sees no block. A request that began under the mark keeps it.
Near half, the warning goes by [an estimate](being-cut-off.md), and can be wrong either way. `/readyz` stays 200, because the gateway's own side still finds it.

## The register

Every gateway has a copy of the *register* of [retirements](../docs/record.md#retirements). It has a version for each id, which is odd while that is retired. Each decision adds one, and copies merge by taking the higher.
So no clock orders anything, and an old copy overrules nothing. An operator's undoing also sets three bits of its version, which all later ones keep. So a retirement that has only [crossed](crossing-decisions.md) it shows that.

A gateway that finds itself retired undoes that, as does one that hears it or finds it. Behind a cut, its neighbors may hear it long before they learn that it is retired.
So each keeps when it last heard its last 192 neighbors, and an entry travels with its *age*: how long its holders have had it, by their steady clocks. A neighbor that has heard the gateway within that time undoes the retirement. A new retirement starts up to 5 s old, but younger than the outage that it ends.

A fleet that has a standing picture or any retirement also shares a *timeline*: a steady clock that one gateway begins, and that each passes on with a Sync about once a minute. Retirements and sightings are stored with their times on it, which gives them their ages back after a restart.
A sighting over 5 s after a retirement, on the same timeline, undoes that. A timeline outlasts a process but no power cut, so gateways that all lose power begin another.

A change is told to three neighbors, three times. Behind that, one Sync in eight shows a digest, and the copy whose versions add up to less fetches what it lacks. An empty register sends nothing.
Each entry has a checksum, so junk is dropped and fetched again.

A fetch carries about 20 retirements a datagram, or 150 that were made together.

## The budget

By default, a gateway holds at most 2,048 *pointers* (an id with an address), 32,768 entries of views,
48 lost peers and 1,024 searches. Further lost addresses count as pointers, and one of them is tried every 10 s, or all within a minute by a gateway that is alone or cut off.
Those that were lost among hundreds first get 18 tries each, with up to half the budget.

The gate also keeps to the link's rate. A gateway [measures](link-rate.md) that with a *train*, a burst of padded probes to different neighbors, which a narrow link delays in order or cuts short.
If its echoes come 2 s late and in order, or ever later while what arrives stays the same, a deep queue is full. It takes what arrives for the rate, uses a quarter of that, and has its neighbors hold back, until that has drained.
A gateway that returns on a slow link challenges only a few at a time, and one among jammed neighbors [sends nothing that can wait](full-links.md).

A fast link that jams all the same is [a channel that others share](shared-channels.md). Its gateways then hold their repair to a *ceiling*, which falls with each echo that has met the channel's queue, and rises with each that has not.
Lookups and echoes go ahead of that repair, and those who wait for a verdict there ask less often. A gateway that has seen its channel collapse keeps a ceiling of 64 kbit/s, across restarts too, for about a month or until a train finds the link changed.

## Overload

Each report, and each relayed datagram, says whether its sender is *busy*: whether it had to wait for the budget, or long for the processor. The share that say so is the *strain* that a gateway sees.
Under strain it waits longer before it asks again, sends no copies, and seldom probes a neighbor for a late answer. So lateness [does not make more traffic](jams.md).

An agent on a full processor *rests* for up to 40 ms between turns, so that each turn does more for one wake-up. One with more than the default budget never does. A gateway that holds 1,024 requests refuses more at once.

## Addresses

A gateway has one address, and gives out no other. That is `--advertise` if it is set, and otherwise one of the machine's own at which other gateways have reached it.
It takes a translated address only if that keeps the port, two other machines name it, and none reaches the machine's own.

Loopback, 169.254 and a site's LAN exist again on other machines or at other sites, where the same address means somebody else. So a gateway takes the address that reaches farthest:

1. One at which it has been reached from beyond that subnet.
2. Otherwise one outside 192.168/16 and 172.16/12, or else one in 172.16/12, and of those the one in the larger subnet.
3. One in a subnet where two gateways have been seen with the same address, only if it has no such other.
4. Loopback or 169.254, only if it has been reached at no other.

A small site that is cut off, or needs relays, has its seeds test both IP versions, and leaves one that has failed.

Of two that are alike by these tests, it leaves the one at which a peer with the same subnet fails to reach it. If it takes the wrong one, set `--listen` or `--advertise`.

The machine's narrower networks are then *side links*. A seed on a side link works. But once the fleet reaches beyond, a gateway that has no other address is kept out, and warns `unreachable_address`.
Give it an uplink, or route its subnet: it is let in as soon as a datagram from beyond reaches the link. A link with 20 of a gateway's neighbors is never a side link.
Behind a port forward, the machine's one network is a side link once the same address has been seen in it at another site.

## Limits on clients

The API answers 503 at once when the budget is used up, when the processor is 50 ms behind with 32 requests under way (16, if 120 ms behind), when for 250 ms a connection has sent requests faster than they are read, or past these limits:

- About 400 lookups or 90 ranges may be under way (12 MiB). Pipelined ones leave the last 768 KiB to other connections.
- About 400 watches may be open (12 MiB), and one full batch (12 MiB).
- Pictures and outage lists have 3 MiB. Other requests have 2 MiB, and so do headers that are still arriving.

At all addresses together there may be 2,048 plain connections and 256 with TLS, and watches and batches never take the last 16. A further one replaces the longest idle, or waits.
While requests and connections together hold over 36 MiB, plain ones that have been idle for a second are closed too, all but 64.
These limits shrink as the gateway itself holds more, which is about 30 MiB with a watch of 60,000, and while its record is being read. Clients always keep 6 MiB, and watches and connections get a third each of what there is.
The oldest watches are then ended, further connections wait, and a full batch needs the others to be idle. With long profiles that have little in common within a feeder, or a full batch in a blackout, such an agent can still pass 64 MiB. A higher `GOMEMLIMIT` gives the clients their usual limits back.
If the agent may open under 2,496 files, these limits shrink so that 64 are left for its own use. TLS handshakes are made one at a time. Headers may have 32 KiB. A connection is closed
after 2 idle minutes, after a request that has a body, or if the client falls 10 s behind a pace of 4,000 bytes a second, sending or reading. Pipelined lookups and ranges run at the same time.

## Several agents

An isolated agent's own gateway is still found and listed, while its machine has the address that it last had in the fleet. A watch turns `stale` if another of those agents has given no list for 10 s, or no lookup has settled a difference in that time. One that refuses the watch is asked for a page of each range instead, and agrees while that shows nothing new.

Two agents that find two runs of one id make a `conflict`, or a retry if they cannot tell that from a move. So a find waits for the others: up to about a second, or 0.1 s for one that is silent on plain loopback.

## The audit

The audit picks the id and feeder columns by their names and content, unless you give `--column` or `--feeder-column`. It skips titles, totals,
a database client's rules and row count, and repeated ids, and takes empty cells below a feeder's name for merged cells. The report says what it skipped or guessed.
If another column has full ids that no row audits, it asks for `--column`. One that a remark only mentions, or that looks like a checksum or part of a SIM's number, gives a note.

Rows with ids are audited above the header too, as in a file that was sorted or joined. A row that could hide a gateway is a bad row: one whose quoted cell runs over lines with ids,
one with extra cells and a second id, or one that could be either a total or a gateway.

## Stored formats

The first lines of `peers`, `fleet`, `link`, `sightings` and `runs` end with a CRC-32 of the file as version 1, which lacks it.

`peers` begins `fernmoor peers 2`, and then has an id and an address on each line. A damaged one is skipped, and only 256 KiB are read.
Each save replaces the file atomically. To spare flash, the delay from a change to its save grows from 1 s to about an hour. A clean stop saves too, and a neighbor that is new to the roster is saved within 30 s.

`fleet` has `fernmoor fleet 2`, the fleet's size (0 while silent seeds prevent a count), and the hours run since that was last reached. It is saved within a second, from the first join on.
`link` has `fernmoor link 2` and the measured bytes a second.

`roster` holds [the fleet's ids](../docs/design.md#the-roster), and is saved with the peers. It has the line `fernmoor roster 1 NETWORK`, varints, and a big-endian CRC-32 of both. The varints are the generation, its age in
seconds, a count of renewed ids, those ids, and then the others. Each list ascends in steps from 0. A damaged or foreign file is ignored, and neighbors refill it.

`sightings` has `fernmoor sightings 2`, the present [timeline](../docs/design.md#the-register) by the machine's steady clock, and for each of the last 192 neighbors its id, a timeline and the second at which it last ran. It is saved 3 s after a change. While changes go on, that grows to 15 minutes, or to 12 s if the gateway is cut off.

With [certificates](../docs/certificates.md), `group.key` has the group key and the number of the certificate that it was given to. `revocations-*` has the fleet's revocations, in the format of the retirements.

`runs` has `fernmoor runs 2`, and how many runs in a row ended uncleanly within
5 minutes. At three, the gateway warns `crash_loop`.

Files that root creates go to the folder's owner.

| File | Holds | If it is damaged or gone |
|---|---|---|
| `outage` | The present picture, in [checksummed records](../internal/runtime/ledger/format.go) that release 0.5.0 reads too. A change is added within a second | Pictures say so for a day. It is kept as `outage.damaged`, `outage.damaged.2` and so on. So is one that cannot be opened: make it readable, and move it back while the agent runs |
| `history-TAG` | [The history](../internal/runtime/store/history.go) | A gap stands in for the events that are lost |
| `retirements-TAG-WORD` | [The register](../internal/runtime/store/register.go). Each save has a new name, so no backup can be copied over it, and all such files are merged | The neighbors refill it. A damaged one stays, and may be deleted |
| `not-retired-TAG-WORD` | Who was not retired when release 0.3.0 or 0.4.0 was replaced | A backup of that release may retire them again |

`TAG` stands for the network's name. Another network's `outage` waits as `outage.network-TAG` until the gateway returns there.
While `outage` is being copied in, the agent saves no picture, and one that is not whole counts as damaged once it has not changed for 10 s.
The other `outage.*` files of release 0.5.0 are read once, and then removed.
