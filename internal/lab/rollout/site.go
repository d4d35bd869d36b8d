package rollout

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/lab/child"
	"fernmoor.example/fernmoor/internal/lab/fleet"
	"fernmoor.example/fernmoor/internal/lab/instance"
	"fernmoor.example/fernmoor/internal/lab/layout"
	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/config"
	"fernmoor.example/fernmoor/internal/ways/upgrade"
)

const (
	keyFile             = "fleet.key"
	seedCount           = 3
	listenPort, apiPort = 7470, 7471
)

// site is one gateway's computer, with a stand-in for its systemd.
type site struct {
	scenario.Gateway

	ip      netip.Addr
	dir     string
	machine upgrade.Gateway
	// client is a program that knows only the usual port.
	client *client.Client
	// programs and agents are by unit.
	programs map[string]string
	agents   map[string]*agent
	// earlier is the program of an earlier release. It may warn of files that are newer than itself, and no other program may.
	earlier string
	// turns is odd from a restart's stop until its agents are acknowledged.
	turns atomic.Uint32
	// beside says that an agent may be at the shifted port.
	beside atomic.Bool
}

// agent is one run of a unit. Its log begins at logFrom.
type agent struct {
	*child.Process

	program string
	logFrom int64
	// peers is how many were stored at its start.
	peers int
}

// install gives each gateway an address and a folder. The addresses are held until the claim is closed.
// The first gateway is a control center, whose API needs TLS and a token.
func install(s *scenario.Scenario, dir string) (sites []*site, claim io.Closer, err error) {
	block, claim, err := layout.ClaimLoopback()
	if err != nil {
		return nil, nil, err
	}
	ip := block.Block.Addr()
	var seeds []string
	for i, g := range s.Fleet {
		ip = ip.Next()
		sites = append(sites, &site{Gateway: g, ip: ip, dir: filepath.Join(dir, g.ID.String()), programs: map[string]string{}, agents: map[string]*agent{}})
		if i < seedCount {
			seeds = append(seeds, strconv.Quote(sites[i].at(listenPort).String()))
		}
	}
	err = os.WriteFile(filepath.Join(dir, keyFile), []byte(fernmoor.FormatKey(fernmoor.NewKey())+"\n"), 0o600)
	for i, at := range sites {
		faults, jsonErr := json.Marshal(node.FaultSpec{Link: s.Links[at.Link].Profile()})
		err = errors.Join(err, jsonErr, os.Mkdir(at.dir, 0o700), at.write("faults.json", string(faults)), at.configure(seeds, i == 0))
	}
	if err != nil {
		return nil, nil, errors.Join(err, claim.Close())
	}
	return sites, claim, nil
}

// configure writes agent.toml, which no step changes.
func (s *site) configure(seeds []string, secure bool) (err error) {
	text := fmt.Sprintf("id = %q\nkey_file = %q\ndata = \"data\"\nlisten = %q\napi = %q\nseed = [%s]\n",
		s.ID, filepath.Join("..", keyFile), s.at(listenPort), s.at(apiPort), strings.Join(seeds, ", "))
	reach := client.Config{Address: s.at(apiPort).String()}
	if secure {
		text += "token_file = \"api.token\"\ntls_cert = \"api.crt\"\ntls_key = \"api.key\"\n"
		reach.TokenFile, reach.CAFile, err = s.path("api.token"), s.path("api.crt"), s.writeSecrets()
	}
	if err = errors.Join(err, s.write("agent.toml", text)); err != nil {
		return err
	}
	settings, err := config.Load(s.path("agent.toml"))
	if err != nil {
		return err
	}
	s.machine = upgrade.Gateway{Settings: *settings, Systemctl: s.systemctl, SyncFolder: upgrade.SyncFolder, PortIsClosed: upgrade.PortIsClosed}
	s.client, err = client.New(reach)
	return err
}

func (s *site) at(port uint16) netip.AddrPort { return netip.AddrPortFrom(s.ip, port) }
func (s *site) path(name string) string       { return filepath.Join(s.dir, name) }

func (s *site) write(name, content string) error {
	return os.WriteFile(s.path(name), []byte(content), 0o600)
}

// systemctl takes a stop for the start of a restart.
func (s *site) systemctl(_ context.Context, verb, unit string) error {
	switch verb {
	case "start":
		return s.start(unit)
	case "stop":
		s.turns.Or(1)
		return s.stop(unit)
	}
	return nil
}

// start runs an agent as its unit in packaging/ does, on the gateway's link.
func (s *site) start(unit string) error {
	if s.agents[unit] != nil {
		return nil
	}
	command := exec.Command(s.programs[unit], "agent", "--config", s.path("agent.toml"), "--allow-faults", "--faults", s.path("faults.json"))
	command.Env = instance.AgentEnvironment()
	if unit == upgrade.Next {
		command.Args = append(command.Args, "--beside")
		s.beside.Store(true)
	} else {
		environment, _ := os.ReadFile(upgrade.SwitchedFile(s.path("agent.toml"))) // It need not exist.
		for line := range strings.Lines(string(environment)) {
			if !strings.HasPrefix(line, "#") {
				command.Env = append(command.Env, strings.TrimSpace(line))
			}
		}
	}
	log, err := os.OpenFile(s.path(unit+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stderr = log
	logFrom, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	peers, _ := os.ReadFile(s.path("data/peers")) // It need not exist.
	process, err := child.Start(command)
	if err == nil {
		s.agents[unit] = &agent{process, s.programs[unit], logFrom, strings.Count(string(peers), "\n") - 1}
		process.Yield()
	}
	return err
}

func (s *site) stop(unit string) error {
	agent := s.agents[unit]
	if agent == nil {
		return nil
	}
	delete(s.agents, unit)
	defer time.AfterFunc(patience, func() { _ = agent.Kill() }).Stop()
	err := errors.Join(agent.Signal(syscall.SIGTERM), agent.Wait())
	if unit == upgrade.Next {
		s.beside.Store(false)
	}
	if err != nil {
		return fmt.Errorf("%w: see %s: %w", instance.ErrCrashed, s.path(unit+".log"), err)
	}
	log, err := os.ReadFile(s.path(unit + ".log"))
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(log[agent.logFrom:])) {
		if strings.Contains(line, "damaged") && (agent.program != s.earlier || !agent.losesNothingBy(line)) {
			return fmt.Errorf("an agent could not read what another had stored: see %s", s.path(unit+".log"))
		}
	}
	return nil
}

// losesNothingBy judges an earlier release's warning. It takes the peers' checksum for damage, but must keep every peer.
// It counts the fleet again, whose size waits for the next upgrade.
func (a *agent) losesNothingBy(warning string) bool {
	return strings.HasSuffix(warning, fmt.Sprintf(" peers=%d\n", a.peers)) || strings.Contains(warning, "the fleet's size is lost")
}

// awaitJoins ends a restart once the agent that serves is acknowledged, and the other too if its fleet has clients.
func (s *site) awaitJoins(ctx context.Context, both bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	awaited := []*client.Client{s.client}
	if both {
		agents, err := s.machine.Agents()
		if err != nil {
			return err
		}
		defer agents.Close()
		awaited = []*client.Client{agents.Old, agents.New}
	}
	for len(awaited) > 0 {
		if status, err := awaited[0].Status(ctx); err == nil && status.Joined {
			awaited = awaited[1:]
		} else if fleet.Sleep(ctx, 20*time.Millisecond) != nil || s.hasLostAnAgent() {
			return fmt.Errorf("%v did not join: see the logs in %s: %w", s.ID, s.dir, cmp.Or(err, ctx.Err(), instance.ErrCrashed))
		}
	}
	s.turns.Add(s.turns.Load() % 2)
	return nil
}

func (s *site) hasLostAnAgent() bool {
	for _, agent := range s.agents {
		select {
		case <-agent.Exited():
			return true
		default:
		}
	}
	return false
}
