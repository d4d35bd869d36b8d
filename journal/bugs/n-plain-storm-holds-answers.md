# A plain storm held answers about the dead for up to 10 s

Status: fixed. It was in no release.

## Found by
The standing benchmark, on 1,000 real processes.

## How it showed
Damaged feeders waited 6 to 10 s at p99, against 3.1 s in 0.4.0, and the repair took 11 to 16 s, against 3.5. [Every run](../results-0.5.md) is listed.

## Cause
A log of each verdict's parts showed 76 of 1,732 taking 5 to 10 s. In the burst of the fleet's start, 68 gateways had read their links as lossy and 5 as narrow. Nearly all knew better within 12 s, but their far neighbors kept the old word until the next sweep. Word of loss adds seconds for ARP to a verdict. Word of a narrow link makes every storm's verdict within two hops take 9 s.

## Fix
A gateway notes what each neighbor was told of loss, delay or a narrow link, and probes it once that has ended. Word of a slow witness is then taken back at once. In the next run all 1,732 verdicts took under 4 s, damaged p99 was 4.2 s, and the repair took 4.5 s. That was its best run. [Three later ones](../results-0.5.md), with further fixes, had a damaged p99 of 4.5 s and repairs of 5.5 to 7.5 s. [The longer verdict](../arp-costs.md) explains a second of that, and the rest is not traced.

## Cost
One probe to each such neighbor. Idle traffic stayed at 94 bytes a second.

## Tried in vain
Nothing.

## Test
`TestASpellOfPoorLinkDoesNotLengthenLaterVerdicts`.
