package scoreboard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// exitBroken is how fernlab says that a promise broke, which is a result like any other.
const exitBroken = 1

// pool holds a token for each process that runs.
type pool chan struct{}

// run runs a fernlab on one core, and returns what it printed.
func (cores pool) run(ctx context.Context, program string, args ...string) (string, error) {
	cores <- struct{}{}
	defer func() { <-cores }()
	command := exec.CommandContext(ctx, program, args...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	var problems bytes.Buffer
	command.Stderr = &problems
	out, err := command.Output()
	if err != nil && command.ProcessState.ExitCode() != exitBroken {
		const shown = 2000
		return "", errors.Join(ctx.Err(), fmt.Errorf("%w: %s", err, problems.Bytes()[max(0, problems.Len()-shown):]))
	}
	return string(out), nil
}

func invalidf(format string, args ...any) error { return invalid.Mark(fmt.Errorf(format, args...)) }
