# A gateway kept its own deep queue full

Status: fixed.

**Found by** a model following leads on real agents, behind `tc tbf` at 64 kbit/s with a queue of 5 to 10 s. The lab had only queues of 200 ms.

**How it showed.** With no load, both queues stayed full for minutes. The gateway and its feeder were refused throughout, in 13 runs of 13.

**Cause.** A deep queue loses nothing, and both the trains and the jam rule went by loss or by echoes that came within a few seconds.
Later echoes matched no challenge, so the gateway saw no sign of its link at all, while it and its neighbors kept trying.

**Fix** (`pacer/queue.go`). The pacer times a few tries itself, for up to a minute. A link keeps its order, so an echo that another has overtaken was held up elsewhere.
Three in order, from two peers, that come 2 s later than the path explains, count as a jam. The gateway then sends a quarter of what arrives, and its neighbors try it every 4 s.
Once the queue has drained, a train measures the link and lifts the ceiling. A train is now waited for until something overtakes it.
A delay under traffic that could not queue on 64 kbit/s is taken for the path's.

**Cost.** A first start behind 10 s of queue still fills it once: it was acknowledged after 7 to 31 s, in five runs.
A busy gateway whose round trip suddenly grows by over 2 s holds back for about 8 s.

**Tried in vain.** A threshold of 1 s, which jitter and shallow queues at both ends can reach. Timing a nonce that a reply repeats: it made the path seem short, and jammed a distant joiner.

**Later.** Under steady load the queue still filled, from [its own clients](n-own-lookups-jam-a-deep-queue.md) or [a crowd](n-crowd-keeps-a-deep-queue-full.md). Both are fixed.

A tester saw two idle starts of seven behind a queue of 5 s not settle. On 5f1c9889, eight of eight on real agents were acknowledged within 8 s, and their queues stayed empty.

**Test.** `TestAGatewayDoesNotKeepADeepQueueFull`, of whose 32 cases 7 fail without the fix. Its two kinds of start collapse only on real links.
