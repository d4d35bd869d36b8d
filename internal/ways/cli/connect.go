package cli

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

// connection holds the flags of every command that asks an agent.
type connection struct {
	addresses         []string
	tokenFile, caFile string
	timeout           time.Duration
	json              bool
}

// askingCommand gives a command those flags, and a client made from them.
func askingCommand(command *cobra.Command, c *connection, run func(*cobra.Command, *client.Client, []string) error) *cobra.Command {
	flags := command.Flags()
	// FERNMOOR_API is where an agent listens, which is also where to ask it.
	usual := cmp.Or(os.Getenv("FERNMOOR_AGENT"), os.Getenv("FERNMOOR_API"), client.DefaultAddress)
	flags.StringSliceVar(&c.addresses, "api", strings.Split(usual, ","),
		"the agent's `HOST:PORT` or URL; repeat it to ask several [$FERNMOOR_AGENT]")
	flags.StringVar(&c.tokenFile, "token-file", os.Getenv("FERNMOOR_TOKEN_FILE"),
		"`FILE` that holds the agent's token [$FERNMOOR_TOKEN_FILE, or the token itself in $FERNMOOR_TOKEN]")
	flags.StringVar(&c.caFile, "ca-file", os.Getenv("FERNMOOR_CA_FILE"),
		"use https, also on loopback, and trust the certificates in this PEM `FILE` [$FERNMOOR_CA_FILE]")
	flags.DurationVar(&c.timeout, "timeout", client.DefaultTimeout, "how long to try for each lookup or page")
	flags.BoolVar(&c.json, "json", false, "print JSON")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		agent, err := c.open(cmd.Flags().Changed("timeout"))
		if err != nil {
			return usageError(err)
		}
		defer agent.Close()
		return withNextStep(run(cmd, agent, args))
	}
	return command
}

func (c *connection) open(timeoutGiven bool) (*client.Client, error) {
	if c.timeout <= 0 || c.timeout > fernmoor.MaxTimeout {
		return nil, fmt.Errorf("--timeout %s must be above zero and at most %s", c.timeout, fernmoor.MaxTimeout)
	}
	config := client.Config{Token: os.Getenv("FERNMOOR_TOKEN"), TokenFile: c.tokenFile, CAFile: c.caFile, Timeout: c.timeout}
	if !timeoutGiven {
		config.StallTimeout = client.DefaultStallTimeout
	}
	for i, address := range c.addresses {
		if address = strings.TrimSpace(address); i == 0 {
			config.Address = address
		} else {
			config.Fallbacks = append(config.Fallbacks, address)
		}
	}
	return client.New(config)
}

// withNextStep adds advice to the usual failures to reach an agent.
func withNextStep(err error) error {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w\nStart the agent, or give its address with --api", err)
	case errors.Is(err, client.ErrUnauthorized):
		return fmt.Errorf("%w\nGive it with --token-file", err)
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return fmt.Errorf("%w\nGive the certificate to trust with --ca-file", err)
	}
	return err
}
