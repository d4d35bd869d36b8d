# A spare from a bench with another key or authority brought its ids and retirements

Status: fixed. [The bugs that it caused](n-doubted-folders-hide-the-dark.md) are fixed too. A bench with the fleet's own key [cannot be told](n-spares-spread-their-bench.md).

## Found by
A model that checked the stated limits on real agents.

## How it showed
One spare from a bench of 8 joined a fleet of 12. Every list then had six of the bench's ids as dark, and lacked the fleet's own dark gateway, whose id the bench had retired.

## Cause
A folder named only its network. A start with another key cannot tell a bench from a missed rotation, and [two guesses by rosters](n-bench-with-the-fleets-name.md) lost true records.

## Fix
The file `lineage` names the last 40 keys and authorities that the gateway has had in its fleet, and a gateway tells those to any that inquires. A folder that has none of the present ones is *in doubt*.
Its gateway joins with an empty roster and register. Its own lists go by the folder and are not complete, and it saves the fleet's ids apart. It asks up to 8 neighbors, and 8 that both rosters have.

| What it finds | Verdict |
|---|---|
| One has had a key of the folder's | Its own |
| It is cut off, or many do not answer | Wait |
| The folder lists most of the fleet, as when all got a new key at once. Or those who should know cannot say | Its own, once nobody asked has new seeds that are silent |
| Otherwise, a stranger that is not cut off has never had such a key | Another fleet's |

A verdict must come three times in a row. Its own folder is then merged into the fleet's roster and register. Another's files are renamed, and come back at a start under their key.
On real agents, one spare and five that started before their backhaul brought nothing, with keys and with certificates. Their lists were right 6 to 13 s after they could reach the fleet.
A fleet of 12 that was stopped, and given a new key or its first certificates, lost nothing. With a new key its list was complete after 20 s, as it was before.

## Cost
One more file, and 2 bytes in a Condition with 4 for each key. While a folder is in doubt, what is retired there does not spread, and the bench's history can be read or forwarded. Silent seeds or a cut can make that last a day, as can a bench of over twice the fleet's size.
These are still believed: a folder of release 0.6.0, any folder in a fleet that runs only that release or has no data folders, and a bench that has most of the fleet's ids.
A true folder is set aside if it lists at most half of the fleet, and none of those asked has had its key under this release. The fleet keeps its own roster and retirements, and the files can be renamed back.

## Tried in vain
Nothing new.

## Test
`TestSparesFromABenchWithAnotherKeyBringNothingOfIt`, `TestAFleetThatIsGivenANewKeyAtOnceKeepsItsRecord`, `TestASiteThatWasOffThroughARotationBringsItsRecord` and `TestAFolderIsSetAsideOnlyOnTheWordOfAWholeFleetThatNeverHadItsKey` in runtime/node.
