# A token of plain words was printed if it was given in place of its file

Status: fixed.

## Found by

A model testing the fixes of the tools.

## How it showed

`--token-file purple-heron-battery-staple` put the token into the error.

## Cause

Lowercase words passed for a file's name.

## Fix

A missing name of 16 characters or more is shown only if it has a folder that is missing too, or a usual ending such as `.key`.

## Cost

The error for a mistyped long name with no such ending does not repeat it.

## Test

`TestAPhraseInPlaceOfItsFileIsNotShown` in base/textfile.
