# The authority's folder is the truth

**The problem.** Two bugs had one cause: nobody knew what the operator had meant. [An old copy of the folder](bugs/r040-old-copies-miss-revocations.md) revoked only the certificates that it listed, and exited 0.
`--renew` signed whatever the fleet held, so [a stolen revoker's work](bugs/n-stolen-revokers-work-stays.md) lasted for good, and an honest revocation beyond a cut looked the same.

## The list

`revoke` writes each number to the file `revoked`, and syncs it, before it sends anything. `--renew` signs that list. A revoker then signs the entry that counts lapsed revocations, with a count of 0, and gateways drop a former revoker's work only if they hold that.
So a handover by 0.6.1, which knew no list, loses nothing at the upgrade.

| For what the fleet holds and the list lacks | Verdict |
|---|---|
| Sign it, as before | Keeps a thief's work |
| Let it lapse, and say so | A revocation through a second copy lapses unless somebody reads the message |
| Refuse the renewal | A thief could put off the handover |
| Take over, exit 4, and ask for `--adopt` or `--drop` | Chosen. Until then gateways keep it |

A revocation that an agent refuses is taken back, or a later renewal would bring it to life. Listed revocations that the fleet lacks go after the handover: with it, the agent would take the request for urgent, and skip the quorum.

## Cutoffs

A serial number has its second, and a cutoff ends an id's certificates before one. A group key must follow a cutoff as it follows any revocation, and 0.6.1 must arrive at the same set. All but the last of these stayed on paper.

| Where a cutoff goes | Verdict |
|---|---|
| A register of its own | 0.6.1 does not pass it on. A newcomer would have the key before the cutoffs, and hand it to the thief. It needs its own file, fetch and confirmation |
| The time as an entry's version | Versions add up to the register's weight, by which every release judges how far behind it is. The set covers only keys, so a later cutoff would not change the key |
| One key, with 32 bits of time and 32 of the id's hash | With 3,000 cutoffs, one honest gateway of 60,000 is shut out in 4% of fleets |
| One key, with the time in hours | A spare from another copy is refused for up to an hour, or the last hour's certificates are missed |
| One key for each id, and one for each command's time | Agents cannot tell those from the revocations of certificates, so a program that counts `/v1/revocations` would break |
| Two keys with a fixed prefix: one to find the time, one to confirm the id | Chosen |

Both are ordinary revocations, so 0.6.1 checks, stores, confirms and renews them, and a rollback keeps them. With 16,384 cutoffs and 60,000 gateways, the chance that any honest one matches is 4 in a million.

**The cost.** An id takes three entries, not one, and so three times as long to spread and to fetch. At first every command had cutoffs. With 1,000 ids revoked, 300 real newcomers on three busy cores had all joined after 49 s on 0.6.1, and 138 and 165 had after two minutes with cutoffs.
So for a while a command with over 100 ids had none, and the same crowd took 59 s. That [missed certificates](bugs/n-old-copy-without-cutoffs.md), so the cost is paid. Cutoffs stop at half of the register, which leaves room for 65,536 ids in all. A gateway keeps 8 bytes more for each certificate that it has checked.
A certificate from an earlier release's `enroll` has no date, and counts as the earliest. The other choice would leave every certificate of today's fleets beyond a cutoff's reach.
