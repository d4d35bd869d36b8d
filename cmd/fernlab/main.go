// Fernlab tests fleets of fernmoor gateways: it writes scenarios, plays them
// on real processes or in the simulator, and checks the record against each promise.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// Exit codes.
const (
	exitBroken   = 1 // a promise broke
	exitBadInput = 2 // bad scenario, flag or argument
	exitFailed   = 3 // the lab could not finish, so there is no verdict
)

// errBroken is returned by a command whose report shows a broken promise.
var errBroken = errors.New("a promise broke")

// badInput marks err, if there is one, for exit code 2.
func badInput(err error) error { return invalid.Mark(err) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := execute(ctx, newRootCommand())
	stop()
	os.Exit(code)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "fernlab",
		Short: "Test fleets of fernmoor gateways",
		Long: "Test fleets of fernmoor gateways.\n\n" +
			"Exit codes: 0 all promises held, 1 one broke, 2 bad scenario or usage, 3 the lab itself failed.",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(commands()...)
	return root
}

// execute runs the command line and returns the exit code.
func execute(ctx context.Context, root *cobra.Command) int {
	// Cobra calls this hook only once it has accepted the command and its arguments.
	accepted := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		accepted = err == nil
		return err
	}
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(root.ErrOrStderr(), "fernlab:", err)
	switch {
	case errors.Is(err, errBroken):
		return exitBroken
	case !accepted || errors.Is(err, invalid.Err):
		return exitBadInput
	default:
		return exitFailed
	}
}
