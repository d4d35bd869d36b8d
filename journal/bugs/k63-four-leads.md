# Four leads: a round trip, a race, 2038, and a hung key file

Status: fixed.

## Found by
A model testing crashes, hangs, leaks and guards.

## How it showed
`FuzzDecoder` failed within seconds. The race detector flagged a DNS write. The other two came from reading: on Armv7 every datagram would seem to have waited for 136 years from 2038 on, and a key file on a hung mount would keep `SIGTERM` from being seen.

## Cause
An Update was written with the power flag but no departure. The write copied a struct that the reader was changing. An arrival stamp has 32 bits of seconds there. Secrets were read by the goroutine that also waits for the stop and feeds the watchdog.

## Fix
The flag is cleared first. The write uses the connection itself. Waits are reckoned modulo 2³² seconds. Secrets are followed by a goroutine of their own.

## Cost
None.

## Tried in vain
Nothing. The fix for 2038 has not run on a 32-bit machine past that date.

## Test
The saved input of `FuzzDecoder`, the tests of package `dns` under `-race`, `TestAStampOf32BitsStillDatesADatagramAfter2038`, `TestAKeyFileThatHangsDoesNotHoldUpAStop`.
