package chaos

import (
	"strings"
	"testing"
)

func TestTheTextOfAScriptPlaysTheSameRun(t *testing.T) {
	for seed := range uint64(300) {
		script := Generate([]Mode{Garbage, Clean}[seed%2], seed, Varieties()...)
		read, err := Parse(script.String())
		if err != nil {
			t.Fatalf("seed %d: %v in\n%v", seed, err, script)
		}
		if len(script.scenario.Fleet) > 8 || seed > 24 {
			continue
		}
		var first, second strings.Builder
		script.Run(Log{Out: &first})
		read.Run(Log{Out: &second})
		if withoutFaults(first.String()) != withoutFaults(second.String()) || !strings.Contains(first.String(), "request 1,") {
			t.Errorf("seed %d: the stories differ, or have no request:\n%s\n%s", seed, &first, &second)
		}
	}
}

// Groups with the same members may be numbered differently in a script that has been read.
func withoutFaults(story string) string {
	var kept strings.Builder
	for line := range strings.Lines(story) {
		if !strings.Contains(line, "FAULT") {
			kept.WriteString(line)
		}
	}
	return kept.String()
}

const pair = `run clean seed=1 length=5s mended=2s slots=3
link field delay=20ms
gateway a id=0x10 slot=0 link=field up
gateway b id=0x20 slot=1 link=field up
`

func TestBadScriptsNameTheLineAndCause(t *testing.T) {
	for line, want := range map[string]string{
		"1s stop c":                          `line 5: "c" is neither a gateway`,
		"1s stop 0x30":                       "no gateway has the id",
		"1s explode a":                       `no fault or request "explode"`,
		"soon stop a":                        `not "soon"`,
		"1s stop":                            "no subject",
		"1s stop a gently":                   `no field "gently"`,
		"3s stop a":                          "by mended=2s",
		"2s stop a\n1s stop b":               "line 6: faults come in time order",
		"1s start a slot=3 disk=kept":        "none of the run's 3 slots",
		"1s start a slot=0":                  "disk must be one of",
		"1s block a to=b":                    "never undone",
		"1s degrade a loss=much":             `cannot read "much"`,
		"1s lookup a":                        "needs from=",
		"1s range b..a from=a":               "ends before it begins",
		"gateway a id=0x5 slot=2 link=field": "name or id of another",
		"gateway c id=0x5 slot=2 link=radio": `no link is called "radio"`,
	} {
		if _, err := Parse(pair + line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", line, err, want)
		}
	}
}

// No gateway can answer over a link that passes nothing, so this fails whatever the gateways do.
const unplugged = pair + `link cut loss=1
gateway c id=0x30 slot=2 link=cut up
1s stop a
1s lookup b from=a every=1s for=3s
`

func TestShrinkingKeepsOnlyWhatTheFailureNeeds(t *testing.T) {
	script, err := Parse(unplugged)
	if err != nil {
		t.Fatal(err)
	}
	smaller := script.Shrink(t.Context())
	if text := smaller.String(); !strings.Contains(text, "gateway c") || strings.Contains(text, "1s ") || !smaller.Run(Log{}).Has(BrokenRepair) {
		t.Errorf("got\n%s", text)
	}
}
