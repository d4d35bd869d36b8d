package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/child"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
)

// job tells a worker which piece of its machine's share to play.
type job struct {
	Name     string
	Piece    int
	Settings Settings
}

// pipes joins a worker's standard input and output into one connection.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// worker is a Player in a child process, called over that process's standard input and output.
type worker struct {
	job     job
	process *child.Process
	client  *rpc.Client
}

// startWorker shares the cores among workers. More threads would only spin and take turns.
func startWorker(j job, workers int) (*worker, error) {
	share := 1 + (runtime.GOMAXPROCS(0)+workers-1)/workers // The loops leave one to the clients.
	command := exec.Command(j.Settings.WorkerCommand[0], j.Settings.WorkerCommand[1:]...)
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", share))
	command.Stderr = os.Stderr
	in, inErr := command.StdinPipe()
	out, outErr := command.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	process, err := child.Start(command)
	if err != nil {
		return nil, err
	}
	return &worker{job: j, process: process, client: rpc.NewClient(pipes{out, in})}, nil
}

// Order is one call to a worker. Each carries the job, so that any can be the first.
type Order struct {
	Step  string
	Job   job
	Start time.Time
}

// The steps that a worker takes orders for: the methods of performer.
const (
	stepLaunch    = "launch"
	stepIntroduce = "introduce"
	stepSurvey    = "survey"
	stepKeepDisks = "keep disks"
	stepRejoin    = "rejoin"
	stepPlay      = "play"
	stepFinish    = "finish"
)

func (w *worker) call(ctx context.Context, step string, start time.Time) (Survey, error) {
	survey := new(Survey)
	select {
	case call := <-w.client.Go("worker.Do", Order{Step: step, Job: w.job, Start: start}, survey, nil).Done:
		if call.Error != nil {
			return Survey{}, fmt.Errorf("worker %s, %s: %w", w.job.Name, step, call.Error)
		}
		return *survey, nil
	case <-ctx.Done():
		return Survey{}, ctx.Err()
	}
}

func (w *worker) do(ctx context.Context, step string, start time.Time) error {
	_, err := w.call(ctx, step, start)
	return err
}

func (w *worker) Launch(ctx context.Context) error    { return w.do(ctx, stepLaunch, time.Time{}) }
func (w *worker) Introduce(ctx context.Context) error { return w.do(ctx, stepIntroduce, time.Time{}) }
func (w *worker) KeepDisks(ctx context.Context) error { return w.do(ctx, stepKeepDisks, time.Time{}) }
func (w *worker) Finish(ctx context.Context) error    { return w.do(ctx, stepFinish, time.Time{}) }

func (w *worker) Survey(ctx context.Context) (Survey, error) {
	return w.call(ctx, stepSurvey, time.Time{})
}

func (w *worker) Rejoin(ctx context.Context, start time.Time) error {
	return w.do(ctx, stepRejoin, start)
}
func (w *worker) Play(ctx context.Context, start time.Time) error { return w.do(ctx, stepPlay, start) }

// Close has nothing to report: a worker that died has failed a call.
func (w *worker) Close() error {
	_ = w.process.Kill()
	<-w.process.Exited()
	return nil
}

// ServeWorker is the whole life of a worker process. It returns when in ends.
func ServeWorker(ctx context.Context, in io.Reader, out io.WriteCloser) error {
	server := rpc.NewServer()
	if err := server.RegisterName("worker", &service{ctx: ctx}); err != nil {
		return err
	}
	server.ServeConn(pipes{in, out})
	return nil
}

type service struct {
	ctx    context.Context
	player *Player
}

// Do carries out an order. The machine waits for the first before it sends another.
func (s *service) Do(order Order, survey *Survey) (err error) {
	if s.player == nil {
		if s.player, err = order.Job.player(); err != nil {
			return err
		}
	}
	switch order.Step {
	case stepLaunch:
		return s.player.Launch(s.ctx)
	case stepIntroduce:
		return s.player.Introduce(s.ctx)
	case stepSurvey:
		*survey, err = s.player.Survey(s.ctx)
		return err
	case stepKeepDisks:
		return s.player.KeepDisks(s.ctx)
	case stepRejoin:
		return s.player.Rejoin(s.ctx, order.Start)
	case stepPlay:
		if order.Job.Settings.Profile {
			return profile(filepath.Join(order.Job.Settings.RecordDir, order.Job.Name), func() error { return s.player.Play(s.ctx, order.Start) })
		}
		return s.player.Play(s.ctx, order.Start)
	case stepFinish:
		return s.player.Finish(s.ctx)
	default:
		return fmt.Errorf("no step is called %q", order.Step)
	}
}

func (j job) player() (*Player, error) {
	s, err := generate.Open(j.Settings.ScenarioDir)
	if err != nil {
		return nil, err
	}
	l, err := layout.New(s, j.Settings.Site)
	if err != nil {
		return nil, err
	}
	share := l.Machines[j.Settings.Machine].Pack(j.Settings.PerProcess)[j.Piece]
	prepareHeap(len(share.IDs()))
	return newPlayer(j.Name, s, l, share, j.Settings, instance.Embedder{Key: j.Settings.Key, Credentials: j.Settings.credentials()}), nil
}

// prepareHeap spends a little time to save memory, where the gateways take much of it.
func prepareHeap(gateways int) {
	const manyGateways, garbagePercent = 1000, 35
	if gateways >= manyGateways && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}
