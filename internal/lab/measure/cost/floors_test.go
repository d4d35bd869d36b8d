package cost

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestFloorsAreReadAndSetBesideFigures(t *testing.T) {
	const output = `goos: linux
BenchmarkSeal-32         	 1000000	      1100 ns/op	         1.000 cpu-µs/op
BenchmarkDatagram        	  200000	      5100 ns/op	         5.000 cpu-µs/op
BenchmarkRequest-32      	    1000	   1000000 ns/op	         8.000 cpu-µs/op
BenchmarkFrequentWakeUp-32   	     500	   4000000 ns/op	        19.00 cpu-µs/op
BenchmarkRareWakeUp-32   	     100	  17000000 ns/op	        39.00 cpu-µs/op
`
	read := func(text string) (Floors, error) {
		path := filepath.Join(t.TempDir(), "floors")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return ReadFloors(path)
	}
	if _, err := read(strings.ReplaceAll(output, "Rare", "")); err == nil || !strings.Contains(err.Error(), "RareWakeUp") {
		t.Errorf("with a result missing, the error is %v", err)
	}
	floors, err := read(output)
	if err != nil {
		t.Fatal(err)
	}
	w := Window{Usage: Usage{CPU: 4140 * time.Microsecond}, AgentSeconds: 10, Datagrams: 40, Answered: 10}
	var table strings.Builder
	if err := floors.Print(&table, []Figures{{Program: "p", Plain: w, Center: map[string]Window{"batch": w}}}); err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`^.*\n.*calm.* 207.0 +414.0 +2.0\n.*batch +6.0 +414.0 +69.0\n$`).MatchString(table.String()) {
		t.Errorf("the table is\n%s", &table)
	}
}
