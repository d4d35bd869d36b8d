# A long answer that overflowed a queue ruled its agent out

Status: fixed.

## Found by
A model testing the client's last fixes.

## How it showed
One center's list crossed 64 kbit/s with a queue of 96 kB, under cubic or reno. 7 of 8 merged lists were complete with its running gateways as dark, and `--retire` took those.

## Cause
A lost segment came again only after the 12 s of that queue. A stalled answer was allowed 5 s more than any silence.

## Fix
An answer that has begun is allowed the time that the slowest link takes for what can still be on its way, and as long as it has taken so far. Agents now say the length of a page, so that is seldom much.
The allowance outlasts the client's timeout, until a probe gets through. Before, it ended there, and with the default timeout `--retire` still took all 4 running gateways. If no timeout is given, a list may stall for that allowance, up to 20 s. A timeout that is given holds: the list is then a retry, and nothing is looked up.

## Cost
A link that dies within a feeder's page holds it for 4 to 7 s. Within an outage list, whose length is not said, it holds that for 9 s, and a second more for each 7 kB that has come. Beyond 20 s, or a given timeout, that is a retry.
No shorter wait is safe: until then, a sound link with a deep queue delivers just as little.

## Tried in vain
A fixed allowance, which gave either this bug or a wait after every short answer. An allowance for all that each answer had brought: those added up, and a dead link outlasted the timeout.
Giving a stalled list up at its timeout, and looking its gateways up instead: those answers filled the queue again, and the next command, which knew nothing of that, ruled the agent out.
On paper only: the kernel's count of segments shows that a stalled link still works, but not behind a tunnel or a proxy.

## Test
`TestAnAgentWhoseLongAnswerStallsIsNotRuledOut`, `TestALinkThatDiesInsideAnswersGetsOnlyTheTimeForTheirRest`, `TestAListThatStallsBeyondTheTimeoutIsDoneWithoutOnlyIfItsAgentStaysSilent`, `TestAGivenTimeoutEndsAStalledListWithARetry`, `TestAnAgentSaysHowLongALongAnswerIs`.
