# Requests outlasted their timeout where they should have been refused

Status: fixed. An agent that the kernel does not run is still late by that time, as the promise allows.

## Found by
The lab's scenario `one-center`, and a model testing the clients.

## How it showed
One real agent with `--budget 4096`, in a fleet of 20 on three shared cores, got lookups with `timeout=1s`, pipelined on 8 connections for 12 s. One run each; late is over 1.3 s.

| Asked a second | Before: late; slowest | Now: late; slowest | Now: found; refused |
|---|---|---|---|
| 20,000 | 193,777; 5.5 s | 0; 0.25 s | 228,668; 11,332 |
| 60,000 | 624,707; 30.9 s | 0; 0.31 s | 255,110; 464,890 |

Besides, `fernmoor outage` with two agents and 4,400 dark took 16.6 s of its 10.

## Cause
The door takes requests in one by one, and gives the protocol its turn between. So the protocol was never late, nothing counted as busy, and the excess waited in the sockets. A request's age came from the socket's latest arrival, which under such load is always just now.

The command's timeout bounded only its wait for a picture, and not the lookups of those about which the agents differ.

## Fix
The door notes since when each read has left more in the socket. That time counts against the timeout, and after 250 ms the connection's questions are refused unparsed until none waits. Only Linux is asked what waits.

With several agents, the command's lookups end with its timeout, or after 2 s if less is left. It then lists the undecided as dark, and exits 3.

## Cost
A system call after each full read, and each with TLS. A client that writes thousands of lookups at once gets more refusals: a batch is for that.

## Tried in vain
Nothing. `fernlab chaos --vary links,pairs,watchers --runs 1 --mode clean --shapes cold-starts --seed 30081723` passed already before this change, so it shows nothing now. Its origin had lost 99% of its processor. The runs of 400 and 1,000 real processes were not repeated.

## Test
`TestQuestionsThatComeFasterThanTheyAreTakenInAreRefused`, `TestOutageDoesNotSettleDisputesBeyondItsTimeout`.
