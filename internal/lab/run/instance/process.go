package instance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/child"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// AgentFiles is how many open files an agent takes in the lab: its process
// handle, its stream of events and a few connections for requests.
const AgentFiles = 5

const (
	launchTimeout = time.Minute
	// cleanStopTimeout is far more than an agent needs to say goodbye.
	cleanStopTimeout = 30 * time.Second
	// agentThreads is what a gateway's small computer would have. With more, a
	// thousand agents on one machine spend their cores on threads that spin.
	agentThreads = "GOMAXPROCS=1"
)

// ErrCrashed marks the error of an agent that ended without being told to.
var ErrCrashed = errors.New("the agent ended by itself or failed")

// FindAgent looks for the fernmoor program beside the running one, and then on PATH.
func FindAgent() (string, error) {
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "fernmoor")); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath("fernmoor")
	if err != nil {
		return "", errors.New("the fernmoor program is neither beside fernlab nor on PATH: 'make build' puts both in bin/")
	}
	return path, nil
}

// AgentEnvironment is the lab's environment without the settings that would change an agent's defaults.
func AgentEnvironment() []string {
	isSetting := func(variable string) bool { return strings.HasPrefix(variable, "FERNMOOR_") }
	return append(slices.DeleteFunc(os.Environ(), isSetting), agentThreads)
}

// Spawner launches each gateway as a "fernmoor agent" process.
type Spawner struct {
	Program, KeyFile string
	// Credentials, unless empty, has a folder for each id, and takes the place of KeyFile.
	Credentials string
	// Log takes the warnings and errors of all agents.
	Log *os.File
	// Flags are added to each command. Threads, unless zero, is each agent's GOMAXPROCS. Such an agent has cores of its own, and keeps its priority.
	Flags   []string
	Threads int
}

// Launch implements Launcher.
func (s Spawner) Launch(ctx context.Context, spec Spec) (Instance, error) {
	faults, err := json.Marshal(spec.Conditions.spec())
	if err != nil {
		return nil, err
	}
	faultsFile := spec.DataDir + ".faults.json"
	if err := os.WriteFile(faultsFile, faults, 0o600); err != nil {
		return nil, err
	}
	command := exec.Command(s.Program, "agent", "--id", spec.ID.String(),
		"--listen", spec.Address.String(), "--api", spec.API.String(), "--data", spec.DataDir,
		"--round", spec.Budget.Round.String(),
		"--allow-faults", "--faults", faultsFile, "--log-level", "warn")
	if command.Args = append(command.Args, s.Flags...); spec.Budget.Datagrams != 0 {
		command.Args = append(command.Args, "--budget", strconv.Itoa(spec.Budget.Datagrams))
	}
	if s.Credentials == "" {
		command.Args = append(command.Args, "--key-file", s.KeyFile)
	} else {
		command.Args = append(command.Args, "--credentials", filepath.Join(s.Credentials, spec.ID.String()))
	}
	for _, seed := range spec.Seeds {
		command.Args = append(command.Args, "--seed", seed.String())
	}
	if role := spec.Leaves; role.Leaf {
		command.Args = append(command.Args, "--leaf", "--keepalive", role.Keepalive.String(),
			"--monthly-mb", fmt.Sprint(role.MonthlyMB))
	} else if role.Host {
		command.Args = append(command.Args, "--host")
	}
	if spec.DNS.IsValid() {
		command.Args = append(command.Args, "--dns", spec.DNS.String())
	}
	command.Env, command.Stderr = AgentEnvironment(), s.Log
	if s.Threads != 0 {
		command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(s.Threads))
	}
	started, err := child.Start(command)
	if err != nil {
		return nil, err
	}
	if s.Threads == 0 {
		started.Yield()
	}
	p := &process{api: newAPI(spec.API), asker: asker{address: spec.API}, child: started, log: s.Log.Name(), drained: make(chan struct{})}
	if err := p.attach(ctx, spec.Observe); err != nil {
		_ = started.Kill() // It may be gone already.
		<-started.Exited()
		return nil, err
	}
	return p, nil
}

type process struct {
	*api
	asker

	child *child.Process
	log   string
	// drained is closed when the stream of events has ended.
	drained chan struct{}
}

// attach waits until the agent's API answers, and follows its events from then on if they are wanted.
func (p *process) attach(ctx context.Context, observe func(node.Observation)) error {
	const firstPause, longestPause = 5 * time.Millisecond, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, launchTimeout)
	defer cancel()
	for pause := firstPause; ; pause = min(pause*3/2, longestPause) {
		select {
		case <-p.child.Exited():
			return p.crashed()
		case <-ctx.Done():
			return fmt.Errorf("the agent's API did not come up: %w", ctx.Err())
		case <-time.After(pause):
		}
		// A reset can come from the port's last owner, if that is still dying.
		if err := p.greet(ctx, observe); !errors.Is(err, syscall.ECONNREFUSED) && !errors.Is(err, syscall.ECONNRESET) {
			return err
		}
	}
}

func (p *process) greet(ctx context.Context, observe func(node.Observation)) error {
	if observe != nil {
		return p.follow(observe, p.drained)
	}
	_, err := p.Sent(ctx)
	if err == nil {
		close(p.drained)
	}
	return err
}

func (p *process) crashed() error {
	return errors.Join(fmt.Errorf("%w: see %s", ErrCrashed, p.log), p.child.Wait())
}

func (p *process) Pause() error  { return p.child.Signal(syscall.SIGSTOP) }
func (p *process) Resume() error { return p.child.Signal(syscall.SIGCONT) }
func (p *process) PID() int      { return p.child.Pid }

func (p *process) LastGasp() error { return p.child.WarnOfPowerFailure() }

func (p *process) Stop(clean bool) error {
	var err error
	if clean {
		err = errors.Join(p.child.Signal(syscall.SIGTERM), p.Resume())
		defer time.AfterFunc(cleanStopTimeout, func() { _ = p.child.Kill() }).Stop()
		if errors.Is(err, os.ErrProcessDone) || err == nil {
			err = p.child.Wait()
		}
	} else {
		err = p.child.Kill()
	}
	<-p.child.Exited()
	<-p.drained
	p.client.CloseIdleConnections()
	p.closeIdle()
	if err != nil {
		return p.crashed()
	}
	return nil
}
