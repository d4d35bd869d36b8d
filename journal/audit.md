# Auditing 60,000 rows within one gateway's budget

**Problem.** A gateway may send 320 datagrams a second, and repair and its other clients need most of them. One
lookup for each row of a whole-fleet inventory takes over 12 minutes at a quarter of that budget.

**Options.** Measured once each on 4,000 gateways in one process, on field links with the default budget and plain
forwarding (core at 2d6d45b), auditing all of them. The variants differ only in the constants `pagesAtOnce` and
`pagePasses`, which `internal/audit/survey.go` had at 3f9289d. Datagrams are the asking gateway's, upkeep included.

| Way | Time | Sent | Received |
|---|---|---|---|
| Lookups only, 80 a second | 50.9 s | 4,316 | 4,087 |
| Pages, one at a time | 30.0 s | 204 | 4,539 |
| Pages, two at a time | 12.8 s | 194 | 4,656 |
| Pages, four at a time | 9.4 s | 265 | 5,211 |
| Pages, eight at a time | 15.9 s | 612 | 8,853 |

**Choice.** Two pages at a time. Every member of a page answers the asker directly, so the limit is not the sending
budget but the asker's inbound link. Four pages are quicker but already ask again for lost answers, and eight are
slower than two. An audit runs after a storm, on a gateway that has other work.

Once members' reports came merged, four won clearly, and are now used: 5.8 and 6.3 s for 5,000 gateways, against 11.6 and 12.7 s.

At full size the first code was run once against the simulator (core at 8129593, 60,000 gateways on field links, no
other load). It took 268 pages and no lookup: 211 s of simulated time when calm, and 191 s when begun as 12,000
gateways lost power. The counts were exact, none was undecided, and the asker sent under 16 datagrams a second.

The lists also show the live gateways that the file lacks, so the audit keeps them and leaves only the rest to a
[batch](batches.md). Nothing says what a file is meant to cover, so the audit tries the prefix that all its ids share,
then its feeders, and gives each up once the strangers outnumber the file.

**Wrong guess.** The commands first gave each page the API's 3 s. On that fleet, while calm, `fernmoor range 0/0`
stopped at its second page. Pages now get 10 s, which is room for a second and third try.

## Ids that a spreadsheet has rounded

`1234567890123450` is a good id, and also what a spreadsheet makes of `1234567890123456`. Refusing all such ids
would refuse clean files, and accepting them would report on the wrong gateway. The column decides: one decimal id
that kept a leading zero or a sixteenth digit shows that the column was never read as numbers. Only without such a
witness is the file refused.

## Guessing, and saying so

Names alone chose `ID` in a file headed `ID,Gateway`, where it numbered the rows, and every gateway was reported not found.
Content alone would take a serial number for the id. So a column needs a known name and plausible content, and the
audit stops when the two disagree. An empty feeder cell is a merged one or a missing one: it takes the name above only if
that name is written once. One `TBD` used to refuse the whole file, which is no help in a storm. Now each guess and each
bad row is listed, and the rest is audited.

## No list of languages

A list's comments begin with `#`, and so do a spreadsheet's error values. A list of those in some languages let `#WAARDE!`, `#Error` and `########` pass as comments, with exit 0.
Nothing tells `#Error` from `#north`, so the rule now goes by shape: `#` and one word, or a first word with `/`, `!` or `?`, is a bad row that says to add a space.
The price is that a comment such as `#north` now gives exit 2. Demanding a space in every comment would be simpler, but would refuse commented-out ids and prose.

A database client's last line is told by its number, which must be that of the rows before it, and not by its words.
Each title now gets a note with its text, since `TBD,Mill` above a header cannot be told from `Revision,B`.
Every full id in another column gets a note at least. That removed two guesses, about districts and about SIM numbers in groups, and a column of IMEIs now gets a note too.
