// Package cli holds the commands of the fernmoor program, one to a file.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/base/build"
)

// Main runs the program until it is done or interrupted, and returns its exit code.
func Main(args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A second signal ends the program at once.
	context.AfterFunc(ctx, stop)
	return run(ctx, args, stdout, stderr)
}

func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:   "fernmoor",
		Short: "A directory of gateways, with no central server",
		Long: "A directory of gateways, with no central server.\n\n" +
			"Exit codes: 0 found or complete, 1 not found, 2 bad usage, 3 retry, a conflict or the agent cut off, 4 any other failure.",
		Version:       build.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(commands()...)
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	noteStart(root, &started)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	if !started {
		err = usageError(fmt.Errorf("%w\nRun '%s --help' for usage", err, command.CommandPath()))
	}
	if !isReported(err) {
		_, _ = fmt.Fprintln(stderr, "fernmoor:", err)
	}
	return exitCode(err)
}

// noteStart tells a command's own errors from cobra's, which all come before
// the command runs and are all about usage.
func noteStart(command *cobra.Command, started *bool) {
	if body := command.RunE; body != nil {
		command.RunE = func(cmd *cobra.Command, args []string) error {
			*started = true
			return body(cmd, args)
		}
	}
	for _, child := range command.Commands() {
		noteStart(child, started)
	}
}
