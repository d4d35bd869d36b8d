package rollout

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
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
	"fernmoor.example/fernmoor/internal/lab/child"
	"fernmoor.example/fernmoor/internal/lab/fleet"
	"fernmoor.example/fernmoor/internal/lab/instance"
	"fernmoor.example/fernmoor/internal/lab/layout"
	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const (
	inventoryFile, keyFile = "inventory.csv", "fleet.key"
	seedCount              = 3
)

// ports are those of one fleet.
type ports struct{ listen, api uint16 }

var oldPorts, newPorts = ports{7470, 7471}, ports{7480, 7481}

// build is a program, and the ports that it runs on.
type build struct {
	program string
	ports
}

// role is one of a gateway's two agents: the service, which goes by agent.toml, or the second one beside it.
type role int

const (
	service role = iota
	second
)

// site is one gateway's computer.
type site struct {
	scenario.Gateway

	ip     netip.Addr
	seeds  []*site
	dir    string
	agents [2]*child.Process
	// turns is odd from a restart's stop until its join is acknowledged.
	turns atomic.Uint32
}

// install gives each gateway an address and a folder. The addresses are held until the claim is closed.
func install(s *scenario.Scenario, dir string) (sites []*site, claim io.Closer, err error) {
	block, claim, err := layout.ClaimLoopback()
	if err != nil {
		return nil, nil, err
	}
	ip, inventory := block.Block.Addr(), "id\n"
	for _, g := range s.Fleet {
		ip, inventory = ip.Next(), inventory+g.ID.String()+"\n"
		at := &site{Gateway: g, ip: ip, dir: filepath.Join(dir, g.ID.String())}
		faults, jsonErr := json.Marshal(node.FaultSpec{Link: s.Links[g.Link].Profile()})
		err = errors.Join(err, jsonErr, os.Mkdir(at.dir, 0o700), at.write("faults.json", string(faults)))
		sites = append(sites, at)
	}
	for _, at := range sites {
		at.seeds = sites[:seedCount]
	}
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, inventoryFile), []byte(inventory), 0o600),
		os.WriteFile(filepath.Join(dir, keyFile), []byte(fernmoor.FormatKey(fernmoor.NewKey())+"\n"), 0o600))
	if err != nil {
		return nil, nil, errors.Join(err, claim.Close())
	}
	return sites, claim, nil
}

func (s *site) at(port uint16) netip.AddrPort { return netip.AddrPortFrom(s.ip, port) }
func (s *site) path(name string) string       { return filepath.Join(s.dir, name) }

func (s *site) write(name, content string) error {
	return os.WriteFile(s.path(name), []byte(content), 0o600)
}

// start writes the service's ports into agent.toml, and gives those of the second agent as flags.
func (s *site) start(as role, b build) error {
	command := exec.Command(b.program, "agent", "--config", s.path("agent.toml"), "--allow-faults", "--faults", s.path("faults.json"))
	var seeds, seedFlags []string
	for _, seed := range s.seeds {
		seeds, seedFlags = append(seeds, strconv.Quote(seed.at(b.listen).String())), append(seedFlags, "--seed", seed.at(b.listen).String())
	}
	if as == second {
		command.Args = append(append(command.Args, "--listen", s.at(b.listen).String(), "--api", s.at(b.api).String(), "--data", s.path("second")), seedFlags...)
	} else if err := s.write("agent.toml", fmt.Sprintf("id = %q\nkey_file = %q\ndata = %q\nlisten = %q\napi = %q\nseed = [%s]\n",
		s.ID, filepath.Join(s.dir, "..", keyFile), s.path("data"), s.at(b.listen), s.at(b.api), strings.Join(seeds, ", "))); err != nil {
		return err
	}
	log, err := os.OpenFile(s.path("agent.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Env, command.Stderr = instance.AgentEnvironment(), log
	if s.agents[as], err = child.Start(command); err == nil {
		s.agents[as].Yield()
	}
	return err
}

func (s *site) hasEnded(as role) bool {
	select {
	case <-s.agents[as].Exited():
		return true
	default:
		return false
	}
}

func (s *site) stop(as role) error {
	agent := s.agents[as]
	if agent == nil {
		return nil
	}
	s.agents[as] = nil
	defer time.AfterFunc(patience, func() { _ = agent.Kill() }).Stop()
	if err := errors.Join(agent.Signal(syscall.SIGTERM), agent.Wait()); err != nil {
		return fmt.Errorf("%w: see %s: %w", instance.ErrCrashed, s.path("agent.log"), err)
	}
	return nil
}

// restart leaves just the service running, as a build. It returns how many messages of unknown kinds the agent before had skipped.
func (s *site) restart(ctx context.Context, b build) (skipped int, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	metrics, err := s.get(ctx, b, "/metrics")
	if err != nil {
		return 0, err
	}
	_, count, _ := strings.Cut(metrics, "\nfernmoor_unknown_messages_total ")
	_, _ = fmt.Sscan(count, &skipped) // A build without the metric counts as none.
	s.turns.Add(1)
	if err := errors.Join(s.stop(second), s.stop(service), s.start(service, b)); err != nil {
		return skipped, err
	}
	for {
		if _, err = s.get(ctx, b, "/readyz"); err == nil {
			s.turns.Add(1)
			return skipped, nil
		}
		if fleet.Sleep(ctx, 20*time.Millisecond) != nil || s.hasEnded(service) {
			return skipped, fmt.Errorf("%v did not join again: see %s: %w", s.ID, s.path("agent.log"), err)
		}
	}
}

func (s *site) get(ctx context.Context, b build, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.at(b.api).String()+path, http.NoBody)
	if err != nil {
		return "", err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s gave %s", path, response.Status)
	}
	return string(body), err
}
