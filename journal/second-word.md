# A sign of a block needs a second word

## The problem

[Flanks](flanks.md) raised the give-ups of `fades`, `cuts` and `storm-weather` two- to threefold. We logged each hold and each word of a hidden gateway with its subject, and what kept each keeper from denying the dead.
All figures are simulated unless they say otherwise. A storm is its first 60 s at 1,000 gateways, with attempts of 3 s. One run moves by a third.

Nearly every costly sign was about a gateway that had been **heard once through another, and had then died.** A front kills seven a second, so some always die just after a fade, a heal, or their first relayed echo.
Such a gateway fails every direct try, like one behind a block. Its word lasted 5 to 8 s, and reached back over losses that had been denied for 20 s.

The floor is a run in which holds and flanks keep nobody.

| Gave up | Before | No flanks | No holds | Neither |
|---|---|---|---|---|
| `fades`, seed 301 | 44 | 21 | | 9 |
| `sites`, 301 | 21 | | | 10 |
| `cuts`, 301 | 10 | | | 2 |
| `storm-weather`, 302 | 212 | 151 | 229 | 101 |
| `mixed-storm`, 301 | 124 | | | 54 |
| Late in the phase of trouble, of 1,647 | 108 | | | 41 |

## The rules

A gateway behind a block runs *while* it misses a direct try. So a sign needs word that follows such a try. Among sound links that takes under a second, well within a verdict. Among slow ones it comes too late, and the first word counts as before.

| Rule | Why it is safe |
|---|---|
| 1. A gateway is hidden only once it has been heard twice, 0.6 s apart. A relayed neighbor must echo after the direct way has failed its test, and is probed for that | Its own veto stands from the first word. Poor links and lag are exempt |
| 2. A neighbor that answered directly 1.5 s after a loss bounds that loss, even once it is lost too | It is the same answer that a living flank gives. It bounds no stranger, whose silence has no date |
| 3. A relay counts a chain only once its own direct test has failed | In traces of loaded districts, pleas or a race had begun a hold before it. Slow links are exempt |
| 4. A detour's direct try is repeated at its first answer. A young relay beside a loss gets more direct tries, and any direct answer ends a relay | They only add evidence |
| 5. One testimony proves no block, and its veto keeps the date of the hearing | The next plea goes at once. A weak way and a poor link are exempt |
| 6. Word that resumes after a fade's length begins no hold for 0.75 s, in which the direct way is tried | The verdicts have fallen by then, so no race is lost |
| 7. Once a sound way leaves a gateway out of its testimony, nothing new begins on its word | What stands outlasts a fade, and any new word undoes it |
| 8. A gateway that many reach directly no longer makes all that a full way lists count as fresh | It is still vetoed itself. It is behind no block, so it shows none |
| 9. Two extensions second each other only if they date one moment. A full list merges only holds of one kind | An extension keeps only its own moment's losses. A merged hold keeps all that either kept at its date |

## What each step gained

Each column includes those before it. A blank was not played. Others changed the core in between.

| Gave up | Before | Rules 1 to 3 | 5 | 6 | 7, 8 | All |
|---|---|---|---|---|---|---|
| `fades`, 301 | 44 | 33 | 17, 19 | 19 | 16 | |
| `fades`, 302 | 38 | 15 | | 15 | 16 | |
| `sites`, 301 | 21 | 18 | 10 | | | |
| `cuts`, 301 | 10 | 16 | 20 | 3 | | |
| `storm-weather`, 302 | 212 | 184 | | | 210 | 131 |
| `mixed-storm`, 301 | 124 | 55 | | | | |
| Late in trouble, seeds 1 and 3 | 108, 56 | | | | 65, 40 | |
| The same, seeds 2 and 4 | 66, 47 | | | | 65, **238** | 63, 25 |

The 238 was one false extension, which rule 9 mends. Two witnesses had meant moments 15 s apart, and merging then carried the hold on to second 49.

On fresh seeds, one build with and without these rules:

| Gave up, seeds 8801 to 8803 | Without | With | Marked, without and with |
|---|---|---|---|
| `cuts` | 13, 30, 9 | 2, 0, 2 | 11,037; 10,732 |
| `fades` | 22, 90, 39 | 2, 80, 19 | 5; 5 |
| `sites` | 29, 3, 64 | 19, 2, 43 | 1,174; 1,253 |
| `storm-weather` | 159, 93, 62 | 139, 86, 69 | 0; 0 |

The first three sent 6 to 18% fewer bytes. No storm had a false denial.
On real agents, one run of the check at 250 had 3 violations in the phase of trouble, and 31 in churn, beside starved agents. No run of the old build stands beside it.

## Denials

Behind a pair in bad weather, none of 100 fresh fleets denied, against 2 without the rules. Nor did any of 90 `walls`, 27 `bridges`, 22 `districts` and 13 `ties`.
Of 100 saved cases, four denied: three merges, and `every-witness-of-a-block-is-weak`. That one did in 1 replay of 6, and its test allows 2 of 4.
Two runs ended with a range refused after 30 calm seconds, with no keeper held. They were not traced further: `districts` 880100021, and `bridge-omits-from-its-own-ranges` with seed 880100000.

## What lost

| Variant | Result |
|---|---|
| A second word in weather too, if a storm is under way, and a word that grows only with its hearings | 2 of 18 fleets in bad weather denied, against none. The first word there comes 5 to 9 s into a block |
| Rules 1, 3 and 7 for relays among slow links | 3 of 60 denied, against none. With those exempt it was 2 of 120 |
| A lost flank bounds strangers too | It was in both of those builds. Any answer of the last 15 s then cleared a stranger |
| [Long holds count from another's first trial](patches/second-word-dated-holds.patch) | The check's churn had 63 late against 68, and its mixed links 73 against 72 |

We expected to need a word that takes a hold back. It was not built: most subjects were dead, and would never have answered.

## What stands in the way

- **The first 10 s of a front in bad weather.** Silences there are dated to about 3 s, so 20 to 40 deaths look like one block. Each waits until the others have left all views, for up to 13 s. In three runs, over 90% of the looks that waited for flanks past 7 s were at deaths of the front's first 14 s. Not built: knowing a storm by the ids that leave the views.
- **A gateway that is just back leaves direct tries unanswered for up to a second,** while others hear it. We suspect its budget, which the accusations fill. That begins the wall and the holes of `fades` 8802, and the holds of `sites` 8803. Not tried: answering those tries first, or counting how many helpers have had its answer.
- **In trouble,** most of what is late is a feeder with several deaths beside a round trip of 3 s, which P8 forces. Gateways that are blocked alone still open holes.
