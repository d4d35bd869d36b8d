package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/hugepage"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/run/child"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Settings say how one machine plays its share. They must survive encoding, for workers.
type Settings struct {
	// Attempt is the clients' record.Call.LongestAttempt.
	Attempt time.Duration
	// Site is where the run takes place. Without hosts it is a fresh block of loopback addresses.
	Site layout.Site
	// Machine is this one's place in Site.Hosts.
	Machine int
	// Start is the agreed time of t=0. Zero means as soon as the fleet is ready.
	Start time.Time
	// WarmUp is how long before an agreed Start all machines have their gateways running.
	WarmUp time.Duration
	// Key is the fleet key. Zero means a fresh one.
	Key wire.Key
	// Certificates gives each gateway one in place of that.
	Certificates bool
	// Authority is this machine's copy of the folder of the authority that issues them. Empty means a fresh one.
	Authority string
	// Hasty ends the warm-up before the hosts are sure of their leaves, which takes four minutes. No checker allows for that.
	Hasty bool
	// RealLinks says that the network has the scenario's links already, so the gateways imitate only what its faults add.
	RealLinks bool

	// PerProcess, if not zero, embeds that many gateways in each worker process.
	// Workers load the scenario from ScenarioDir, and are started as WorkerCommand.
	PerProcess    int
	ScenarioDir   string
	WorkerCommand []string
	// Agent is the fernmoor program, for one gateway a process. Empty means instance.FindAgent.
	Agent string

	// Profile has each worker write a CPU and a memory profile beside its record.
	Profile bool

	RecordDir string
	// DataDir holds the gateways' data folders, and is removed at the end.
	DataDir string
}

// performer is a Player, in this process or a worker.
type performer interface {
	Launch(ctx context.Context) error
	Introduce(ctx context.Context) error
	Survey(ctx context.Context) (Survey, error)
	KeepDisks(ctx context.Context) error
	Rejoin(ctx context.Context, start time.Time) error
	Play(ctx context.Context, start time.Time) error
	Finish(ctx context.Context) error
	Close() error
}

// Machine is one machine's part in a run. Call WarmUp, then Play, and always Close.
type Machine struct {
	Layout *layout.Layout

	scenario *scenario.Scenario
	settings Settings
	// log takes a line for each step.
	log     io.Writer
	players []performer
	// resources are closed last first.
	resources []io.Closer
}

// NewMachine lays the scenario out and checks that it fits. It starts no gateway.
func NewMachine(s *scenario.Scenario, settings Settings, log io.Writer) (*Machine, error) {
	m := &Machine{scenario: s, settings: settings, log: log}
	if err := m.setUp(); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

func (m *Machine) setUp() (err error) {
	settings := &m.settings
	if len(settings.Site.Hosts) == 0 {
		var claim io.Closer
		if settings.Site, claim, err = layout.ClaimLoopback(); err != nil {
			return err
		}
		m.resources = append(m.resources, claim)
	}
	if settings.Key == (wire.Key{}) {
		settings.Key = fernmoor.NewKey()
	}
	if m.Layout, err = layout.New(m.scenario, settings.Site); err != nil {
		return invalid.Mark(err)
	}
	if err := errors.Join(os.MkdirAll(settings.RecordDir, 0o750), os.MkdirAll(settings.DataDir, 0o700)); err != nil {
		return err
	}
	if settings.Certificates {
		if err := m.enroll(); err != nil {
			return err
		}
	}
	addPlayers := m.addAgents
	if settings.PerProcess > 0 {
		addPlayers = m.addWorkers
	}
	if err := addPlayers(); err != nil || len(m.Layout.Monitors) <= 1 {
		return err
	}
	return m.addMonitor()
}

// WriterPrefix begins the names of a machine's parts of the record.
func WriterPrefix(machine int) string { return fmt.Sprintf("machine%d-", machine) }

// writerName tells a player from the others, and from itself before its machine was restarted.
func (m *Machine) writerName(piece int) string {
	name := fmt.Sprint(WriterPrefix(m.settings.Machine), piece)
	if m.late() {
		name += fmt.Sprintf("-from%dms", time.Since(m.settings.Start).Milliseconds())
	}
	return name
}

func (m *Machine) late() bool { return !m.settings.Start.IsZero() && time.Since(m.settings.Start) > 0 }

// threads restores GOMAXPROCS when it is closed.
type threads int

func (t threads) Close() error {
	runtime.GOMAXPROCS(int(t))
	return nil
}

func (m *Machine) addAgents() (err error) {
	// A flood fills this much within seconds, which on small pages takes a fifth of the clients' time.
	const floodBytes = 2 << 30
	hugepage.Advise(floodBytes)
	// Go's collector takes every thread that it may have, and the agents yield to the lab.
	const minThreads = 2
	m.resources = append(m.resources, threads(runtime.GOMAXPROCS(max(minThreads, runtime.GOMAXPROCS(0)/2))))
	share := m.Layout.Machines[m.settings.Machine]
	most, err := child.MostGateways(instance.AgentFiles)
	if err != nil {
		return err
	}
	if count := len(share.IDs()); count > most {
		return invalid.Errorf("%d gateways are too many for one process each: the limit on open files allows %d. "+
			"Use --per-process, or more machines", count, most)
	}
	spawner := instance.Spawner{Program: m.settings.Agent, KeyFile: m.KeyFile(), Credentials: m.settings.credentials()}
	if spawner.Program == "" {
		if spawner.Program, err = instance.FindAgent(); err != nil {
			return err
		}
	}
	if err := os.WriteFile(spawner.KeyFile, []byte(fernmoor.FormatKey(m.settings.Key)+"\n"), 0o600); err != nil {
		return err
	}
	logPath := filepath.Join(m.settings.RecordDir, fmt.Sprintf("machine%d.log", m.settings.Machine))
	if spawner.Log, err = os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err != nil {
		return err
	}
	m.resources = append(m.resources, spawner.Log)
	m.players = []performer{newPlayer(m.writerName(0), m.scenario, m.Layout, share, m.settings, spawner)}
	return nil
}

// KeyFile returns the path of the agents' key file.
func (m *Machine) KeyFile() string { return filepath.Join(m.settings.DataDir, "fleet.key") }

func (m *Machine) addWorkers() error {
	most, err := child.MostGateways(instance.EmbeddedFiles)
	if err != nil {
		return err
	}
	pieces := m.Layout.Machines[m.settings.Machine].Pack(m.settings.PerProcess)
	for _, piece := range pieces {
		if count := len(piece.IDs()); count > most && count > m.settings.PerProcess {
			return invalid.Errorf("%d gateways take one another's addresses, so they must share a process: "+
				"the limit on open files allows %d", count, most)
		} else if count > most {
			return invalid.Errorf("--per-process %d is too many: the limit on open files allows %d", m.settings.PerProcess, most)
		}
	}
	for piece := range pieces {
		started, err := startWorker(job{Name: m.writerName(piece), Piece: piece, Settings: m.settings}, len(pieces))
		if err != nil {
			return err
		}
		m.players = append(m.players, started)
	}
	return nil
}

// Close ends all processes and removes the data folders. It reports gateways that had crashed.
func (m *Machine) Close() error {
	err := m.each(func(p performer) error { return p.Close() })
	for _, resource := range slices.Backward(m.resources) {
		err = errors.Join(err, resource.Close())
	}
	m.players, m.resources = nil, nil
	return errors.Join(err, os.RemoveAll(m.settings.DataDir))
}
