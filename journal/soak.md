# Why idle traffic rose in a soak

## The problem
Among 40 real agents under steady churn, traffic between the spells of churn rose from 95 to 459 bytes a second, and was still rising when the soak ended. A leak would have been a bug against P5's caps.

## What it is
We ran the soak again for 26 minutes, with a restart every 1.2 s. A quarter of the restarts took a new address, and 6% were replaced by a new id. The median of the gateways that never restarted went from 144 to 230, 259 and 298 bytes a second.
The count of lost peers stayed under 20, so our first guess was the watches of retired ids. That was wrong: the count leaves out the addresses of gateways that run elsewhere.

The same churn in the simulator, with each datagram counted by its messages, gave these bytes a second for one gateway:

| Minutes | 0 | 14 | 28 | 41 | 55 | 69 | 83 | 97 | 111 |
|---|---|---|---|---|---|---|---|---|---|
| Knocks on silent addresses | 0 | 43 | 83 | 123 | 169 | 205 | 216 | 217 | 219 |
| All | 64 | 125 | 158 | 199 | 257 | 290 | 312 | 311 | 308 |

Every address that a neighbor has left may be the last link to a part of the fleet, so it is [knocked on once a minute for an hour](bugs/r072-old-reserve-is-passed-slowly.md). The traffic therefore grows for a little over an hour, and then stays level.
It is about a byte a second for each address that a neighbor has left in the last hour.

## The choice
Nothing was changed. That soak restarts each of 30 gateways 80 times an hour, and the brief's rollout restarts one in twenty.
Skipping the addresses of gateways that have answered elsewhere would save most of it. But P2 counts a pointer as a link whichever gateway answers there, and reused addresses are ordinary after a storm.
