# Refusals and slow repair that no test shows yet

Status: untested. Models found these in large or real runs of earlier builds. There was no time for a fix, or for a case that is small enough for a test.

| What happens | What shows it | More |
|---|---|---|
| Without the kernel settings, a death on a lossy link holds its feeder for 16 to 19 s | `go test ./internal/lab/run/sim -run xxx -bench Denial -benchtime 1x` | [ARP](n-loss-hits-arp-too.md) |
| Sixty agent processes on a core give up requests, and 110 miss the repair | `storm` 53123 on 36 machines of one core | [Full size](../full-size.md) |
| Repair grows faster than log² n above 4,000 gateways | `fernlab scaling start-line --gateways 1000,4000,16000,60000` | |
| A narrow link that reorders datagrams is measured too fast, and jams for 10 s | Real agents behind such a router | [The check's network](../checks-own-network.md) |
| A link that narrows while idle fills a deep queue once | Real agents at 64 kbit/s with a queue of 10 s | [K64](k64-deep-queue-stays-full.md) |
| A loaded small fleet takes 16 to 38 s to recover from a fault | `fernlab jams --seed 831030 --runs 1` took 19 s, and gave up none | [Jams](../jams.md) |
| A fleet with nearly all links under 128 kbit/s cannot carry the field load | `fernlab sweep slow-radio --gateways 1000 --seed 39101`. Two seeds at 200 passed | |
| The mark can outlast a heal by 21 s while deaths go on | Real agents | [The check](../independent-check-features.md) |
| `range --tag` through 64 kbit/s never reaches a distant client with a timeout of 3 s | Real agents | [The page](n-tag-page-never-reaches-a-distant-client.md) |
| A gateway that misses nobody takes 25 minutes over 200 reserved addresses | Real agents | [K16](k16-last-link-forgotten.md) |
| A black start of 60,000 gave up 3,923 requests | `black-start`, seed 54101 | |
