package store

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// The small text files begin "fernmoor KIND VERSION". Version 2 is version 1 with a CRC-32 of that at the end of its first line.

// seal turns version 1 into version 2.
func seal(content string) []byte {
	first, rest, _ := strings.Cut(content, "\n")
	return fmt.Appendf(nil, "%s %08x\n%s", withVersion(first, "1", "2"), crc32.ChecksumIEEE([]byte(content)), rest)
}

// unseal returns a file of either version as version 1, and whether its checksum, if it has one, is right.
func unseal(content string) (plain string, sound bool) {
	first, rest, _ := strings.Cut(content, "\n")
	plainFirst := withVersion(first, "2", "1")
	if plainFirst == first {
		return content, true
	}
	plain = plainFirst[:strings.LastIndex(plainFirst, " ")] + "\n" + rest
	return plain, string(seal(plain)) == content
}

// withVersion leaves alone a line that has another version.
func withVersion(line, from, to string) string {
	const versionField = 2
	fields := strings.Split(line, " ")
	if len(fields) > versionField && fields[versionField] == from {
		fields[versionField] = to
	}
	return strings.Join(fields, " ")
}
