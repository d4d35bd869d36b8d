package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// describeGateways returns a line for each gateway that a file and some flags give.
func describeGateways(t *testing.T, file string, args ...string) (string, error) {
	t.Helper()
	dir := t.TempDir()
	list, key := filepath.Join(dir, "site.csv"), filepath.Join(dir, "key")
	flags := pflag.NewFlagSet("agent", pflag.ContinueOnError)
	settings := Declare(flags)
	if err := errors.Join(os.WriteFile(list, []byte(file), 0o600), os.WriteFile(key, []byte(fernmoor.FormatKey(fernmoor.NewKey())), 0o600),
		flags.Parse(append(args, "--gateways", list, "--key-file", key, "--data", "data"))); err != nil {
		t.Fatal(err)
	}
	gateways, err := settings.Gateways()
	var lines strings.Builder
	for _, g := range gateways {
		if g.Node.DataDir != filepath.Join("data", g.Node.ID.String()) || len(g.Node.Keys) != 1 {
			t.Errorf("%v has the folder %s and %d keys", g.Node.ID, g.Node.DataDir, len(g.Node.Keys))
		}
		fmt.Fprintf(&lines, "%x %s %q", uint64(g.Node.ID), g.Node.Listen, g.Node.Profile.Name)
		for _, l := range g.Listeners {
			fmt.Fprint(&lines, " ", l.Address.Port, map[bool]string{true: "+tls"}[l.TLS], map[bool]string{true: "+token"}[l.Token])
		}
		lines.WriteString("\n")
	}
	return lines.String(), err
}

func TestAFileOfGatewaysReadsHoweverItWasSaved(t *testing.T) {
	const want = "a1 127.0.0.1:1 \"Mühle, east\" 81\na2 :2 \"other\"\n"
	for _, file := range []string{
		"id,listen,api,name\na1,127.0.0.1:1,127.0.0.1:81,\"Mühle, east\"\na2,:2,,\n",
		"\ufeffID;Listen;API;Name\r\n0xA1;127.0.0.1:1;127.0.0.1:81;Mühle, east\r\n;;;\r\n00000000000000a2;:2",
		"Mill Lane\n\nname\tnote\tapi\tlisten\tid\nMühle, east\tnew\t127.0.0.1:81\t 127.0.0.1:1 \ta1\n\t\t\t:2\t'a2\n",
	} {
		if got, err := describeGateways(t, file, "--name", "other"); err != nil || got != want {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
	}
}

func TestTheFirstGatewayServesTheAPIOfTheFlag(t *testing.T) {
	for want, c := range map[string][]string{
		"1 :1 \"\" 7471\n2 :2 \"\"\n":  {"id,listen\n1,:1\n2,:2\n"},
		"1 :1 \"\"\n2 :2 \"\" 82\n":    {"id,listen,api\n1,:1,\n2,:2,127.0.0.1:82\n"},
		"1 :1 \"\" 80 81\n2 :2 \"\"\n": {"id,listen,api\n1,:1,127.0.0.1:81\n2,:2\n", "--api", "127.0.0.1:80"},
	} {
		if got, err := describeGateways(t, c[0], c[1:]...); err != nil || got != want {
			t.Errorf("%q gives %q, %v", c, got, err)
		}
	}
}

func TestABadFileOfGatewaysIsRefusedWithItsCause(t *testing.T) {
	for want, c := range map[string][]string{
		"header id,listen":                             {""},
		`no column is named "id"`:                      {"a1,:1\n"},
		`no column is named "listen"`:                  {"id,address\na1,:1\n"},
		`two columns named "api"`:                      {"id,listen,api,API\na1,:1,,\n"},
		"row 3: id 00000000000000a1 is also in row 2":  {"id,listen\na1,:1\n0xA1,:2\n"},
		"row 3: listen :1 is also in row 2":            {"id,listen\na1,:1\na2,:1\n"},
		"row 3: api 127.0.0.1:8 is also in row 2":      {"id,listen,api\na1,:1,127.0.0.1:8\na2,:2,127.0.0.1:8\n"},
		"row 2 has more cells":                         {"id,listen,name\na1,:1,Mill, Lane\n"},
		"row 3: listen is empty":                       {"id,listen\na1,:1\na2,\n"},
		`row 3: listen address "7470"`:                 {"id,listen\na1,:1\na2,7470\n"},
		"row 3: id":                                    {"id,listen\na1,:1\nxyz,:2\n"},
		"1.02E+14":                                     {"id,listen\na1,:1\n1.02E+14,:2\n"},
		"row 3":                                        {"id,listen\na1,:1\nTotal,:2\n"},
		"row 2: the name has letters":                  {"id,listen,name\na1,:1,M\xfchle\n"},
		"row 2: API address 0.0.0.0:8 is not loopback": {"id,listen,api\na1,:1,0.0.0.0:8\n"},
		"--id is for a single gateway":                 {"id,listen\na1,:1\n", "--id", "1"},
	} {
		if _, err := describeGateways(t, c[0], c[1:]...); !errors.Is(err, invalid.Err) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", c, err, want)
		}
	}
}

func TestEveryRowsLoopbackStaysPlainBesideTLS(t *testing.T) {
	secrets := []string{"--token-file=t", "--tls-cert=c", "--tls-key=k"}
	for want, c := range map[string][]string{
		"1 :1 \"\" 80+tls+token 81\n2 :2 \"\" 82\n":        {"id,listen,api\n1,:1,127.0.0.1:81\n2,:2,127.0.0.1:82\n", "--api=10.0.0.1:80"},
		"1 :1 \"\" 81\n2 :2 \"\" 82+tls+token\n":           {"id,listen,api\n1,:1,127.0.0.1:81\n2,:2,https://127.0.0.1:82\n"},
		"1 :1 \"\" 81+tls+token\n2 :2 \"\" 82+tls+token\n": {"id,listen,api\n1,:1,127.0.0.1:81\n2,:2,127.0.0.1:82\n"},
	} {
		if got, err := describeGateways(t, c[0], append(c[1:], secrets...)...); err != nil || got != want {
			t.Errorf("%q gives %q, %v", c, got, err)
		}
	}
}
