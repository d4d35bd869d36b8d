# One release back, and no further

**The problem.** Release 0.5.0 ran beside 0.3.0 and 0.4.0, and carried a side-by-side upgrade for 0.2.0, whose wire version differs.
That was 1,440 lines, with as many of tests, a second package, and four known issues. Three of them were wrong answers that could not be mended:
the upgrade inferred from silence whether a gateway had a package, and the core guessed a peer's release from its behavior.

| Option | Verdict |
|---|---|
| Mend the four | Two need to tell a purged gateway from one that is off, which no protocol can. One is what 0.3.0 says itself |
| Keep the side-by-side upgrade for a later wire version | The format grows by kinds and trailing fields, so nothing planned needs it. It is in the history, at 006bf82 |
| Run beside the release before only | Chosen. Older fleets go through 0.5.0, which still has all of this |

`wire.Revision` is 1, and each neighbor's is kept, so the core need not guess. A relay passes the origin's on in spare bits of its flags.
One of 0.5.0 drops them, which reads as revision 0: the safe side.

**What had to stay.** The hidden command `fernmoor upgrade wire`. The scripts of 0.5.0's package run it on the *new* program, during an upgrade and a rollback.
Without an answer they take it for 0.2.0: the rollback is refused, and a leftover `fernmoor-next` is handed the clients. The readers of all stored formats stay too.

The package's refusal goes by the installed version and by that command. It cannot tell a 0.4.0 to which a packager has given a higher number.
