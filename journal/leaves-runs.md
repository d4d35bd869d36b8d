# A lease is no run

A lease proves only that its leaf ran when a host last heard it. Watches and the outage list took it for a run now.
Testers on real agents showed nine losses and wrong answers that came of that. Each has a page in [bugs](bugs/README.md).

## The rule

- Each word to a watch names its run, and says when that was last heard. A check asks both sites, and the newest word wins.
- A leaf that is down comes up only if it has run since. The asker says since when, and the host calls the leaf if need be.
- Only the register compares a run with a retirement, by the rule that it has for members. Hosts and watches give it times.
- `leafwatch/namesakes.go` merges a member and a leaf with one id for watches. `leafsearch` does for all other answers.

## What a new watch is told

The manual promises both that an `up` has answered since the watch began, and that watches cost leaves no data.

| Option | `synced` after | Data | Wrong `up` |
|---|---|---|---|
| Go by leases, as before | A round trip | None | For up to a keep-alive, which may be an hour |
| Wait for each leaf's next keep-alive | 25 s, or marked for up to an hour | None | None |
| **Call each leaf once, for a watch with a reader** | Two round trips. With a slow leaf that cannot be called, 4 s and marked | About 110 bytes a leaf, within its plan | None |
| Call for the outage list's own watch too | The same | The same at each start of a center | None |

The first and third were built. The others follow from the keep-alives.
The last would leave the outage list incomplete for an hour after each restart of a center, wherever one hourly leaf is behind NAT. That list needs no `up` now. It needs true dates, so its watch goes by leases and says when each was heard.
A reader's list names the leaves that it only awaits, or it would darken them in the outage list.

## A slow leaf's twin

A member appears with the id of a slow leaf behind NAT. The leaf was either unplugged, or runs on where no call reaches it. No host hears a difference until its next keep-alive.

| Option | If it was unplugged | If it runs |
|---|---|---|
| Show a conflict only once the leaf is heard, as before | Right | The conflict is hidden for up to an hour |
| **Presume one after 45 s** | A false conflict for up to an hour | Right |

The second was chosen, since a right answer outranks a quick one for the id that is in doubt. Plain lookups of such a leaf were `retry` before the member came, too. A goodbye avoids the doubt.
A watch shows a conflict by giving the leaf, so it still waits until that is heard.

## Wrong guesses

- Silent leaves were first asked after all the others, in one message. Its ids were then out of order, so hosts dropped it. The search found that in 7 runs of 200, and no test did.
- Letting the outage list ignore an `up` that is older than a retirement would have kept a running leaf dark: the watch tells no leaf twice.

## The search

`go test ./internal/lab/judge/lives -first-seed 1000 -seeds 240` plays random lives of five ids, at about 5 s of CPU a run. It has one link and no loss, so `fernlab chaos --shapes leaves` is still needed.
It found eight more bugs in its first 1,100 runs, the last two in the last 140, so there are likely more. With single fixes undone, it failed in so many of 24 runs:

| Undone | Runs |
|---|---|
| A new watch calls its leaves | 6 |
| A member's `down` waits for the leaf, and is then given | 3 |
| A range has the conflict | 2 |
| The newest word wins | 1 |
| The member is given again after its twin | 1 |
| A leaf that is down needs a newer word | 0 |
| A host keeps a sighting beyond the lease | 0 |

## A storm

In the simulator, 40% of 10,000 leaves on field links lost power, with one host a site. Of 3,000 streams of feeders in the next 30 s, half had named every survivor in 0.34 s, and 99% in 0.71 s. That is one run.
