# A woken leaf passed for restarted

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
After a sleep or a step of the clock it had a new `boot`, so quiet feeds reported a restart.

## Cause
Watches give the low 32 bits of the wire's boot number, which is drawn anew in case the machine is a resumed snapshot.

## Fix
The leaf keeps those bits, and draws the other 16 and its counter.

## Cost
Two copies of one snapshot share a boot number once in 65,536, and then show no conflict. Their nonces still differ by the counter's 31 bits, and AES-SIV survives a repeat.

## Tried in vain
A number of its own would need new hosts and new watchers.

## Test
`TestALeafKeepsItsRunsNumberThroughASleep`
