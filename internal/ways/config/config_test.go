package config

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

func write(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func resolve(t *testing.T, file string, environ []string, args ...string) (*Settings, error) {
	t.Helper()
	flags := pflag.NewFlagSet("agent", pflag.ContinueOnError)
	settings := Declare(flags)
	if err := flags.Parse(append(args, "--config", write(t, "agent.toml", file))); err != nil {
		t.Fatal(err)
	}
	return settings, settings.Resolve(environ)
}

func wantInvalid(t *testing.T, err error, want string) {
	t.Helper()
	if !errors.Is(err, invalid.Err) || !strings.Contains(err.Error(), want) {
		t.Errorf("want %q, got %v", want, err)
	}
}

func TestFlagOutranksEnvironmentOutranksFile(t *testing.T) {
	const file = `
id = "f1"
name = "file"
seed = ["file:1"]
tag = "one"
budget = 64
round = "250ms"
allow_faults = true
key_file = "fleet.key"
`
	s, err := resolve(t, file, []string{"FERNMOOR_ID=e1", "FERNMOOR_NAME=env", "FERNMOOR_SEED=a:1, b:2", "FERNMOOR_BUDGET=", "HOME=/"}, "--id", "a1")
	if err != nil {
		t.Fatal(err)
	}
	if s.ID != "a1" || s.Name != "env" || !slices.Equal(s.Seeds, []string{"a:1", "b:2"}) || !slices.Equal(s.Tags, []string{"one"}) ||
		s.Budget != 64 || s.Round != 250*time.Millisecond || !s.AllowFaults {
		t.Errorf("got %+v", s)
	}
	if want := filepath.Join(filepath.Dir(s.File), "fleet.key"); s.KeyFile != want {
		t.Errorf("the key file is %s, not beside the config file", s.KeyFile)
	}
}

func TestFilesAsWindowsSavesThem(t *testing.T) {
	const text = "id = \"1a\"\r\nname = \"Süd\"\r\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for _, file := range []string{"\ufeff" + text, utf16, "# Bay 3\r" + strings.ReplaceAll(text, "\n", "")} {
		if s, err := resolve(t, file, nil); err != nil || s.ID != "1a" || s.Name != "Süd" {
			t.Errorf("got %+v, %v", s, err)
		}
	}
}

func TestBadFilesNameTheCause(t *testing.T) {
	for file, want := range map[string]string{
		`seeds = ["a:1"]`:             "seeds: there is no such setting: did you mean seed?",
		`key-file = "k"`:              "did you mean key_file?",
		`flavor = "mint"`:             "flavor: there is no such setting",
		"[agent]\nid = '1'":           "agent: there is no such setting",
		`id = 10`:                     "id: the value must be text in quotes",
		`id = ["1"]`:                  "id: the value must be text in quotes",
		`data = []`:                   "data: the value must be text in quotes",
		`budget = "32"`:               "a whole number",
		`round = "100"`:               `"100" is not a valid duration, such as 100ms`,
		"\nid = 1a":                   "line 2",
		"id = '1'\nid = '2'":          "already defined",
		"id\u00a0= '1'":               "line 1, column 3: a non-breaking or other special space (U+00A0)",
		"name = 'Süd'\nid =\u00a0'1'": "line 2, column 5: a non-breaking",
		"name = 'Süd'\u202f":          "column 13: a non-breaking",
		"\u200bid = '1'":              "an invisible character (U+200B)",
		"id = “1”":                    "a typographic quote (U+201C)",
		"name = 'S\xfcd'":             "not UTF-8 text",
		`config = "b.toml"`:           "cannot name another",
		strings.Repeat("#", 2<<20):    "larger than the limit",
	} {
		_, err := resolve(t, file, nil)
		wantInvalid(t, err, want)
	}
}

func TestEnvironmentSlipsAreRefusedAndStrangersIgnored(t *testing.T) {
	_, err := resolve(t, "", []string{"FERNMOOR_KEYFILE=k"})
	wantInvalid(t, err, "did you mean FERNMOOR_KEY_FILE?")
	_, err = resolve(t, "", []string{"FERNMOOR_BUDGET=lots"})
	wantInvalid(t, err, "FERNMOOR_BUDGET")
	s, err := resolve(t, "", []string{"FERNMOOR_BUILD_DIR=x", "FERNMOOR_TOKEN=y", "FERNMOOR_AGENT=z"})
	if err != nil || !slices.Equal(s.Ignored, []string{"FERNMOOR_BUILD_DIR"}) {
		t.Errorf("got %v, %v", s.Ignored, err)
	}
}

func TestBadValuesNameTheCause(t *testing.T) {
	keyFile := write(t, "key", fernmoor.FormatKey(fernmoor.NewKey()))
	for args, want := range map[string]string{
		"--id=":                           "id is missing: give --id, FERNMOOR_ID, or id in",
		"--id=1g":                         "not a hex digit",
		"--key-file=":                     "key-file is missing",
		"--key-file=" + keyFile + ".gone": "no such file",
		"--budget=0":                      "budget 0 is not from",
		"--round=0":                       "round 0s is not from",
		"--port=dnp3":                     "SERVICE=PORT",
		"--port=a=1 --port=a=2":           "already has a port",
		"--faults=f":                      "needs --allow-faults",
		"--api=7471":                      "HOST:PORT",
		"--api=:7471":                     "needs a token",
		"--api=10.0.0.1:1 --token-file=t": "must not travel in the clear",
		"--api=":                          "api is missing",
		"--api=ftp://localhost:1":         "http:// or https://",
		"--api=https://localhost:1":       "give --tls-cert",
		"--api=localhost:1 --api=:2":      "needs a token",
		"--api=http://:1 --token-file=t --tls-cert=c --tls-key=k": "in the clear",
		"--api=:1,:2,:3,:4,:5": "the most is 4",
		"--tls-cert=c":         "give both",
		"--dns-allow=10.0.0.1": "is not a network",
		"--log-level=loud":     "log level",
		"--log-format=xml":     "log format",
		"--allow-faults --faults=" + write(t, "f", `{"link":{"loss":2}}`): "loss must be",
	} {
		s, err := resolve(t, "", nil, append([]string{"--id=1", "--key-file", keyFile}, strings.Fields(args)...)...)
		_, nodeErr := s.Node()
		_, apiErr := s.Listeners()
		_, dnsErr := s.DNSServer()
		_, logErr := s.Logger(io.Discard)
		wantInvalid(t, errors.Join(err, nodeErr, apiErr, dnsErr, logErr), want)
	}
}

func TestWhichListenersHaveTLSAndTheToken(t *testing.T) {
	const secrets = " --token-file=t --tls-cert=c --tls-key=k"
	for args, want := range map[string]string{
		"--api=127.0.0.1:1": "plain",
		"--api=127.0.0.1:1 --api=[::1]:1 --token-file=t":        "plain+token plain+token",
		"--api=127.0.0.1:1" + secrets:                           "tls+token",
		"--api=127.0.0.1:1 --api=:2" + secrets:                  "plain tls+token",
		"--api=127.0.0.1:1 --api=https://127.0.0.1:2" + secrets: "plain tls+token",
	} {
		s, _ := resolve(t, "", nil, strings.Fields(args)...)
		listeners, err := s.Listeners()
		var got []string
		for _, l := range listeners {
			got = append(got, map[bool]string{false: "plain", true: "tls"}[l.TLS]+map[bool]string{true: "+token"}[l.Token])
		}
		if err != nil || strings.Join(got, " ") != want {
			t.Errorf("%s: got %q, %v", args, got, err)
		}
	}
}

func TestAnEmptyGuardOpensNoAPI(t *testing.T) {
	_, err := resolve(t, `callers = ""`, nil)
	wantInvalid(t, err, "--callers is empty")
	_, err = resolve(t, "", []string{"FERNMOOR_TOKEN_FILE="})
	wantInvalid(t, err, "--token-file is empty")
	if _, err = resolve(t, `callers = "c"`, []string{"FERNMOOR_TOKEN_FILE=", "FERNMOOR_CALLERS="}); err != nil {
		t.Error(err)
	}
}

func TestAPathLeadsUpFromALinkedFolder(t *testing.T) {
	file, link := write(t, "agent.toml", "key_file = \"../key\"\ndata = \"../data\""), filepath.Join(t.TempDir(), "settings")
	key := filepath.Join(filepath.Dir(filepath.Dir(file)), "key")
	if err := errors.Join(os.WriteFile(key, nil, 0o600), os.Symlink(filepath.Dir(file), link)); err != nil {
		t.Skip(err)
	}
	settings := Declare(pflag.NewFlagSet("agent", pflag.ContinueOnError))
	settings.File = filepath.Join(link, "agent.toml")
	err := settings.Resolve(nil)
	if _, missing := os.Stat(settings.KeyFile); err != nil || missing != nil || settings.DataDir != filepath.Join(link, "../data") {
		t.Errorf("got %s and %s: %v", settings.KeyFile, settings.DataDir, err)
	}
}
