# An id that two gateways use

**Problem.** With a stolen gateway and its replacement both running, `lookup` exited 0 with the stolen address, DNS gave it with no mark,
and so did the Go snippet in the manual. The conflict was there to be read, but nothing made a caller read it.

| Option | Verdict |
|---|---|
| Retry everywhere, HTTP too | A range would end at the twins' page, so one cloned disk would block every listing of the fleet. |
| A mark everywhere, and a better manual | Programs that are already written would go on calling the stolen gateway. |
| Retry wherever the mark can be lost | Chosen. It is the rule for an agent that is cut off. |

The commands exit 3 and DNS says SERVFAIL. Go's lookups return the whole result with `ErrConflict`, which is a `RetryError`, so a program written for 0.3.0
takes its branch for retry. `All` yields bare peers, so it ends with the error after its last gateway. It had been losing `Partitioned` in the same way.
HTTP and Go's pages keep the mark, since they must go on past it.

## After a twin has stopped

A conflict outlasted a twin's clean stop by 36 s, since only the lapse of the warning ended it. A gateway that stops now says goodbye to its twin too, which drops the warning, and takes the id at once if it had yielded.
Twins that cannot talk, and one that loses power, still wait for the lapse.

A clone with the original's `--advertise` address is no conflict, and is left so. Every answer to it goes to the original, so it is never proved or acknowledged, and no answer can name it. It warns `unreachable_address` itself.
To report it at the original would take a second kind of proof, of a source address, for a gateway that does no harm.
