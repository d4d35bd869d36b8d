package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/authority"
	"fernmoor.example/fernmoor/internal/ways/replacement"
)

var wholeFleet = fernmoor.Range{To: ^fernmoor.ID(0)}

type authorityStatusFlags struct {
	connection
	dir, inventory, column string
}

func newAuthorityStatusCommand() *cobra.Command {
	var f authorityStatusFlags
	command := askingCommand(&cobra.Command{
		Use:   "status --dir NEW",
		Short: "Say which step of replacing the authority is next, and which gateways are not ready for it",
		Long: "Say which step of replacing the authority is next, and which gateways are not ready for it. It changes nothing.\n" +
			"A gateway that does not answer is not ready, unless it is revoked or retired.\n\n" +
			"Exit 0 says that the step may begin, or that none is left. Exit 3 says that it must wait.",
		Example: "  fernmoor authority status --dir new",
		Args:    cobra.NoArgs,
	}, &f.connection, f.run)
	flags := command.Flags()
	flags.StringVar(&f.dir, "dir", "", "the new authority's `FOLDER`")
	flags.StringVar(&f.inventory, "inventory", "", "`FILE` of the gateways that must answer (default: all that were enrolled, or that the fleet knows)")
	flags.StringVar(&f.column, "column", "", "`NAME` of the inventory's column of ids")
	_ = command.MarkFlagRequired("dir") // The flag exists.
	return command
}

func (f *authorityStatusFlags) run(cmd *cobra.Command, agent *client.Client, _ []string) error {
	facts, doubts, err := f.gather(cmd, agent)
	if err != nil {
		return err
	}
	report, err := replacement.Judge(facts)
	if err != nil {
		return invalid.Mark(err)
	}
	report.Doubts = append(report.Doubts, doubts...)
	var ending error
	if report.Ready = report.Ready && len(doubts) == 0; !report.Ready {
		ending = reported(&fernmoor.RetryError{Reason: "the fleet is not ready"})
	}
	if f.json {
		return cmp.Or(printJSON(cmd.OutOrStdout(), report), ending)
	}
	return cmp.Or(printReplacement(cmd.OutOrStdout(), report, f.dir), ending)
}

func (f *authorityStatusFlags) gather(cmd *cobra.Command, agent *client.Client) (facts replacement.Facts, doubts []string, _ error) {
	ctx := cmd.Context()
	signer, err := authority.Open(f.dir)
	if err != nil {
		return facts, nil, err
	}
	list, listErr := signer.Revoked()
	issued, issuedErr := signer.Issued()
	inventory, inventoryErr := inventoryOf(f.inventory, f.column).Read()
	if err := cmp.Or(listErr, issuedErr, inventoryErr); err != nil {
		return facts, nil, err
	}
	held, err := heldBy(ctx, agent)
	if err != nil {
		return facts, nil, err
	}
	if signer.Replaced(held) {
		return facts, nil, invalid.Errorf("this authority has been replaced, so give the new one's folder")
	}
	staying, replaced := signer.Signers()
	facts = replacement.Facts{Staying: fingerprintsOf(staying), Replaced: fingerprintsOf(replaced), TakenOver: signer.HasTakenOver(held, list)}
	if signer.Issues() {
		facts.Issuer = signer.Name()
	}
	if facts.Health, err = agent.Health(ctx, wholeFleet, f.noteProgress(cmd)); err != nil && facts.Health.Err() == nil {
		return facts, nil, err
	}
	if len(facts.Health.Gateways) < facts.Health.Answered || facts.Health.Answered == 0 {
		return facts, nil, &fernmoor.RetryError{Reason: "this agent does not say how each gateway is set up: ask one that is in its fleet, and runs this release"}
	}
	if facts.Expected = inventory; f.inventory == "" {
		facts.Expected, doubts = f.known(ctx, agent, slices.Concat(slices.Collect(maps.Keys(issued)), facts.Health.Silent))
	}
	gone, err := goneForGood(ctx, agent, list.ShutOut(facts.Expected, issued, held))
	if err != nil {
		doubts = append(doubts, "the retired and the dark gateways could not be listed: "+err.Error())
	}
	facts.Expected = slices.DeleteFunc(facts.Expected, func(id fernmoor.ID) bool { return gone[id] })
	return facts, doubts, nil
}

func fingerprintsOf(signers []credential.Signer) (fingerprints []string) {
	for _, signer := range signers {
		fingerprints = append(fingerprints, wire.FormatFingerprint(signer.Tag()))
	}
	return fingerprints
}

// known adds the dark gateways to some ids. Another copy of the folder, or the utility's own CA, may have enrolled them.
func (f *authorityStatusFlags) known(ctx context.Context, agent *client.Client, ids []fernmoor.ID) (_ []fernmoor.ID, doubts []string) {
	picture, err := f.awaitPicture(ctx, agent, wholeFleet, time.Now().Add(f.timeout))
	var outage fernmoor.Outage
	if err == nil {
		outage, err = agent.Outage(ctx, wholeFleet)
	}
	for _, dark := range outage.Dark {
		ids = append(ids, dark.Gateway.ID)
	}
	if cause := cmp.Or(err, doubtOf(outage, picture)); cause != nil {
		doubts = []string{fmt.Sprintf("the list of dark gateways is not complete (%v), so ask again, ask a control center, or give --inventory", cause)}
	}
	return ids, doubts
}

// goneForGood returns the gateways that are retired, or revoked and not known to have run since.
func goneForGood(ctx context.Context, agent *client.Client, revoked map[fernmoor.ID]time.Time) (map[fernmoor.ID]bool, error) {
	gone := map[fernmoor.ID]bool{}
	for id := range revoked {
		gone[id] = true
	}
	outage, outageErr := agent.Outage(ctx, wholeFleet)
	for _, dark := range outage.Dark {
		// It then has a spare, which another copy of the folder or the utility's own CA has enrolled.
		if at := revoked[dark.Gateway.ID]; !at.IsZero() && lastRanAt(dark).After(at.Add(watchLearnsWithin)) {
			delete(gone, dark.Gateway.ID)
		}
	}
	retired, err := agent.Retired(ctx, wholeFleet)
	for _, dark := range retired {
		gone[dark.Gateway.ID] = true
	}
	return gone, cmp.Or(err, outageErr)
}

// watchLearnsWithin is how long a watch may show a gateway as running after lookups have ceased to find it.
const watchLearnsWithin = 6 * time.Second

// lastRanAt returns the latest time at which a dark gateway is known to have run, by this machine's clock, or zero.
func lastRanAt(dark fernmoor.Dark) time.Time {
	date := dark.Date
	if dark.First != nil {
		date = dark.First.Date
	}
	ran := date.After
	if date.Witnessed {
		ran = date.Time
	}
	if ran.IsZero() {
		return ran
	}
	return time.Now().Add(ran.Sub(dark.Time) - time.Duration(dark.Seconds)*time.Second)
}

// stepTexts have DIR for the authority's folder.
var stepTexts = map[replacement.Step]string{
	replacement.Trust:    "Give every gateway DIR/ca.crt, and reload it.",
	replacement.TakeOver: "Run 'fernmoor revoke --renew --authority DIR'.",
	replacement.Enroll:   "Enroll every gateway with 'fernmoor enroll --authority DIR'. Install those credentials, and reload it.",
	replacement.Drop:     "Delete the old authority's certificate from DIR/ca.crt. Give every gateway that file, and reload it.",
}

var obstacleTexts = []struct {
	reason replacement.Reason
	text   string
}{
	{replacement.NoAnswer, "Did not answer (bring each back, or revoke or retire it)"},
	{replacement.BadFile, "Have a bad file, and may not start again (each one's log names it)"},
	{replacement.NotReloaded, "Have changed files that they have not taken (reload each)"},
	{replacement.Twin, "Share their id with another gateway, which could not be asked"},
	{replacement.KeyFile, "Still admit gateways with only the key file (run 'fernmoor revoke --fleet-key' first)"},
	{replacement.NoCertificate, "Have no certificate"},
	{replacement.LacksAuthority, "Do not have the new authority at the top of their ca.crt"},
	{replacement.UnknownIssuer, "Did not name their issuer, since they or the gateways that asked them run release 0.6.1"},
	{replacement.OldCertificate, "Have a certificate of the old authority"},
	{replacement.TrustsOld, "Still trust the old authority"},
}

func printReplacement(w io.Writer, report replacement.Report, dir string) error {
	var text strings.Builder
	describe := func(step replacement.Step) string { return strings.ReplaceAll(stepTexts[step], "DIR", dir) }
	switch {
	case report.Next != replacement.None:
		fmt.Fprintf(&text, "Next is step %d: %s\n", report.Next, describe(report.Next))
	case report.Finish == replacement.None:
		fmt.Fprintf(&text, "No step is left: each gateway that has answered trusts only this authority.\n")
	}
	if report.Finish != replacement.None {
		fmt.Fprintf(&text, "Step %d is not finished: %s\n", report.Finish, describe(report.Finish))
	}
	if report.Ready {
		fmt.Fprintf(&text, "All %d gateways have answered, and are ready.\n", report.Answered)
	} else {
		fmt.Fprintf(&text, "Gateways that have answered: %d. Not ready: %d.\n", report.Answered, len(report.NotReady))
	}
	byReason := map[replacement.Reason][]fernmoor.ID{}
	for _, obstacle := range report.NotReady {
		byReason[obstacle.Reason] = append(byReason[obstacle.Reason], obstacle.ID)
	}
	for _, each := range obstacleTexts {
		printIDs(&text, each.text, byReason[each.reason])
	}
	for _, doubt := range report.Doubts {
		fmt.Fprintf(&text, "\nThere may be more: %s.\n", doubt)
	}
	_, err := io.WriteString(w, text.String())
	return err
}
