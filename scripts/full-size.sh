#!/usr/bin/env bash
# Plays scenarios on many machines, and checks each run. docs/lab.md has the details.
set -euo pipefail
usage='usage: scripts/full-size.sh HOSTS-FILE OUT [SCENARIO...]'
gateways=${GATEWAYS:-60000} seed=${SEED:-1} per_process=${PER_PROCESS:-500}
# The machines get launch seconds to start their gateways, and those get warm_up more to come to rest.
launch=${LAUNCH_SECONDS:-60} warm_up=${WARM_UP_SECONDS:-90}
fernlab=${FERNLAB:-$(dirname "$0")/../bin/fernlab}
read -ra remote <<<"${REMOTE:-ssh -o BatchMode=yes}"

fail() { echo "$2" >&2 && exit "$1"; }

[ $# -ge 2 ] || fail 2 "$usage"
[ -r "$1" ] || fail 2 "cannot read the hosts file $1"
[ -x "$fernlab" ] || fail 2 "there is no $fernlab: run 'make build', or set FERNLAB"
read -rd '' -a hosts < <(sed 's/#.*//' "$1" | tr -d '\r') || true
[ ${#hosts[@]} -gt 0 ] || fail 2 "$1 names no host"
out=$2 && shift 2
[ $# -gt 0 ] || set -- storm rejoin partition loops garbage
for name; do
	[ ! -e "$out/$(basename "$name")" ] || fail 2 "$out has a run of $name already: choose another folder"
done

kit=$(mktemp -d) run=fernlab-$(date +%s)-$$

on() { # HOST COMMAND: runs it in that host's folder for this run.
	"${remote[@]}" "$1" "umask 077 && mkdir -p '$run-$1' && cd '$run-$1' && $2"
}

each() { # STEP: does it for all hosts at once, and fails if it does for any.
	local pids=() failed=0 host i
	for host in "${hosts[@]}"; do
		"$1" "$host" &
		pids+=($!)
	done
	for i in "${!pids[@]}"; do
		wait "${pids[i]}" || { failed=1 && echo "${hosts[i]}: could not $1" >&2; }
	done
	return $failed
}

equip() { tar -C "$kit" -cf - . | on "$1" 'tar -xf -'; }

play() {
	on "$1" "echo \$\$ >pid && exec ./fernlab play '$scenario' --hosts-file hosts --host '$1' --key-file key --out 'out-$name' \
		--start $start --warm-up ${warm_up}s --per-process $per_process ${PLAY_FLAGS:-}" </dev/null >"$out/$name/logs/$1.log" 2>&1
}

fetch() { mkdir "$out/$name/records/$1" && on "$1" "rm -f pid && tar -C 'out-$name' -cf - ." </dev/null | tar -C "$out/$name/records/$1" -xf -; }

# A run that is interrupted here would go on there.
clean() { on "$1" "if [ -f pid ]; then kill \$(cat pid); sleep 2; fi; cd .. && rm -rf '$run-$1'" </dev/null; }

trap 'each clean || true; rm -rf "$kit"' EXIT
cp "$fernlab" "$kit/fernlab"
"$(dirname "$fernlab")/fernmoor" keygen >"$kit/key"
printf '%s\n' "${hosts[@]}" >"$kit/hosts"
for name; do
	[ ! -d "$name" ] || cp -R "$name" "$kit/scenario-$(basename "$name")"
done
each equip || exit 3

status=0
for given; do
	name=$(basename "$given") start=$(($(date +%s) + launch + warm_up))
	scenario=scenario-$name
	[ -d "$given" ] || given=$name:$gateways:$seed scenario=$given
	echo "$given on ${#hosts[@]} hosts, with logs in $out/$name/logs"
	mkdir -p "$out/$name/"{logs,records}
	each play || status=3
	each fetch || status=3
	grep -h 'settled' "$out/$name/logs/"* | sort -k1,1r -k3,3n | tail -1 | sed 's/^/cold start: the slowest host /' || true
	"$fernlab" merge "$given" "$out/$name/records" --out "$out/$name/report" || status=$?
done
exit $status
