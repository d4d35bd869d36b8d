#!/usr/bin/env bash
# Usage: test-rollback.sh COMMIT [TEST FLAG]...
# Plays the outage record's random histories with rollbacks to the real record of COMMIT, which is of release 0.6.1 or later.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=$1 out=out/_rollback module=$(go list -m)
shift

# Both releases use this build's skipplus, so that ids need no conversion.
rm -rf $out && mkdir -p $out
git archive "$commit:internal" base protocol runtime | tar -x -C $out --exclude='*_test.go' --exclude=skipplus
find $out -name '*.go' -exec sed -i -E "\\#/protocol/skipplus\"#!s#$module/internal/(base|protocol|runtime)/#$module/$out/\\1/#" {} +
echo '{"Replace": {"internal/runtime/store/released_test.go": "scripts/_rollback/released_test.go"}}' >$out/overlay.json
go test -vet=off -overlay $out/overlay.json ./internal/runtime/store -run TestNoDecisionIsLost "$@"
