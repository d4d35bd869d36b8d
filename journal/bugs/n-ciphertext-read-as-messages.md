# A gateway that was short of CPU read ciphertext as messages

Status: fixed. No release had it.

## Found by
A model that traced why no gateway of 60,000 on real machines got its roster.

## How it showed
After a cold start with certificates, all rosters stayed untrusted for over a minute, and gossip took a fifth of the CPU. The profile had time in `judgeAside`, which runs only after a roster has leapt two generations. A new fleet has none.

## Cause
The port opened and sealed datagrams in one buffer, and relied on nobody sending while one was read. But a gateway that lags lodges a veto as soon as it reads an accusation.
The rest of the datagram was then the sealed veto, which was decoded as authentic messages of random kinds. On 600 real gateways, a check in the port saw that within 15 s, and the messages were malformed.
We infer that at full size one was a roster's page with a random generation, which every other roster followed. Any other kind could have come up too.

## Fix
What is opened has a buffer of its own.

## Test
`TestSendingInTheMiddleOfADatagramLeavesTheRestOfItAlone` in protocol/session.

## The same mistake elsewhere
A second model searched with a build that gave each datagram and decoded message pages of its own, and barred those once it had been handled. That build also reported a datagram that was begun or encoded over, a field left from an earlier message, and a core that was used after its turn had given the workspace back.
It played 62 chaos runs, with keys, certificates and leaves, five scenarios, and the tests of `node`. Beyond 20,000 messages of a kind it guarded one in 16.

Nothing kept a message, but a `Condition`, whose lists are taken from the decoder on purpose. The roster did queue news while a Sync was being put together, in the same buffer. That was harmless only because the news is shorter than the 22 bytes kept for a From. `Encode` now has a buffer of its own, which `TestEncodingInTheMiddleOfADatagramLeavesThatAlone` demands.
The decoders of `proof` and `keyring`, and the pools of `transport`, were only read.
