#!/usr/bin/env bash
# Usage: build-mixed.sh COMMIT PERCENT...
# Builds out/_mixed/fernlab-PERCENT, whose simulator runs the core of COMMIT on that share of the gateways.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=$1 out=out/_mixed module=$(go list -m)
shift

# Both cores use this build's skipplus, so that ids need no conversion.
rm -rf $out/protocol && mkdir -p $out/protocol
git archive "$commit:internal/protocol" | tar -x -C $out/protocol --exclude='*_test.go' --exclude=skipplus
find $out/protocol -name '*.go' -exec sed -i -e "\\#/protocol/skipplus\"#!s#$module/internal/protocol/#$module/$out/protocol/#" {} +
# The scrambler knows the core's types by their path.
sed -i 's#"/internal/protocol/"#"/protocol/"#' $out/protocol/coretest/scramble/walk.go
sed -i -E 's#"skipplus\.(ID|Range)"#"ids.\1"#' $out/protocol/coretest/scramble/rules.go

cat >$out/overlay.json <<EOF
{"Replace": {"internal/lab/run/sim/released.go": "scripts/_mixed/released.go", "internal/lab/run/sim/convert.go": "scripts/_mixed/convert.go"}}
EOF
for percent in "$@"; do
	CGO_ENABLED=0 go build -trimpath -buildvcs=false -overlay $out/overlay.json \
		-ldflags "-X $module/internal/lab/run/sim.releasedPercent=$percent" -o "$out/fernlab-$percent" ./cmd/fernlab
done
