package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"fernmoor.example/fernmoor"
)

// withoutRoom runs a command that can write only so many bytes to a file, and wants it to fail.
func (o *office) withoutRoom(bytes int, command string) {
	needs(o.t, "prlimit")
	self, _ := filepath.Abs(os.Args[0])
	o.sh(fmt.Sprintf("%s=1 prlimit --fsize=%d %s %s 2>&1 | grep 'file too large'", asProgram, bytes, self, command))
}

func TestEveryCommandThatWritesCanBeRunAgainAfterAFullDisk(t *testing.T) {
	o := newOffice(t)
	o.sh(`printf 'a1\na2\n' > fleet.txt`)
	const roomForAKey = 150
	for _, command := range []string{
		"authority init --dir ca", "authority init --request --dir revoker", "enroll --authority ca --inventory fleet.txt --out all",
		"enroll --authority ca --id 7 --out one", "enroll --request --id 8 --out own", "enroll --authority ca --sign own/gateway.csr --out own",
	} {
		o.withoutRoom(roomForAKey, command)
		o.expect(0, "", "%s", command)
	}
	const token, roomForTheHash = "token crew --callers callers.txt --prefix 0/8", 74
	o.withoutRoom(roomForTheHash, token)
	o.expect(0, "", token)
	o.sh(`test -z "$(find . -name '.?*' -o -empty)"`)
}

func TestAdviceAboutAnInventoryCanBeFollowed(t *testing.T) {
	o := newOffice(t)
	o.expect(0, "", "authority init --dir ca")
	p := newProcess(t, fernmoor.NewKey())
	o.expect(0, "Enrolled 1", "enroll --authority ca --out site --inventory %s", p.write(t, "site.csv", "id,listen,serial,feeder\n0xa1,:1,9c41d7e2a3f2c100,1.01E+14\n"))
	flag := regexp.MustCompile(`--[a-z-]+`)
	for column, text := range map[string]string{"id": "id,serial\n0xa1,9c41d7e2a3f2c100\n", "device": "device,place\n0xa1,Mill\n", "": "1234567890123450\n"} {
		path := p.write(t, "fleet.csv", text)
		enroll := fmt.Sprintf("enroll --authority ca --inventory %s --out by-%s", path, column)
		ofEnroll := flag.FindString(o.expect(2, "inventory", "%s", enroll))
		ofAgent := flag.FindString(o.expect(2, "inventory", "agent --id 1 --key-file %s --inventory %s", p.path("key"), path))
		if column != "" {
			o.expect(0, "Enrolled 1", "%s %s %s", enroll, ofEnroll, column)
			newProcess(t, fernmoor.NewKey()).start(t, 1, nil, "--inventory", path, ofAgent, column)
		} else if ofEnroll+ofAgent != "" {
			t.Errorf("an id that looks rounded asks for %s and %s", ofEnroll, ofAgent)
		}
	}
}
