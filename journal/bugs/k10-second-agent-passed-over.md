# One agent's denial stood while another had not agreed

Status: fixed.

## Found by
A model testing the clients and connectors, and one following up leads.

## How it showed
A district was cut off with the second agent. Its running gateways were not found, unmarked, and watches were `synced` without them, when that agent said retry, was 600 ms away, refused the watch, had another token or certificate, or was at work when the audit's time limit ended.

## Cause
When time ran out, the best reply stood, and a denial outranked a retry. Every failure but a retry counted as gone. Silence counted as a freeze after 0.7 s, which is less than a distant agent's handshakes. A watch stopped waiting after 10 s.

## Fix
One rule, in `client/panel.go`: a negative answer needs each agent to agree or be *excused*, and is otherwise a retry that names the agent. Only a failed dial, a proxy's 502 to 504, lasting silence or isolation excuses (`client/trouble.go`). An unjoined agent is excused only without neighbors.
Any agent but one on plain loopback may be silent for the longest supported round trip. So may one behind a tunnel on loopback: that has read the probe, which the kernel's table of sockets shows, while a frozen agent has not (`client/unread.go`). Off Linux every agent gets the long wait. A TLS handshake and each piece of a response are signs of life.
A watch is stale while such an agent gives no list. One that refuses the watch is asked for a page of each range every 3 s, so that it cannot keep the watch stale for nothing.

## Cost
A frozen or unplugged agent that is not on plain loopback holds a negative answer, or a `down`, for 3.7 s instead of 0.9 s. No shorter wait tells it from a distant one.
Half a rotation of tokens refuses negative answers and ranges. A watch with over 256 gateways in a range is stale from 10 s after another agent's restart until that one has its list.

## Tried in vain
The random test showed that an excuse could be seconds old: a probe that had waited out a freeze set the pause before the next. An isolated agent is now probed five times a second.

## Test
`client/dissent_test.go`, `client/unread_linux_test.go`, and the random `TestEveryAnswerInAStormIsRightOrUnsure` (`-storms N` plays more seeds).
