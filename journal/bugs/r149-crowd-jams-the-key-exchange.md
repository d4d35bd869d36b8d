# A crowd of new gateways jammed its seeds

Status: fixed.

## Found by

A model testing repair on real agents.

## How it showed

With an RSA 4096 chain, 45 of 600 joined in two minutes. With 1,000 old revocations, none of 300 joined in 104 s.

## Cause

The allowance for strangers was taken for each datagram, so greetings lost their last. All callers fetched from the seeds at once, and none finished.

## Fix

A member reads a greeting whole or not at all, serves three fetches at a time, and queues their requests. It sends other callers on to a neighbor, or to one that it has just served. They then mostly leave the seed alone.
A long chain travels when it is asked for, or else after gaps that double from 2 to 32 s for each address.

On three cores, the 600 were exact after 64 s and the 300 after 47 s, and after 80 and 73 s beside other work. [The drills](../identity-drills.md) play `rejoin` and `partition` at 1,000.

## Cost

Anybody who greets a busy member learns another's address. Callers of 0.6.0 ignore referrals.

## Tried in vain

Referrals alone: callers went back to the seed with each knock, and 243 of 1,000 had joined after 88 s. Counting only queued fetches as busy: over 500 fetched at once, and all took 86 s.
One gap for all addresses: a model testing that showed that dark seeds used up the turns, so a join through a seed of 0.6.0 could take minutes (`TestADarkSeedDoesNotUseUpAnothersTurn`).

## Test

`TestACrowdGetsTheKeyFromOneSeed` in lab/run/sim. [Its demands](loosened-tests.md) have changed twice.
