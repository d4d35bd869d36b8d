package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
)

// attemptFlag is the longest attempt of the lab's client. Zero is no limit.
type attemptFlag struct{ longest time.Duration }

func (f *attemptFlag) register(command *cobra.Command) {
	command.Flags().Var(f, "attempt", "cut each attempt at a request short after this long, such as 3s; 0s gives it all that is left of the 10 s")
}

// Set implements pflag.Value.
func (f *attemptFlag) Set(text string) (err error) {
	f.longest, err = time.ParseDuration(text)
	if f.longest < 0 {
		return errors.New("it cannot be negative")
	}
	return err
}

func (f *attemptFlag) String() string { return f.longest.String() }

// Type implements pflag.Value.
func (f *attemptFlag) Type() string { return "duration" }
