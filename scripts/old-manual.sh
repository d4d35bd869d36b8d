#!/usr/bin/env bash
# Runs the programs and commands in an earlier release's manual. $1 is that release's source, with its program as $1/fernmoor.
# They run against its own agents, and then twice against those in bin/: built anew, and as they were built then.
# Each line of the first output must be in the others, apart from times and counts that vary. It needs unshare, ip, curl and dig.
set -euo pipefail

# run LINE prints a command, its output and its exit code. One that follows a stream is ended.
run() {
	local code=0
	echo "\$ $1"
	timeout "$([[ $1 =~ watch( |\?)|follow=true ]] && echo 3 || echo 60)" bash -c "$1" 2>&1 || code=$?
	echo "exit $code"
}

# fields URL prints the names in a JSON answer, to which later releases may add.
fields() { run "curl -s '$1' | grep -o '\"[a-z_]*\":' | sort -u"; }

# block PAGE LANGUAGE prints the first block of code in a language.
block() { awk -v fence="\`\`\`$2" '$0 == fence { inside = 1; next } inside && /^```/ { exit } inside' "$old/docs/$1"; }

start_fleet() {
	local id identity host=1
	sed -En 's/^    (.*fernmoor (keygen|authority|enroll) .*)/\1/p' "$old/README.md" | PATH=$(dirname "$agent"):$PATH bash -e >log
	# shellcheck disable=SC2046 # These are the README's own arguments.
	FERNMOOR_LISTEN=10.0.0.1:7470 FERNMOOR_DNS=127.0.0.1:7453 FERNMOOR_PICTURE=0/0 "$agent" $(sed -n 's/^    fernmoor \(agent .*\)/\1/p' "$old/README.md") 2>log &
	for id in 0101000000000001 0101000000000002 0101000000000003 0101000000000005 0101000000000007 0102000000000003; do
		host=$((host + 1))
		identity=(--id "$id" --key-file fleet.key)
		if [ -d ca ]; then
			"$agent" enroll --authority ca --id $id --out credentials-$id >>log
			identity=(--credentials "credentials-$id")
		fi
		"$agent" agent "${identity[@]}" --name "Bay ${id: -1}" --port dnp3=20000 --tag recloser --data $id \
			--listen 10.0.0.$host:7470 --api 127.0.0.$host:7471 --seed 10.0.0.1:7470 2>>log &
		[ $id != 0101000000000005 ] || victim=$!
	done
	for host in 1 2 3 4 5 6 7; do
		curl -sf --retry 60 --retry-delay 1 --retry-all-errors -o ready 127.0.0.$host:7471/readyz
	done
	sleep 10 # Rosters become trusted.
	for _ in {1..120}; do # Founders with certificates may each have made a key.
		"$agent" status 0/0 | grep -E '7 +keys [0-9a-f]{8}$' >/dev/null && return
		sleep 1
	done
	echo "the fleet has not agreed on one key" >&2
	exit 1
}

# play AGENT TOOLS runs in a network namespace of its own, where the manual's addresses and ports are free.
play() {
	agent=$1 PATH=$2:$PATH
	ip link set lo up
	ip address add 10.0.0.0/24 dev lo
	trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
	echo silent >.curlrc
	export CURL_HOME=$PWD
	printf 'id,feeder\n0x0101000000000001,Mill Lane\n0x0101000000000002,Mill Lane\n0x01010000000000a2,Mill Lane\n' >inventory.csv
	start_fleet
	isolate 0101000000000000/16 >isolated 2>&1 &

	{
		sed -En 's/^    \$ //p' "$old"/docs/*.md
		sed -En 's/^    (fernmoor (lookup|range|watch) .*|curl .*)/\1/p' "$old/README.md"
		printf '%s\n' snippet 'fernmoor status 0/0' 'fernmoor status 0101000000000003' 'fernmoor lookup 01010000000000ff' 'fernmoor lookup 0101:0000:0000:0007 --json' \
			'fernmoor lookups 0101000000000001 ff | sort' 'fernmoor audit --csv inventory.csv' 'curl localhost:7471/readyz' \
			"curl 'localhost:7471/v1/gateways?prefix=0101000000000000/16&include=profile'" \
			"curl localhost:7471/metrics | grep '^# TYPE fernmoor'" 'dig @127.0.0.1 -p 7453 +short _dnp3._tcp.0101000000000007.fernmoor.internal SRV' \
			'dig @127.0.0.1 -p 7453 +short 0101000000000000-16.feeder.fernmoor.internal | sort'
	} | while read -r line; do run "$line" </dev/null; done

	kill -KILL "$victim"
	wait "$victim" 2>/dev/null || true
	sleep 25 # isolate waits 15 s after the verdict.
	run 'cat isolated'
	run 'fernmoor outage 0/0'
	for path in status 'picture?prefix=0/0' 'watch/outage?prefix=0/0' 'health?prefix=0/0' gateways/0101000000000003/status; do
		fields "localhost:7471/v1/$path"
	done
	run 'fernmoor outage --retire 0101000000000005 >/dev/null && fernmoor outage 0/0'

	mkdir trial && cd trial
	block deploying.md sh >trial.sh
	run 'set -m; source trial.sh; kill %1 %2 %3'
}

# build_tools FOLDER MODULE builds the manual's Go programs against a checkout, as it says to.
build_tools() {
	mkdir -p "$1/source/isolate" "$1/source/snippet"
	cd "$1/source"
	cp "$old"/examples/isolate/main.go isolate/
	cp "$old/example_test.go" .
	{
		printf 'package main\nimport ("context"; "errors"; "fmt"; "log"; "fernmoor.example/fernmoor/client")\n'
		if block asking.md go | grep 'directory\.' >/dev/null; then
			printf 'import "fernmoor.example/fernmoor/directory"\n'
		else
			printf 'import "fernmoor.example/fernmoor"\n'
		fi
		printf 'func main() { if err := ask(context.Background()); err != nil { log.Fatal(err) } }\nfunc ask(ctx context.Context) error {\n'
		block asking.md go
		printf 'return nil\n}\n'
	} >snippet/main.go
	sed 's|^module .*|module manual|' "$2/go.mod" >go.mod
	cp "$2/go.sum" .
	go mod edit -require fernmoor.example/fernmoor@v0.0.0 -replace "fernmoor.example/fernmoor=$2"
	go build -mod=mod -buildvcs=false -o .. ./isolate ./snippet
	go test -mod=mod -vet=off .
}

# steady takes out what differs from run to run.
steady() {
	sed -E 's/[0-9]{4}[-/][0-9]{2}[-/][0-9]{2}[ T][0-9:.]+Z?/TIME/g; s/(hops"?:? *)[0-9]+/\1N/; s/[0-9]+\.[0-9]+\.[0-9]+(\+[^ ]*)?( |$)/VERSION\2/
		s/\b[0-9a-f]{8}\b/KEY/g; s/[0-9]+ stable/N stable/; s/ +/ /g' "$1" |
		awk '/^\$ / { command = $0 } { print command " => " $0 }' | LC_ALL=C sort -u
}

if [ "$1" = --play ]; then
	old=$2
	play "$3" "$4"
	exit
fi

script=$(realpath "$0") old=$(realpath "$1") here=$(dirname "$(dirname "$(realpath "$0")")")
work=$here/out/old-manual
rm -rf "$work"
(build_tools "$work/old-tools" "$old")
(build_tools "$work/new-tools" "$here")
cp "$old/fernmoor" "$work/old-tools/"
cp "$here/bin/fernmoor" "$work/new-tools/"

# Each pass is named for its agents, and then its tools.
for pass in old-old new-new new-old; do
	mkdir "$work/$pass"
	(cd "$work/$pass" && unshare --map-root-user --net "$script" --play "$old" "$work/${pass%-*}-tools/fernmoor" "$work/${pass#*-}-tools" >output 2>errors) &
	passes+=($!)
done
for pid in "${passes[@]}"; do
	wait "$pid" || { echo "A pass broke off: see $work/*/errors" >&2 && exit 1; }
done

code=0
for pass in new-new new-old; do
	lacking=$(LC_ALL=C comm -23 <(steady "$work/old-old/output") <(steady "$work/$pass/output"))
	echo "$pass: $(grep -c '^\$ ' "$work/$pass/output") commands, and $(grep -c . <<<"$lacking" || true) lines that differ. See $work/$pass/output."
	[ -z "$lacking" ] || { echo "$lacking" && code=1; }
done
exit $code
