package ledger

import (
	"bufio"
	"bytes"
	"compress/flate"
	"strings"
)

// One step can make an entry for each of 160,000 gateways, which would take 40 MB. Their stored form packs into a tenth of that.

// packedEntries are some in their stored form, compressed.
type packedEntries []byte

func pack(entries []Entry) packedEntries {
	var packed bytes.Buffer
	out, _ := flate.NewWriter(&packed, flate.BestSpeed) // The level is valid, and a buffer never fails.
	var line []byte
	for i := range entries {
		line = append(entries[i].Append(line[:0]), '\n')
		_, _ = out.Write(line)
	}
	_ = out.Close()
	return bytes.Clone(packed.Bytes())
}

func (p packedEntries) unpack() (entries []Entry) {
	lines := bufio.NewScanner(flate.NewReader(bytes.NewReader(p)))
	for lines.Scan() {
		e, sound := ParseEntry(strings.Split(lines.Text(), " ")[1:])
		if sound { // No reader of the history would take any other.
			entries = append(entries, e)
		}
	}
	return entries
}
