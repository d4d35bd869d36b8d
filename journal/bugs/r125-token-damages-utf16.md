# `token` damaged a callers file in UTF-16

Status: fixed.

## Found by

A model testing odd files and limits.

## How it showed

It exited 0, the new token was refused, and the agent did not start again. The authority's `issued` had the same fault.

## Cause

Both were appended to in UTF-8.

## Fix

`textfile.Append` goes by the file's byte order mark.

## Test

`TestATokenIsAddedInTheEncodingOfItsFile`, `TestAListOfTheIssuedThatAnEditorHasSavedStaysWhole`.
