# A synced watch has checked its list

**The problem** ([K7](bugs/k07-watch-synced-with-the-dead.md)). Notices can be lost, so a watcher asked every second member each 19 s. That fits a quarter of its budget up to 3,000 members,
and a member can answer up to 1,400 watchers. Beyond either, the list stayed `synced` unchecked. Wide ones were swept with range searches, which carry no boot number.

## Options

Only the last was built. The others fell to arithmetic, or to what they would add.

| Design | Why not, or why |
|---|---|
| A boot number in each range's report | Mends restarts only. The sweep took 5 minutes for 60,000, and left crowds out |
| A digest that is passed along the line | Lost 7 times in 10 over 128 field links |
| Digests gathered down the overlay's levels | Each gateway holds open questions, and one dead member stalls its subtree |
| A collector keeps a watch on each page | It needs a search to fill, and again at each restart. Its word is as old as its own roll call, so the two periods add up to over 30 s. Each member gets a second subscriber, whose searches add to a storm |
| The watcher names whom to call | The caller judges nothing and keeps only a cache. Any member will do, at once, and members of 0.5.0 can be called, since the question is an ordinary `Subscribe` |

## The rules

- The list is cut into pages of up to 127, mostly at ids whose hash is a multiple of 256. The caller is the member with the lowest hash among those that are quick enough. So watchers share callers without agreeing on anything. A crowd spreads over more.
- The question has a key for the callees and the sum of the digests expected. The list travels only if the caller lacks it, and single digests only if the sum differs.
- A digest covers id, address, boot, twin and both adjacent gateways. One that matches stands for the member's last update, said again. Whoever does not match is asked directly, so no event rests on a caller's word.
- A caller shares its answers for 4 s, and states their age. The watcher counts from its first try, less that age.
- A member that has not been borne out for 25 s makes the list stale, whatever its width.

**A wrong guess.** A caller's own watcher hears the callees' answers too, which seemed a free roll call. But it took them for news, which has no boot number, and so never saw a callee restart. It now compares that.

**Beside 0.5.0.** A page for which 16 draws from the whole list find no caller is called by the watcher, as before. Where that does not fit, it calls such pages in turn, and they do not lapse.
A control center that is upgraded first would otherwise be stale for days. That is as slow as the sweep was, and sees restarts too. It can go once 0.5.0 has.

## Measured

All is simulated on field links, one run each, against the same tree without this change.

| | Before | After |
|---|---|---|
| Each of 1,000 watches its feeder: bytes a second and gateway | 370 | 208 |
| One watches 2,900: its datagrams and bytes a second | 88; 7,431 | 4; 316 |
| One watches 20,000, all notices lost: restarts seen in 30 s | 3 of 20 | 20 of 20 |
| The same: time to fill | 129 s | 139 s |
| The same: its datagrams a second in the next two minutes, mostly first renewals | 91 | 82, of which 13 are roll calls |
| 3,072 watch one feeder, all notices lost: still synced 30 s after a restart | 316 | 0 |
| The same: times that one went stale in that minute | 118 | 1,216 |
| The same, idle: bytes a second that a member sends | 1,516 | 1,832 |
| 1,280 on a budget of 8, with satellite and narrow feeders: the watcher's datagrams a second | 19 | 7 |
| 640, all on 64 kbit/s: the same | 2, unchecked | 4 |

On both builds, the watch of 20,000 also went stale after those restarts, because its gateway was marked `partitioned` for a moment.
In the last two, and with lossy members or random IPv6 ids, no list went stale in four minutes once it was filled, with a restart every 3 s in the second half.
In `storm-front`, `storm-weather` and `mixed-storm`, with watchers of their own feeders, of one feeder or of the fleet, requests given up were within 5% of before.
250 chaos runs failed as before, but for one that fails in most replays on both builds.

**Not solved.** A conflict shows in a roll call only for the half of the members that are called. A watcher whose link cannot carry one question a page in 16 s is now stale for good. By arithmetic, that is about 16,000 members on 64 kbit/s.
