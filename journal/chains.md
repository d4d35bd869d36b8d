# Chains that OpenSSL makes and Go refuses

## The problem

A utility's own CA could stop every agent with "unknown authority" or "unhandled critical extension", though `openssl verify` took the chain. The rules below were read in the source of Go 1.26's `crypto/x509`, and each case was compared with `openssl verify` of 3.0.19.

| Chain | Why Go refuses it | Now |
|---|---|---|
| A root of version 1 | It does not. We asked for `IsCA`, which only version 3 can state | Taken if it is self-issued and in `ca.crt` |
| A CA with an RSA-PSS key | The key's algorithm is unknown to it | Taken |
| A PSS signature with a salt longer than its hash, which is OpenSSL 3.0's default | It takes only a salt as long as the hash | Taken with SHA-256, SHA-384 or SHA-512 |
| Critical constraints on directory names | It knows only DNS names, addresses, mail and URIs | Enforced on subjects |
| SHA-1, Ed448, an unknown critical extension | | Refused, with that reason |
| A PSS key for the API | `crypto/tls` has no such key | Refused, with that reason |

## PSS

A first guess was that reading the key as plain RSA would do. OpenSSL's default salt rules that out, and `x509` takes no other way to check a signature.

| Option | Why not, or why |
|---|---|
| Validate such paths ourselves | A second validator, which lacks path lengths, policies and the other constraints unless we write them all |
| **Check the signatures ourselves, and give `x509` copies with stand-in keys** | It does all its other checks. Only a chain that uses PSS so takes this path |

## What is left

- Constraints that are not critical are ignored, as before. To heed them could stop a running fleet at its upgrade.
- The commands and the forwarder use `crypto/tls`'s own check, so they refuse a server whose chain has a PSS key, a long salt or directory constraints. They now say so. To take them, the system's roots would have to be listed, which Go does not offer.
