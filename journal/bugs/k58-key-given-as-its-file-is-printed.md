# A key that was given in place of its file was printed

Status: fixed.

## Found by
A model that followed up other testers' leads.

## How it showed
With `key_file = "THE KEY"`, or the same by flag or environment, the error held the key, and so did the system log.

## Cause
The error of opening a file names the file. Token files and TLS keys had the same fault.

## Fix
`textfile.ReadSecret` reads every secret, in the agent, the library and the client. Its error leaves the name out if the part of it that does not exist has a word of 16 or more characters that is not plain lowercase.

## Cost
A missing file with a long, random-looking name is not named.

## Tried in vain
Matching the 44 characters of a key would miss tokens, and the keys that a path's cleaning shortens.

## Test
`TestASecretInPlaceOfItsFileIsNotShown`, `TestAMissingSecretsFileIsNamed`.
