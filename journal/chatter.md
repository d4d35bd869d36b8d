# Chatter: a gateway that is heard and cannot answer

## The problem

A feeder whose backhaul failed in one direction was refused for 33 s. Failed both ways, it was denied in 4 s. A gateway that a key rotation shut out, and one that kept crashing at new addresses, held their feeders as long or longer.

The keepers' traces showed three waits, one behind the other:

1. Every datagram from a suspect began its silence anew, until patience ran out.
2. A gateway that misses nearly all its neighbors asks the rest for a veto. A deaf one asked those that it had yet to miss.
3. After the verdict, each of its calls renewed a veto, for as long as it kept knocking.

## The rule

**A link that works one way counts as none.** A block in both directions must be safe anyway, so nothing may rest on being heard alone.
An *answer* (an echo, a report or a receipt) shows that somebody reaches its sender, and counts as before. The rest is *chatter*. It counts in full only while its sender, or its relay, names a passing cause: a full link, loss or lag.
Otherwise it puts off a verdict by one second in all, for which a gateway that is back from a fade may send and not hear. And it earns one veto, which is not renewed.

These are the longest waits of a range, in seconds, on six simulated seeds with field links. Each row adds to the one above.

| | 1 of 100 is deaf | 3 are | 10 are | A rotation shuts out 1 of 24 |
|---|---|---|---|---|
| Before | 8.0 to 9.3 | 32 to 33 | 33 to 34 | 8 to 26 |
| Chatter puts off no verdict | 8.0 to 8.6 | 9.3 to 11.7 | 8.8 to 9.3 | 9 to 27 |
| It gains a second, and renews no veto | 7.9 to 8.5 | 9.7 to 10.5 | 4.6 to 18.8 | 4.8 to 9.6 |
| Several quick neighbors are asked for no veto | 4.2 | 4.8 to 9.6 | 4.6 | 4.2 to 4.4 |
| As a floor: cut off both ways | 3.4 to 3.5 | | 3.8 to 4.1 | |

## A crash loop at new addresses

Such a run gives no word until all in its range hold it, and is not denied while any does. Letting it speak sooner would weaken the guard against twins.
But nothing is promised to a run that is not acknowledged. So once one has had its verdict before that, the next at another address is on *probation*: it is held only when it has answered for 4 s, and is denied meanwhile.

| Gateways; up, down | Longest wait before, s | After |
|---|---|---|
| 12; 1 s, 2.5 s | 32 to 46 | 3.6 to 6.5 |
| 60; 1 s, 2.5 s | 41 to over 50 | 3.5 to 6.9 |
| 60; 0.3 s, 1 s | 24 to over 50 | 3.5 to 4.4 |
| 12; 2 s, 0.5 s | 4.1 to 4.4 | 7.8 to 8.4 |

The last row is a cost, which was not traced. The run that ends a loop also joins 4 s later.

## What failed

- **Ignoring every helper's word that it hears a suspect,** unless the suspect was answering. A bridge then denied a gateway in 1 seed of 26, against none. Such word is now ignored only where the suspect is also heard directly, so two-way blocks keep it.
- **No veto from a gateway that misses most of its own neighbors** changed nothing. A deaf feeder lodges its vetoes before it has missed any.
- **Probation on any word that a gateway was joining.** Far neighbors keep that word for a minute, so `storm-scattered`'s join p99 went from 4 to 7 s. It also flattered the table above.
  The word must now be fresh, and a rival that dies before it is held counts too. Beside the quicker verdicts, the four rows are then 9.5, 2.8 to 4.5, 5.1 to 5.3, and 3.8 to 9.5 s.

## Beside later changes

Once tries named other suspects, a deaf feeder's accusations made bridges of the healthy gateways around it, and the wait was 19 s again. Accusations are chatter too, so those of a gateway that is missed now open no dispute.
Nor does a helper's word count if that helper is out of reach, and a gateway that several neighbors answer promptly does not take itself for a drowning bridge.
A gateway that was shut out also took the tries that met its blocks for the onset of loss, and said for 15 s that it runs. It no longer does while most of its neighbors need a relay.

| Longest wait of a range, s | |
|---|---|
| 1, 3 and 10 of 100 are deaf | 3.2; 6.6 to 7.1; 3.6 to 4.3 |
| 1 and 3 of 12 are | 3.6; 6.2 to 6.5 |
| A rotation, on 24 seeds | 3.8 to 6.3 |

Three deaf gateways still hold their feeder about twice as long as dead ones. When that was last traced, vetoes at their keepers held it, probably those that their first calls to strangers earn.
