package cli

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/authority"
	"fernmoor.example/fernmoor/internal/ways/audit"
	"fernmoor.example/fernmoor/internal/ways/config"
)

type enrollFlags struct {
	authority, id, inventory, column, sign, out string
	request                                     requestFlags
}

func newEnrollCommand() *cobra.Command {
	var f enrollFlags
	command := &cobra.Command{
		Use:   "enroll --authority CA --id ID --out DIR",
		Short: "Write a gateway's credentials, for 'fernmoor agent --credentials'",
		Example: "  fernmoor enroll --authority ca --id 0102000000000007 --out pole7\n" +
			"  fernmoor enroll --authority ca --inventory gateways.csv --out all\n\n" +
			"  # The private key never leaves the gateway:\n" +
			"  fernmoor enroll --request --id 0102000000000007 --out /etc/fernmoor/credentials\n" +
			"  fernmoor enroll --authority ca --sign gateway.csr --out signed",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := command.Flags()
	flags.StringVar(&f.authority, "authority", "", "the authority's `FOLDER`")
	flags.StringVar(&f.id, "id", "", "the gateway's `ID`")
	flags.StringVar(&f.inventory, "inventory", "", "enroll all gateways of this `FILE`, as for 'fernmoor audit', each in a folder named by its id")
	flags.StringVar(&f.column, "column", "", "`NAME` of the inventory's column of ids (default: found by its name and content)")
	flags.StringVar(&f.sign, "sign", "", "sign the request in this `FILE`")
	flags.StringVar(&f.out, "out", "", "the `FOLDER` to write")
	f.request.register(command, "write only a private key, and a request for the authority or your own CA to sign")
	_ = command.MarkFlagRequired("out") // The flag exists.
	command.MarkFlagsOneRequired("authority", "request")
	command.MarkFlagsOneRequired("id", "inventory", "sign")
	for _, apart := range [][]string{{"authority", "request"}, {"authority", "network"}, {"id", "inventory", "sign"}, {"request", "inventory", "sign"}} {
		command.MarkFlagsMutuallyExclusive(apart...)
	}
	return command
}

func (f *enrollFlags) run(cmd *cobra.Command) error {
	if err := f.request.check(); err != nil {
		return err
	}
	if f.request.wanted {
		id, err := fernmoor.ParseID(f.id)
		if err != nil {
			return err
		}
		return tell(cmd, authority.Request(f.out, f.request.network, id, f.request.ecdsa), "Have %s signed. Then put %s and %s beside it.",
			filepath.Join(f.out, authority.RequestFile), authority.CertificateFile, authority.TrustFile)
	}
	issuer, err := authority.Open(f.authority)
	if err != nil {
		return err
	}
	orders, err := f.orders(issuer)
	if err != nil {
		return err
	}
	if f.inventory == "" {
		return tell(cmd, issuer.Enroll(cmd.Context(), orders...), "Enrolled %v in %s.", orders[0].ID, f.out)
	}
	listed := len(orders)
	orders = slices.DeleteFunc(orders, issuer.Fulfilled)
	if err = issuer.Enroll(cmd.Context(), orders...); errors.Is(err, context.Canceled) {
		return errors.New("interrupted: run it again to enroll the rest")
	}
	return tell(cmd, err, "Enrolled %d in %s, where %d had their folders already. Give each gateway only its own.\n"+
		"To enroll a revoked id anew, remove its folder first.", len(orders), f.out, listed-len(orders))
}

func (f *enrollFlags) orders(issuer *authority.Authority) (orders []authority.Order, err error) {
	switch {
	case f.sign != "":
		order, err := issuer.OrderFor(f.sign, f.out)
		return []authority.Order{order}, err
	case f.inventory == "":
		id, err := fernmoor.ParseID(f.id)
		return []authority.Order{{ID: id, Dir: f.out}}, err
	}
	ids, err := inventoryOf(f.inventory, f.column).Read()
	if slices.Sort(ids); err == nil && len(ids) == 0 {
		err = usageError(errors.New("the inventory has no gateway"))
	}
	for _, id := range slices.Compact(ids) {
		orders = append(orders, authority.Order{ID: id, Dir: filepath.Join(f.out, id.String())})
	}
	return orders, err
}

func inventoryOf(path, column string) config.InventoryFile {
	return config.InventoryFile{Path: path, Column: column, ColumnFlag: "--column", MostIDs: audit.MaxRows, MostPipedBytes: audit.MaxFileBytes}
}
