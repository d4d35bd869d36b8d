# After junk, a crash can take too long to show

Status: open. It is part of the price of [the longer verdict](n-carrier-loss-outlasts-a-verdict.md).

## Found by
The tests `TestWatchesRecoverFromJunkEverywhere` and `TestScramblingEveryRosterBreaksNoPromiseAfter30Seconds`.

## How it showed
45 s after junk in a fleet of 40, a watch saw a crash after 3.4 to 8.6 s, and after more than its test's 5 s in 4 of 24 seeds. 30 s after junk, a storm had a feeder refused for 10 s in 2 of 30 seeds (8 and 29).

## Cause
Junk left round trips, relayed paths and word of lag behind, and each lengthened the verdicts near it.
Apart from junk, a verdict takes 3.2 s, and the first try came up to 2 s after a crash if both adjacent neighbors probed in step.

## Fix
In part. A round trip is measured again if its checksum fails, or if it is slow and neither end knows why. Word of lag is taken back, and [a silent stranger's relay](n-relayed-warning-outlasts-its-peer.md) shows no block.
A gateway that is watched keeps its two adjacent probes 0.55 s apart. With 0.4 s, 3 to 7 of 40 seeds took over 5 s. With 0.7 s the slowest took 5.0, but wide seed 320000021 then passed the bound on idle traffic by up to 2%, in 14 replays of 20.
The storm still has a refusal in 2 seeds of 54 (3 and 22), and in 4 of 36 a few commits later (3, 7, 22 and 28).
In three of those, one far neighbor still had the dead gateway's word of heavy loss or of a slow witness. Why that was never taken back is not traced.

On 400 later seeds the watch was late in 17. Eight of those took 5.0 to 5.9 s, and nine 7.1 to 9.4 s. Of seven slow ones that were traced, five had a gateway that still took its link for narrow:
four by a jam's ceiling, which lasts for minutes, and one by a low reading of its rate. Its neighbors name it as a slow witness, which gives every trial within two hops a detour.

Such a ceiling is junk itself, or comes within a second from junk in what the pacer knows of jams and queues. So an audit that finds a damaged view now drops all of that.
On the same 249 seeds, 3 runs then still had such a gateway after 45 s, against 13. The watch was late in 2 (5.2 and 6.8 s), against 6 (5.1 to 7.9 s). Those counts are small, and the storm was not measured again.

## Cost
A few more probes for a gateway that is watched. After junk, a real jam has to be found again, as after a restart.

## Tried in vain
[Taking the word back](n-word-of-a-slow-witness-stays.md) mends only the word that has lost its cause.
Probing out of step everywhere kept all 48 seeds within 5 s, but took the idle traffic past its test's limit.
Asking once more, 12 s after such word, left seeds 3 and 22 as they were.
Dropping only a jam's ceiling at an audit that finds junk left 5 of 200 seeds over 7 s, against 6.

## Test
The checksum has `TestARoundTripThatIsJunkIsMeasuredAgain`, and the ceiling `TestAnAuditThatFindsJunkForgetsJams`. The rest has `TestACrashSoonAfterJunkShowsInTime`, which is expected to fail now and then.
