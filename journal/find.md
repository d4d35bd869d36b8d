# Finding a gateway by a text

## The problem

People know a gateway as "St Mary's Road pole", or by a tag. The page found only a feeder's whole name, and the command nothing.

## The choice

The search reads the ledger, which has each profile anyway. An index would cost memory at every center, for a request that a person makes. Only ranges that are being watched are searched, since the rest may be months old.

| Step | 60,000 Latin names | Cyrillic | Garbage |
|---|---|---|---|
| Decode each profile, and fold each text with `x/text` | 242 ms | 753 ms | 48 to 75 MB |
| Fold each character once, and decode only the profiles whose bytes hold the text | 97 to 102 ms | 133 to 137 ms | 4 to 6 MB |

That is `BenchmarkFindAmong60000`, on two cores of a machine with a load of 90 to 180. The first row also shared them with other tests, so the garbage is the surer figure. The ledger is locked only to copy 256 members at a time.

## Not done

There are no near matches for a misspelling. A twin's second address stays on the page for as long as the gateway warns `duplicate_id`, which is the core's to say.
