# Changing a gateway while it runs

## The problem

An edited tag and `SIGHUP` did nothing, and said nothing. A restart told every center of an outage.
Replacing the authority took 222 restarts for 74 gateways. One that had missed its enrollment looked healthy, until it refused to start.

## A profile within a run

A watcher gets a profile only when its question names another run than the gateway's.

| Option | Verdict |
|---|---|
| Draw a new run | No new field, and 0.6.1 would follow. But `boot` would change, so histories would record a restart that never was, and outage ids would begin anew. |
| Count editions in both Subscribe and Update | Each question of 0.6.1 would draw the whole profile, and a watcher would keep a count for each member. |
| **Put the profile's digest in each Update, once it has changed** | Chosen. An unchanged gateway pays nothing. A watcher keeps no count, so junk repairs itself. |

A watcher of 0.6.1 keeps the old profile. It could be shown a made-up run, but it would then record a restart, and disagree with an upgraded center about `boot`. Its lookups and DNS are right at once.

The news first went out sparingly, as for marks. That way leads through a neighbor, and one of 0.6.1 drops the digest: a real watch was 3 s late. In the simulator on field links, three of four rounds of changes took about 4 s.
As ordinary news, all four take 0.3 s, and one whose first news is lost 4.0 s in place of 8.5 s.
A flag in the watcher's member raised that from 224 to 232 bytes, so the flag is in a map beside it.

## Credentials within a run

**Replacing the core was no option,** since that ends watches and tenure. Each layer takes the new credentials in place.

- **A new certificate takes a new boot number,** as after a resumed snapshot. Others tie a certificate to a boot. Without that they never ask again, and drop the gateway when its old certificate is revoked. Among 60 on field links, all neighbors have the new one after 1.6 s. A `revoke` that came 25 ms after a reload did drop a neighbor, so the command now waits 6 s before it revokes a replaced certificate.
- **A checked certificate remembers its root.** Dropping an authority then needs no flush. A flush would have cost a center the keys with which it checks 60,000 goodbyes.
- **A leaf keeps its boot,** which is its run to watchers, and makes a new badge.
- **A host keeps its X25519 key.** With a new one it could call no leaf until that had spoken, which is up to 25 s. So a host whose private key has leaked needs a restart.
- **Revocations are sorted outside the turn,** as at a start, and need no disk. The disk is judged anew before its next save.

Two wrong guesses showed in the simulator:

- A neighbor whose run had once been proved could never count as untrusted. One that had missed its enrollment then got `retry` for over 30 s, in place of a verdict.
- Keepers pass on the proofs that they have cached, which a restart used to wipe. A gateway that had dropped the old authority then warned about the keeper. A proof that is passed on now raises no warning.

## When to take a change

Key files are taken unasked. Settings and credentials are not: `ca.crt` cut after its first certificate is a valid file, and drops the old authority.
A member also refuses a list that lacks the authority of most of its neighbors. With "any" in place of "most", one thief could block the last step.
A leaf has no such guard, since it does not learn of its host's new certificate.

The agent still reads the files as a start would, whenever they change. That is what keeps a gateway that could not start from looking healthy.

## The guide

`authority status` keeps no state. It goes by what each gateway says that it trusts and who has issued its certificate, and by the fleet's revocations.
The next step is the first that no gateway has begun, so exit 0 always means that it may begin. Silence counts against a gateway that the folder has enrolled or the picture has as dark.

Serial numbers for 60,000 would bring a report near the 8 MB that a client takes in one line, so they come in lines of their own.

## Measured

201 real gateways on loopback and two cores, 200 of them the rows of one agent, with about 80 lookups a second. All were reloaded at once, four times. It is one run.

| | Time |
|---|---|
| A reload of tags, and until the center's watch had all 201 | 220 ms, 225 ms |
| A reload of credentials | 308 to 397 ms |
| `status 0/0 --by` | 28 ms |
| `status 0/0`, and `authority status` | 1.5 s, and 1.7 to 2.1 s |

All 7,279 lookups found their gateway, the slowest in 0.93 s. The watch told of no `down`, and of three `suspect`s. The rows' agent warned that it was short of CPU.

## What is left

- Nothing was measured above 201 gateways. `--by` lists page after page, where a survey shares the work.
- A collector of 0.6.1 drops the issuer, serial and digest of the upgraded gateways on its page.
- Under a utility's own CA, a replaced serial cannot be told from a mistyped one, so it needs `--replaced`.
- A neighbor that is out of reach from a reload until the old certificate's revocation drops that gateway until it hears from it again.
- The first credentials of a gateway with a key file, and new or removed rows, need a restart.
- `systemctl reload` returns before the outcome is known.
