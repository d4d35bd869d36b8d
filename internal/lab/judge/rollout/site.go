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
	"fernmoor.example/fernmoor/internal/lab/run/child"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const (
	keyFile             = "fleet.key"
	logFile             = "agent.log"
	seedCount           = 3
	listenPort, apiPort = 7470, 7471
)

// site is one gateway's computer.
type site struct {
	scenario.Gateway

	ip     netip.Addr
	dir    string
	client *client.Client
	// settings are those of agent.toml that no step changes. meant is the role that some step gives it.
	settings string
	meant    role
	// agent is nil while none runs. Its log begins at logFrom.
	agent   *child.Process
	logFrom int64
	// turns is odd from a restart's stop until its agent is acknowledged.
	turns atomic.Uint32
}

// install gives each gateway an address and a folder. The addresses are held until the claim is closed.
// The first gateway is a control center, whose API needs TLS and a token.
func install(s *scenario.Scenario, dir string) (sites []*site, claim io.Closer, err error) {
	block, claim, err := layout.ClaimLoopback()
	if err != nil {
		return nil, nil, err
	}
	ip := block.Block.Addr()
	for _, g := range s.Fleet {
		ip = ip.Next()
		sites = append(sites, &site{Gateway: g, ip: ip, dir: filepath.Join(dir, g.ID.String())})
	}
	err = os.WriteFile(filepath.Join(dir, keyFile), []byte(fernmoor.FormatKey(fernmoor.NewKey())+"\n"), 0o600)
	for i, at := range sites {
		faults, jsonErr := json.Marshal(node.FaultSpec{Link: s.Links[at.Link].Profile()})
		err = errors.Join(err, jsonErr, os.Mkdir(at.dir, 0o700), at.write("faults.json", string(faults)), at.configure(i == 0))
		err = errors.Join(err, at.assume(asMember, sites[:min(len(sites), seedCount)]))
	}
	if err != nil {
		return nil, nil, errors.Join(err, claim.Close())
	}
	return sites, claim, nil
}

func (s *site) configure(secure bool) (err error) {
	s.settings = fmt.Sprintf("id = %q\nkey_file = %q\ndata = \"data\"\nlisten = %q\napi = %q\n",
		s.ID, filepath.Join("..", keyFile), s.at(listenPort), s.at(apiPort))
	reach := client.Config{Address: s.at(apiPort).String()}
	if secure {
		s.settings += "token_file = \"api.token\"\ntls_cert = \"api.crt\"\ntls_key = \"api.key\"\n"
		reach.TokenFile, reach.CAFile, err = s.path("api.token"), s.path("api.crt"), s.writeSecrets()
	}
	if err != nil {
		return err
	}
	s.client, err = client.New(reach)
	return err
}

// assume writes agent.toml.
func (s *site) assume(next role, seeds []*site) error {
	var addresses []string
	for _, seed := range seeds {
		addresses = append(addresses, strconv.Quote(seed.at(listenPort).String()))
	}
	return s.write("agent.toml", fmt.Sprintf("%s%sseed = [%s]\n", s.settings, next, strings.Join(addresses, ", ")))
}

func (s *site) at(port uint16) netip.AddrPort { return netip.AddrPortFrom(s.ip, port) }
func (s *site) path(name string) string       { return filepath.Join(s.dir, name) }

func (s *site) write(name, content string) error {
	return os.WriteFile(s.path(name), []byte(content), 0o600)
}

// start runs an agent as the unit in packaging/ does, on the gateway's link.
func (s *site) start(program string) error {
	command := exec.Command(program, "agent", "--config", s.path("agent.toml"), "--allow-faults", "--faults", s.path("faults.json"))
	command.Env = instance.AgentEnvironment()
	log, err := os.OpenFile(s.path(logFile), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stderr = log
	if s.logFrom, err = log.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	if s.agent, err = child.Start(command); err == nil {
		s.agent.Yield()
	}
	return err
}

func (s *site) stop() error {
	agent := s.agent
	if agent == nil {
		return nil
	}
	s.agent = nil
	defer time.AfterFunc(patience, func() { _ = agent.Kill() }).Stop()
	if err := errors.Join(agent.Signal(syscall.SIGTERM), agent.Wait()); err != nil {
		return fmt.Errorf("%w: see %s: %w", instance.ErrCrashed, s.path(logFile), err)
	}
	log, err := os.ReadFile(s.path(logFile))
	if err == nil && strings.Contains(string(log[s.logFrom:]), "damaged") {
		return fmt.Errorf("an agent could not read what another had stored: see %s", s.path(logFile))
	}
	return err
}

// awaitJoin ends a restart once the agent is acknowledged.
func (s *site) awaitJoin(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		status, err := s.client.Status(ctx)
		if err == nil && status.Joined {
			s.turns.Add(s.turns.Load() % 2)
			return nil
		}
		if fleet.Sleep(ctx, 20*time.Millisecond) != nil || s.hasLostItsAgent() {
			return fmt.Errorf("%v did not join: see %s: %w", s.ID, s.path(logFile), cmp.Or(err, ctx.Err(), instance.ErrCrashed))
		}
	}
}

func (s *site) hasLostItsAgent() bool {
	select {
	case <-s.agent.Exited():
		return true
	default:
		return false
	}
}
