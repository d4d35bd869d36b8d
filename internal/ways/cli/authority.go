package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/authority"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// requestFlags are shared by the commands that can leave the signing to another.
type requestFlags struct {
	wanted, ecdsa bool
	network       string
}

func (f *requestFlags) register(command *cobra.Command, usage string) {
	command.Flags().BoolVar(&f.wanted, "request", false, usage)
	command.Flags().BoolVar(&f.ecdsa, "ecdsa", false, "with --request: make a P-256 key, for a CA that takes no Ed25519")
	command.Flags().StringVar(&f.network, "network", skipplus.DefaultNetwork, "`NAME` of the fleet")
}

func (f *requestFlags) check() error {
	if f.ecdsa && !f.wanted {
		return usageError(errors.New("--ecdsa needs --request"))
	}
	return node.CheckNetwork(f.network)
}

func newAuthorityCommand() *cobra.Command {
	var dir, replaces string
	var request requestFlags
	command := &cobra.Command{
		Use:     "init --dir CA",
		Short:   "Make a fleet's authority",
		Long:    "Make the authority that enrolls and revokes a fleet's gateways.\nKeep its folder off the gateways, and back it up. Only ca.crt is public.",
		Example: "  fernmoor authority init --dir ca",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := request.check(); err != nil {
				return err
			}
			if request.wanted {
				where := "and the CA's own in"
				if replaces != "" {
					where = "at the top of"
				}
				return tell(cmd, authority.RequestRevoker(dir, request.network, replaces, request.ecdsa),
					"Have your CA sign %s. Put that certificate %s %s, and give each gateway a copy.",
					filepath.Join(dir, authority.RevokerRequestFile), where, filepath.Join(dir, authority.TrustFile))
			}
			next := "fernmoor enroll --help"
			if replaces != "" {
				next = "fernmoor authority status --dir " + dir
			}
			return tell(cmd, authority.Init(dir, request.network, replaces), "The authority is in %s. Keep it off the gateways, and back it up. Next: %s", dir, next)
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the `FOLDER` to make it in")
	command.Flags().StringVar(&replaces, "replaces", "", "the `FOLDER` of an authority whose certificates are to go on working meanwhile")
	request.register(command, "make only a key that revokes, and a request for your own CA to sign")
	_ = command.MarkFlagRequired("dir") // The flag exists.
	command.MarkFlagsMutuallyExclusive("replaces", "network")
	parent := &cobra.Command{Use: "authority", Short: "Make or replace the authority that enrolls and revokes gateways", Args: cobra.NoArgs}
	parent.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	parent.AddCommand(command, newAuthorityStatusCommand())
	return parent
}

// tell prints what has been done, unless it has failed.
func tell(cmd *cobra.Command, err error, format string, args ...any) error {
	if err == nil {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	}
	return err
}
