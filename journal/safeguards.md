# A test for each safeguard

**Problem.** A review took twelve safeguards against a false denial out of 56ad384, one at a time. Four of those edits passed every test, and two more were caught only by the search of small fleets.
An optimizer could have removed any of them, since most safeguards cost time and nothing else shows.

| Option | For | Against |
|---|---|---|
| A general mutation tester, which flips every operator | Nobody chooses the edits | Most edits of the core change only speed or traffic, so the survivors would need sorting by hand after every run |
| Rely on `fernlab chaos` | It judges the promise itself | A safeguard may matter in one run of 10,000, and a failure does not name it |
| A table of exact edits, each with the test that must fail (chosen) | It is also the list of safeguards, and runs in about three CPU-minutes | An edit goes stale when its line changes, and a safeguard that nobody lists is not covered |

Only the last was built. `make mutations` reads [the table](../scripts/mutate/safeguards), and fails if an edit no longer applies or compiles, so a stale row cannot pass.
It is no part of `make test`, or every rewording of the core would break that. Run it after a change to the core, and add a row with each new safeguard. `--find` lists the tests that catch one.

## What it found

The first table had 128 edits. Each was run against its own package's tests, and those of the package beside it.

| Packages | Edits | Passed every test |
|---|---|---|
| `tenure` | 46 | 11 |
| `peer`, `detector`, `safety` | 41 | 14 |
| `search`, `route` | 29 | 16 |
| `gateway` | 10 | 10 |
| `watch` | 2 | 1 |

The layers were well tested and their wiring not at all: `gateway` could stop telling tenure of a removed neighbor, and its tests passed.
Fifty of the 52 got a test. Most of those say what is not enough for an answer, and then give what is, so that the wait can have no other cause.

The safeguards of founding, the mark, few ways and the roster were then listed by someone who had not written them. Of those edits, 22 passed their packages' tests, and each of them got one.

Two of the first edits change nothing, and are not in the table. A verdict's demand for a call to others is implied by the closing tries, which wait for that call.
And a word's neighbors always fit in a proof, since room is made for them first.
