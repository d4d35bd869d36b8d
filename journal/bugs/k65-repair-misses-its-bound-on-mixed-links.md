# Repair missed its 90 s on mixed links

Status: fixed. The cause was traced and the fix measured in the simulator, on the fleet, links, storm and load of the failing seed. On real processes that seed now repairs in 21 s, but [fails on refusals and watches](n-independent-check-fails.md).

**Found by** the independent check, `make verify SEED=2498108`, on a machine that the fleet filled.

**How it showed.** 47 tables were still wrong 90 s after a storm.

**Cause.** Any lag of 50 ms switched off the trains, and the jam rule too. On a busy machine a radio therefore never learned its rate, and was sent to at the full budget, so that its repair was lost in its own queue.
With free processors the scenario repairs 15 s after the last fault. With 32 gateways to a quarter of a core, 15 of 240 radios knew their rate at the storm's end, and repair never ended.
Even without lag, repair could fill 64 kbit/s so that under three cars of a train got on, which gave no reading.

**Fix.** Trains go on up to a lag of 500 ms. They are waited for longer, and the lag comes off their slope. Retries count as trouble while loss cannot be told.
Under lag, two lost trains in a row, on a link that works, are read as 64 kbit/s, and later trains raise that.

| That scenario, every client retrying attempts of 3 s | Last change of a table, after the last fault | Refused for 10 s in the calm | Living evicted |
|---|---|---|---|
| Before (some clients do not retry) | Not within 63 s | 3,253 | 115 |
| Trains under lag (likewise) | 22 s | 4 | 6 |
| And lost trains, [marks](k20-popular-gateway-on-a-narrow-link.md) and [retries](k17-crowd-for-a-far-feeder.md) | 24 s | 0 | 2 |

**Cost.** A lagging gateway whose tries are often repeated sends a train of 8 kB every 15 s. One that lags by over 500 ms still measures nothing.

**Tried in vain.** Reading lost trains so without lag too (1b308e1). On shared channels that took the place of the jam rule, and 7,883 requests gave up, against 2,247.
A quicker jam among fragile neighbors took that to 3,373, but a generated run then refused a lookup for 10 s, which there was no time to trace.

**Later.** Without lag, a radio whose trains were all lost [kept the rate of its former link](n-narrowed-link-keeps-its-rate.md). That is fixed.

**Test.** `TestRadiosLearnTheirRateOnABusyMachine`.
