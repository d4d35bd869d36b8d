package cli

import (
	"errors"

	"fernmoor.example/fernmoor"
)

// The program's exit codes.
const (
	exitOK       = 0
	exitNotFound = 1
	exitUsage    = 2
	exitRetry    = 3
	exitFailure  = 4
)

type (
	badUsageError struct{ error }
	reportedError struct{ error }
	// unsureError is a not-found that exits as a retry.
	unsureError struct{ error }
)

func (e badUsageError) Unwrap() error { return e.error }
func (e reportedError) Unwrap() error { return e.error }

// usageError marks an error as the caller's mistake.
func usageError(err error) error { return badUsageError{err} }

// reported marks an error that the command has already shown, so it only sets the exit code.
func reported(err error) error { return reportedError{err} }

func isReported(err error) bool { return errors.As(err, new(reportedError)) }

func exitCode(err error) int {
	switch {
	case errors.As(err, new(badUsageError)), errors.Is(err, fernmoor.ErrInvalid):
		return exitUsage
	case errors.Is(err, fernmoor.ErrNotFound):
		return exitNotFound
	case errors.As(err, new(*fernmoor.RetryError)), errors.As(err, new(unsureError)):
		return exitRetry
	}
	return exitFailure
}

// An exit code cannot carry a mark. So what a cut-off agent leaves out exits as a retry, as does an id that two gateways use.

// missOf returns the error with which a lookup ends its command.
func missOf(caveats fernmoor.Caveats, err error) error {
	if caveats.Partitioned && errors.Is(err, fernmoor.ErrNotFound) {
		return unsureError{err}
	}
	return err
}

// gapsOf returns the error with which a complete list ends its command.
func gapsOf(caveats fernmoor.Caveats) error {
	if doubt := caveats.Doubt(); doubt != nil {
		return reported(doubt)
	}
	return nil
}
