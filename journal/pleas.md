# Those who lose a gateway prove the block, and the bridge only testifies

## The problem

Weak bridges still got the living denied ([K36](bugs/k36-bridge-denies-healthy-gateways.md)): 8 of 1,500 fresh runs of `walls`.
And storms with no wall were full of vetoes. They were a sixth of all messages in `storm-weather` at 1,000, and up to a quarter of all CPU at 60,000 on real sockets.

Both had one cause. [The bridge judged](false-walls.md) whether there was a wall, and a full link shows too little to judge by. To a radio in a storm, everything looks like a wall.

## Options

Requests that gave up in the first 64 s of `mixed-storm` at 1,000, seed 691152. These are single runs, which vary about twofold with luck. Other changes to verdicts were merged meanwhile, so the last row is not this one's gain alone.

| Design | Gave up | The hard cases |
|---|---|---|
| Disputes at the bridge, as before | 205 | A dozen deny |
| and the origin's last call | 181 | Those with no neighbor behind the wall are mended, or nearly |
| and keener disputes: any weak gateway names all, and tells the strangers that it serves | 663 | 7 of 19 still deny in 5 replays |
| and keener still, with receivers that screen the names ([the patch](patches/pleas-keener-disputes.patch) is one step further) | 1,526 | 3 of 12 |
| **Pleas and testimony,** first form | 53 | 4 of 20 in 3 replays |
| As kept | 14 | See [what is left](bugs/k36-bridge-denies-healthy-gateways.md) |

## The rule

A block is a fact about two gateways, and only the one that gets no answer can know it. That one usually has a good link, too.

1. A gateway that has tried another in vain, and then has word of it through a third, notes a *crossing*. It tries the lost one directly, and *pleads* with the third.
2. The third *testifies*: it lists its neighbors, and when it last heard each. That is not passed on, and by itself holds up no other id.
3. If the lost one was heard after it was first missed, and answers no direct try, the block is proved. The gateway lodges vetoes on all in the testimony, and renews them itself.

So a death starts nothing, since nobody hears the dead. At 300 gateways, `fades`, `sites`, `cuts` and `mixed-storm` lodged no testimony at all.

| Part | The run that called for it |
|---|---|
| A weak gateway testifies unasked | A plea would cross its full link twice more |
| Pleaders are told first, and renewals outlast the bridge's silence | `walls` 31000198: with 8 datagrams a second, each was told once in 10 s |
| The bridge passes another's proof on, and tells the gateways that are pleaded for | 31001275 and 31003255: one side took all the testimony |
| A veto names its bridge, so that another can take over. Nobody pleads while one does | 31002631: the only one that lodged died. In 31000047, 45 pleaded at once |
| A swamped bridge lists those that it has presumed dead or given up, for 5 to 10 s of silence | `bridge-narrows-as-a-wall-begins-2727`: 4 replays of 25, then none |
| An unpaced bridge is believed by one that has lost a gateway which it lists | The same case, at 3.9 s: 3 of 25, then 0 of 20 |
| A distant one asks for vetoes once three neighbors are accused | `slow-way-is-unknown-to-those-who-gain-the-range`: 5 of 60, then 0 |
| The first testimony of a lost gateway vetoes that one | `lifelines` 83100131: 6 of 80, then 1 |
| In a small fleet, so does any testimony of one that should be a neighbor | `walls` 31050770, where all who had lost it die: 6 of 8, then 0 of 20 |
| Three pleas with no gateway in common count as a proof | `bridges` 8830106, where every link is poor |
| A bridge that sees three such pairs says so, and holes then open wherever its veto comes | The wide wall's test denied on 9 seeds of 12, and then on 0 of 15 |
| For a gateway that is cut off, lasting word from across covers all that it has lost | `bridge-has-no-neighbor-behind-the-wall`: 4 of 20, then 0 of 18 |

## The last call

The origin may be the only one to reach a gateway, and know nothing of it. So it calls the last address before it denies. A keeper sends that address with its first word of a trial, and a collector when it is asked again.
One call goes ahead of the verdict. More follow only on a full link, near a block, after a long cut, or if the gateway has answered one before.

In `storm` at 300 it left the p99 at 2.6 s. It adds a timeout where the verdict is older than the request, and up to 4% of bytes in moving storms.

## What failed, and wrong guesses

- **"One that is no neighbor 0.3 s after word of it is blocked."** Every heal looked like that: `sites` gave up 205 against 20, and `cuts` 31 against 0. Direct tries brought them to 24 and 1.
- **Any wanted stranger as a crossing.** Joiners on radios had simply not tried them yet: 210 give-ups, against 88 with no vetoes of this kind.
- **One word from across a cut.** It can date from just before a death. Six such gateways took the p99 of `cuts` from 2.9 to 5.2 s.
- **Believing every unpaced gateway.** The onset of bad weather looks the same, and made 5,576 lodgings.
- **Answering direct tries before all else** kept a gateway with 8 datagrams a second from ever repairing. One that is strained now answers none.
- **Eight last calls near any block or strain** took `storm-weather` from about 200 give-ups to 850.
- **Last calls that expired after 5 s** were repeated in turn by a distant origin, which so never finished a range. And a crowd that called a jammed gateway kept it jammed.
- **We meant to make the package smaller, again.** Disputes are gone, but it grew. Without maydays, reprieves and the vetoes for vouched gateways and distant witnesses, 1 of 900 runs of `walls` denied, against 0 with them.
  That is too little to tell which could go, so all stay.
- **A busy bridge's own ranges** are still [refused](bugs/n-busy-bridge-refuses-ranges.md). Shedding relayed queries, passing on no vetoes, and calling only directly mended nothing.
