# A gateway that stalls with no warning is denied

Status: limit.

## Found by
Runs on virtual machines with [full cores](k06-agents-on-full-cores-denied.md).

## Proof
Take a gateway G that has had every turn on time, and a time T.

- **Run A:** G loses power at T.
- **Run B:** G gets no turn from T to T + 10 s, and then goes on.

G sends nothing in either, so all others receive the same datagrams, and give the same answers. P9 demands an answer about its feeder within those 10 s, and P1 forbids listing it in run A. So run B denies it.

## Checked by a second reader, a model
The proof holds. G cannot warn of a stall that has not begun. Its kernel could answer a ping, or refuse a datagram after a crash, but a stalled virtual machine's kernel is as silent as one with no power.
A stall of 2.3 to 10 s is denied too, though the runs then part in time. That breaks no promise: P8 covers a stall of up to 1.5 s, and calls a longer one the gateway's own outage.

## Rate
Always, for a first stall that outlasts a verdict, if somebody asks meanwhile. How often machines stall so was not measured.

## Tried in vain
[Longer waits](../short-of-cpu.md#processes-that-stop-for-many-seconds). They only move the length of the stall, and slow every death.

## Test
`TestAStallWithNoWarningIsDeniedOnlyBeyondThePromise` in lab/run/sim demands no denial for 1.5 s, and is marked for 10 s.
