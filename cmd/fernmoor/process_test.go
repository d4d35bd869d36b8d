//go:build unix

package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// asProgram makes the test binary behave as the fernmoor program.
const asProgram = "RUN_AS_FERNMOOR"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	os.Exit(m.Run())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func program(t *testing.T, env []string, args ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], args...)
	command.Env = append([]string{asProgram + "=1"}, env...)
	return command
}

// process is an agent that a test started.
type process struct {
	*exec.Cmd
	dir string
	// Listen and API are read from its log.
	Listen, API string

	mu  sync.Mutex
	log bytes.Buffer
}

// newProcess prepares a folder with a key file. Start the agent once the folder has all it needs.
func newProcess(t *testing.T, keys ...fernmoor.Key) *process {
	p := &process{dir: t.TempDir()}
	p.writeKeys(t, keys...)
	return p
}

func (p *process) path(name string) string { return filepath.Join(p.dir, name) }

func (p *process) write(t *testing.T, name, content string) string {
	must(t, os.WriteFile(p.path(name+".new"), []byte(content), 0o600))
	must(t, os.Rename(p.path(name+".new"), p.path(name)))
	return p.path(name)
}

func (p *process) writeKeys(t *testing.T, keys ...fernmoor.Key) {
	text := "\ufeff"
	for _, key := range keys {
		text += fernmoor.FormatKey(key) + "\r\n"
	}
	p.write(t, "key", text)
}

func (p *process) args(id fernmoor.ID, more ...string) []string {
	return append([]string{
		"agent", "--id", id.String(), "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0",
		"--data", p.path("data"), "--key-file", p.path("key"), "--log-format", "json",
	}, more...)
}

func (p *process) start(t *testing.T, id fernmoor.ID, env []string, args ...string) *process {
	return p.run(t, env, p.args(id, args...)...)
}

// run starts an agent with just these arguments.
func (p *process) run(t *testing.T, env []string, args ...string) *process {
	p.Cmd = program(t, env, args...)
	p.Stderr = p
	must(t, p.Start())
	return p.follow(t)
}

// follow waits for an agent that has been started to say where it listens.
func (p *process) follow(t *testing.T) *process {
	t.Cleanup(func() {
		_ = p.Wait()
		if t.Failed() {
			t.Logf("log of %s:\n%s", p.Args[1:], &p.log)
		}
	})
	must(t, json.Unmarshal([]byte(p.awaitLog(t, `"msg":"started"`)), &struct{ Listen, API *string }{&p.Listen, &p.API}))
	return p
}

func (p *process) Write(text []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.log.Write(text)
}

// awaitLog returns the first line that holds text.
func (p *process) awaitLog(t *testing.T, text string) (line string) {
	t.Helper()
	nodetest.Eventually(t, "the log says "+text, func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		for line = range strings.Lines(p.log.String()) {
			if strings.Contains(line, text) && strings.HasSuffix(line, "\n") {
				return true
			}
		}
		return false
	})
	return line
}

// request takes a method and a path, such as "GET /readyz".
func (p *process) request(t *testing.T, request, body string) *http.Request {
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, "http://"+p.API+path, strings.NewReader(body))
	must(t, err)
	return r
}

// send returns the code and body of the answer, or 0 and the error.
func send(client *http.Client, r *http.Request) (int, string) {
	response, err := client.Do(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

var plainClient = &http.Client{Transport: &http.Transport{}}

// await repeats a request until it gives 200 and a body that holds text.
func (p *process) await(t *testing.T, request, body, text string) {
	t.Helper()
	nodetest.Eventually(t, request+" gives "+text, func() bool {
		code, answer := send(plainClient, p.request(t, request, body))
		return code == http.StatusOK && strings.Contains(answer, text)
	})
}
