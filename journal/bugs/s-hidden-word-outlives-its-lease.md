# Beside slow machines, word of a hidden gateway goes round for three times its lease

Status: fixed.

## Found by
The model that worked on slow machines, in `fernlab hosts`.

## How it showed
Keepers refused a storm's dead for 14 s, and word of hidden gateways was an eighth of all datagrams. With no such word, three storms of 1,200 gave up 136 requests in place of 1,580.
A log of each word that was passed on showed one that began with 5 s left, and lost only a quarter of a second in each second.

## Cause
A word states how much longer it holds. Its receiver took off the time on the link, but not the time for which it had lain unread. So each laggard lengthened it by its lag, and the others took that for a renewal.
[Holds and ties](../slow-hosts.md#four-causes) had had the same fault.

## Fix
A gateway passes such word on less its own lag. It keeps the whole for itself. Only a witness can now lengthen a word, which it does for as long as it has evidence.

## Cost
Those three storms give up 226, with the crowd's fixes of the same day. A true word that passes a laggard ends when its witness said, and no longer a turn later.
Of 74 districts whose way's whole machine lags, 4 were denied before and 7 after. The stolen time had covered the gap between the longest wait for a laggard, which was 6 s, and its first word.
So that wait may now last 7.5 s, which only a lag of over 0.75 s reaches. Then 5 of 75 were denied, which is within chance of the 4.

## Tried in vain
Taking the lag off the gateway's own wait too gave up 344, and passing nothing on while it lags 299. Both weaken more, for a gain within luck.

## Test
`TestWordOfAHiddenGatewayGainsNoTimeByLyingUnread`.
