#!/usr/bin/env bash
# Builds a stand-in for a later release into the file $1, to test that the wire format can grow.
# It raises the revision, which changes its cipher, follows each Sync with a message of a new kind, and adds a field to four messages.
set -euo pipefail
program=$(realpath -m "$1")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
wire=$PWD/internal/protocol/wire
replaced="\"$wire/next.go\": \"$work/next.go\""

# edit FILE SCRIPT has the build see a file as changed by sed.
edit() {
	local copy=$work/${1//\//_}
	sed -E "$2" "$1" >"$copy"
	if cmp -s "$1" "$copy"; then
		echo "$0: $1 no longer has what '$2' changes" >&2
		exit 1
	fi
	replaced+=", \"$1\": \"$copy\""
}

edit "$wire/header.go" 's/^(\tRevision = [0-9]+)/\1 + 1/'
edit "$wire/kinds.go" 's/^\tcase \*From:/\tcase *Greeting:\n\t\tm.fields(c.begin(62))\n&/; s/^\tblank\[From\],/& blank[Greeting],/'
grown='^(func \(m \*(Sync|Query|Report|Update)\) )fields'
for file in $(grep -lE "$grown" "$wire"/*.go); do
	edit "$file" "s/$grown/\1released/"
done
edit "$PWD/internal/protocol/session/port.go" \
	's/^func \(p \*Port\) Put\(message wire.Message\) \{/&\n\tif _, ok := message.(*wire.Sync); ok {\n\t\tdefer p.Put(\&wire.Greeting{})\n\t}/'
cat >"$work/next.go" <<'GO'
package wire

type Greeting struct{}

func (m *Greeting) fields(c *codec) { c.added() }
func (m *Sync) fields(c *codec)     { m.released(c); c.added() }
func (m *Query) fields(c *codec)    { m.released(c); c.added() }
func (m *Report) fields(c *codec)   { m.released(c); c.added() }
func (m *Update) fields(c *codec)   { m.released(c); c.added() }

// added is the new field. From an earlier build it must read as zero.
func (c *codec) added() {
	const mark = 0xfe12
	value := uint16(mark)
	integer(c, &value, 2)
	c.failed = c.failed || value != mark && value != 0
}
GO
echo "{\"Replace\": {$replaced}}" >"$work/overlay.json"
CGO_ENABLED=0 go build -trimpath -overlay "$work/overlay.json" -o "$program" ./cmd/fernmoor
