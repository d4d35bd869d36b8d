package cli

import (
	"bytes"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// stormyFleet has three feeders of 300 gateways. The last is under repair.
func stormyFleet() *directorytest.Fake {
	fleet := directorytest.NewFake(3, 300)
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(directorytest.FeederID(3, 1), 16)}
	fleet.Profiles[directorytest.FeederID(1, 7)] = fernmoor.Profile{
		Name: "<b>=1+1", Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"\u202eevil"},
	}
	fleet.Profiles[directorytest.FeederID(1, 299)] = fernmoor.Profile{Tags: []string{"recloser"}}
	fleet.Profiles[directorytest.FeederID(1, 20)] = fernmoor.Profile{Tags: []string{"solar"}}
	fleet.Profiles[directorytest.FeederID(1, 21)] = fernmoor.Profile{Tags: []string{"solar", "pole"}}
	fleet.Profiles[directorytest.FeederID(1, 22)] = fernmoor.Profile{Tags: []string{"pole"}}
	fleet.Silent = []fernmoor.Peer{{ID: directorytest.FeederID(1, 0x200), Address: fleet.Members[0].Address}, {ID: directorytest.FeederID(1, 0x201)}}
	fleet.Self.Warnings = []fernmoor.Warning{{Code: "wrong_key", Explanation: "Another key.", NextStep: "Compare them."}}
	return fleet
}

// askAgent runs a command, and returns its exit code and all it printed, with single spaces.
func askAgent(t *testing.T, address, command string) (int, string) {
	t.Helper()
	var output bytes.Buffer
	args := strings.Fields(command)
	// The timeout leaves no room to wait out a Retry-After.
	args = append([]string{args[0], "--api", address, "--timeout", "1s"}, args[1:]...)
	code := run(t.Context(), args, &output, &output)
	return code, strings.Join(strings.Fields(output.String()), " ")
}

func saved(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAskingCommands(t *testing.T) {
	server := httptest.NewServer(api.Handler(api.Config{Directory: stormyFleet()}))
	defer server.Close()
	absent := saved(t, "id,feeder\n0101000000000001,=North\x1b[2J\n010100000000ffff,=North\x1b[2J\n")
	for _, test := range []struct {
		command string
		code    int
		want    string
	}{
		{"lookup 0101000000000007", exitOK, `address 10.0.0.7:7470 name <b>=1+1 port dnp3 20000 tag "\u202eevil" hops 2`},
		{"lookup 01010000000fffff --trace", exitNotFound, "hop 1 0101000000000002"},
		{"lookup 0101000000000008 --trace", exitOK, "hop 1 0101000000000002 hop 2 0101000000000008"},
		{"lookup 0101000000000008 --json", exitOK, `{"status":"found","gateway":{"id":"0101000000000008","address":"10.0.0.8:7470"},"hops":2}`},
		{"lookup ff", exitNotFound, "00000000000000ff not found"},
		{"lookup 00000000000000ff --json", exitNotFound, `{"status":"not_found"}`},
		{"lookup 0101", exitNotFound, "asked for 0000000000000101. For the gateways whose ids begin so: fernmoor range 0101000000000000/16"},
		{"lookup 0101 --json", exitNotFound, `"suggestion":"0101000000000000/16"`},
		{"lookup 0101 0000 0000 0008", exitOK, "10.0.0.8:7470"},
		{"lookup 0101000000000200", exitNotFound, "0101000000000200 has gone silent at 10.0.0.1:7470"},
		{"lookup 0101000000000200 --json", exitNotFound, `{"status":"not_found","silent":[{"id":"0101000000000200",`},
		{"lookup 010300000000ffff --json", exitRetry, `{"status":"retry","reason":"that part`},
		{"lookup north", exitUsage, "not a hex digit"},
		{"lookup ff --timeout 2m", exitUsage, "at most 1m0s"},
		{"lookup ff --api nowhere", exitUsage, "neither HOST:PORT nor"},

		{"range 0101000000000000/16", exitOK, "0101000000000100 10.0.1.0:7470 0101000000000101 10.0.1.1:7470"},
		{"range 0101000000000000/16 --json", exitOK, `{"id":"010100000000012c","address":"10.0.1.44:7470"}],"next":null,"silent":[{`},
		{"range 0101000000000000 / 16", exitOK, "10.0.1.44:7470 0101000000000200 has gone silent"},
		{"range 0101000000000000/16", exitOK, "0101000000000201 has gone silent."},
		{"range 0101000000000000/16 --json", exitOK, `{"id":"0101000000000201","address":""}]`},
		{"range 0101 0000 0000 0002 0101 0000 0000 0003", exitOK, "10.0.0.3:7470"},
		{"range 0101 0102", exitOK, "fernmoor range 0101000000000000 0102ffffffffffff"},
		{"range 0101", exitUsage, "did you mean 0101000000000000/16"},
		{"range 0101000000000000/16 --profile", exitOK, `10.0.0.7:7470 <b>=1+1 dnp3=20000 #"\u202eevil" 0101000000000008`},
		{"range 0101000000000000/16 --tag recloser --json", exitOK, `"gateways":[{"id":"010100000000012b","address":"10.0.1.43:7470","tags":["recloser"]}]`},
		{"range 0101000000000000/16 --tag solar --tag pole --json", exitOK, `"gateways":[{"id":"0101000000000015","address":"10.0.0.21:7470","tags":["solar","pole"]}]`},
		{"range 0101000000000000/16 --tag solar --tag recloser", exitOK, `There is no gateway with tag "solar" and tag "recloser" from`},
		{"range 0/0 --tag solar --tag pole", exitRetry, "ffffffffffffffff --tag 'solar' --tag 'pole'"},
		{"range 0/0 --tag recloser", exitRetry, "ffffffffffffffff --tag 'recloser'"},
		{"range 0 00000000000000ff --json", exitOK, `{"status":"complete","gateways":[],"next":null}`},
		{"range 0 ff", exitOK, "There is no gateway"},
		{"range 0/0", exitRetry, "Go on with: fernmoor range 01020000000000d5 ffffffffffffffff"},
		{"range 0/0 --json", exitRetry, `"next":"01020000000000d5"`},
		{"range 0101/16", exitUsage, "did you mean 0101000000000000/16"},
		{"range ff 0", exitUsage, "swap them"},

		{"lookups 0101000000000007 0101000000000008", exitOK, "0101000000000007 10.0.0.7:7470 0101000000000008 10.0.0.8:7470"},
		{"lookups 0101000000000007 0102 --profile", exitNotFound, "range 0102000000000000/16 0101000000000007 10.0.0.7:7470 <b>=1+1"},
		{"lookups 0102 010300000000ffff --json", exitRetry, `{"id":"010300000000ffff","status":"retry","reason":"that part`},
		{"lookups 1 north", exitUsage, "not a hex digit"},

		{"status 0101000000000007", exitOK, "version 1.2.3 state joined, with warnings below reaches about 900 gateways"},
		{"status 0101000000000007 --json", exitOK, `"keys":["0123abcd"]`},
		{"status 0101", exitNotFound, "range 0101000000000000/16"},
		{"status 1 --neighbors", exitUsage, "own gateway"},
		{"status", exitOK, "version 1.2.3"},
		{"status", exitOK, "Warning (wrong_key): Another key. Next step: Compare them."},
		{"status --neighbors", exitOK, "0101000000000002 10.0.0.2:7470 2 80.0 ms"},
		{"status --json", exitOK, `"joined":true`},

		{"audit " + saved(t, "0101000000000001\n"), exitOK, "0101000000000000/16 1 0 0"},
		{"audit " + absent, exitNotFound, `3 010100000000ffff "=North\x1b[2J" not found 2 in all: 1 found, 1 not found, 0 undecided.`},
		{"audit " + saved(t, "id\n0101000000000001\nTBD\nTotal\n"), exitUsage, `NOT AUDITED 3 id "TBD"`},
		{"audit " + saved(t, "0101\n"), exitNotFound, "does not stand for 0101000000000000/16"},
		{"audit --csv " + absent, exitNotFound, "3,0x010100000000ffff,'=North"},
		{"audit --json " + absent, exitNotFound, `{"total":{"found":1,"not_found":1,"undecided":0}`},
		{"audit " + saved(t, "ff\n010300000000ffff\n"), exitRetry, "undecided: that part of the directory is being repaired"},
		{"audit " + saved(t, "id\n1.01E+14\n"), exitUsage, "row 2: id \"1.01E+14\" is a rounded number"},
		{"audit no-such-file", exitUsage, "no such file"},
		{"audit --csv --json " + absent, exitUsage, "csv json"},
	} {
		if code, output := askAgent(t, server.URL, test.command); code != test.code || !strings.Contains(output, test.want) {
			t.Errorf("%s: exit code %d, %.400s\nwant %d, %s", test.command, code, output, test.code, test.want)
		}
	}
}

func TestAskingNamesWhatIsMissing(t *testing.T) {
	server := httptest.NewServer(api.Handler(api.Config{Directory: stormyFleet(), Token: func() string { return "secret" }}))
	expect := func(command string, wantCode int, want string) {
		t.Helper()
		if code, output := askAgent(t, server.URL, command); code != wantCode || !strings.Contains(output, want) {
			t.Errorf("%s: exit code %d, %s", command, code, output)
		}
	}
	expect("status", exitFailure, "--token-file")
	expect("status --token-file "+saved(t, "\ufeffsecret\r\n"), exitOK, "joined")
	server.Close()
	expect("lookup ff", exitFailure, "Start the agent")
	expect("audit "+saved(t, "ff"), exitFailure, "Start the agent")
}

func TestCutOffAgentSaysSoAndGivesWayToAnother(t *testing.T) {
	island := stormyFleet()
	island.Members, island.Partitioned = island.Members[:2], true
	cutOff := httptest.NewServer(api.Handler(api.Config{Directory: island}))
	defer cutOff.Close()
	whole := httptest.NewServer(api.Handler(api.Config{Directory: stormyFleet()}))
	defer whole.Close()
	for _, command := range []string{"lookup 0101000000000001", "lookups 0101000000000001", "status 0101000000000001"} {
		if got, output := askAgent(t, cutOff.URL, command); got != exitOK {
			t.Errorf("%s, on its own side: exit code %d, %s", command, got, output)
		}
	}
	if got, output := askAgent(t, cutOff.URL, "range 0101000000000000/16"); got != exitRetry || !strings.Contains(output, "10.0.0.2:7470") {
		t.Errorf("a range that it has part of: exit code %d, %s", got, output)
	}
	for _, command := range []string{
		"lookup 0101000000000009", "lookups 0101000000000009", "status 0101000000000009", "range 0101000000000008/61", "audit " + saved(t, "0101000000000009"),
	} {
		for form, want := range map[string]string{"": cutOffText, "--json": `"partitioned":true`} {
			if got, output := askAgent(t, cutOff.URL, command+" "+form); got != exitRetry || !strings.Contains(output, want) {
				t.Errorf("%s: exit code %d, %s", command+" "+form, got, output)
			}
		}
		if got, output := askAgent(t, cutOff.URL, command+" --json --api "+whole.URL); got != exitOK || !strings.Contains(output, "10.0.0.9:7470") {
			t.Errorf("%s, with a second agent: exit code %d, %.300s", command, got, output)
		}
	}
}

func TestTwinsAreNeverAPlainAnswer(t *testing.T) {
	fleet := directorytest.NewFake(1, 9)
	fleet.Clone(directorytest.FeederID(1, 7))
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
	defer server.Close()
	for command, code := range map[string]int{
		"lookup 0101000000000007": exitRetry, "lookups 0101000000000007 0101000000000001": exitRetry, "status 0101000000000007": exitRetry,
		"range 0/0": exitRetry, "range 0/0 --profile": exitRetry, "audit " + saved(t, "0101000000000007"): exitRetry,
	} {
		for form, want := range map[string]string{"": "at 10.0.0.7:7470 and at 10.9.9.9:7470", "--json": `"conflict":[{"id":"0101000000000007","address":"10.0.0.7:7470"},{`} {
			if got, output := askAgent(t, server.URL, command+" "+form); got != code || !strings.Contains(output, want) {
				t.Errorf("%s: exit code %d, %s", command+" "+form, got, output)
			}
		}
	}
}

func TestEachCommandThatAsksTakesJSON(t *testing.T) {
	for _, name := range []string{"lookup", "lookups", "range", "watch", "status", "outage", "audit", "revoke"} {
		if code, help := askAgent(t, "127.0.0.1:0", name+" --json --help"); code != exitOK || !strings.Contains(help, "--json print JSON") {
			t.Errorf("%s: got %d, %s", name, code, help)
		}
	}
}
