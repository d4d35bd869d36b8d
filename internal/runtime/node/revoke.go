package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// rollCallTakes, and rollCallTakesEach for each gateway, bound how long silence can put a revocation off.
const rollCallTakes, rollCallTakesEach, rollCallTakesAtMost = 50 * time.Second, time.Millisecond, 80 * time.Second

// objectorsTake bounds the check of whether those who object are being revoked.
const objectorsTake = 10 * time.Second

var (
	errNoCertificate = invalid.Errorf("this agent has no certificate, so it knows no revocations: rotate the fleet key, or move the fleet to certificates")
	errAmongRevoked  = errors.New("it is among the revoked, so nobody answers it")
)

// Revocations returns those that the gateway holds.
func (n *Node) Revocations() (register.Table, error) {
	held, err := n.keyring()
	return held.All(), err
}

func (n *Node) keyring() (gateway.Keyring, error) {
	if n.credentials == nil {
		return gateway.Keyring{}, errNoCertificate
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.Keyring(), nil
}

// Revoke checks revocations, stores them and spreads them. It returns nil once other gateways have stored them too.
// After an invalid error nothing has changed. After any other they may yet take effect.
func (n *Node) Revoke(entries ...register.Entry) error {
	if err := n.checkRevocations(entries); err != nil {
		return err
	}
	// Its own comes last, since from then on nobody can fetch the others from it.
	others := n.sparingOwn(entries)
	err := n.storeRevocations(others)
	if err == nil && (len(others) > 0 || len(entries) == 0) {
		err = n.confirmRevocations()
	}
	if len(others) < len(entries) {
		if err = n.storeRevocations(entries); err == nil {
			err = errAmongRevoked
		}
	}
	if err == nil {
		return nil
	}
	reason := fmt.Sprintf("this gateway has taken the revocations, but cannot confirm that the fleet has them: %v. Repeat this through another", err)
	return &directory.RetryError{Reason: reason, After: directory.RetryAfter}
}

// sparingOwn returns those of some revocations that leave this gateway's certificate in force.
func (n *Node) sparingOwn(entries []register.Entry) []register.Entry {
	others := slices.Clone(entries)
	for {
		table, _ := register.Table{}.With(slices.Values(others))
		ending := gateway.Keyring{Revocations: table}.Ending(n.credentials.Holder)
		if len(ending) == 0 {
			return others
		}
		others = slices.DeleteFunc(others, revokes(credential.Number(ending[0].Key)))
	}
}

func revokes(number credential.Number) func(register.Entry) bool {
	return func(e register.Entry) bool { return credential.Number(e.Key) == number }
}

func (n *Node) storeRevocations(entries []register.Entry) error {
	if !n.call(func() { n.core.Revoke(n.now, entries...) }) {
		return ErrStopping
	}
	return awaitDisk(hungAfter, n.saveKeyring)
}

// checkRevocations has every reason to refuse them.
func (n *Node) checkRevocations(entries []register.Entry) error {
	held, err := n.keyring()
	if err != nil {
		return err
	}
	trust, signers := n.credentials.Trust, map[credential.Signer]bool{}
	for _, e := range entries {
		signers[trust.SignerOf(e)] = true
	}
	after, _ := held.Revocations.With(slices.Values(entries))
	inCharge, handedOver := trust.InCharge(after.Get)
	room := register.MaxWritten
	if handedOver && trust.Changing() {
		room = register.MaxEntries - directory.MaxRevocations // The old authority's are about to lapse.
	}
	adds := slices.ContainsFunc(entries, func(e register.Entry) bool {
		return held.Revocations.Get(e.Key).Version == 0 && e.Version < credential.HandoverVersion
	})
	switch {
	case signers[""]:
		return invalid.Errorf("nothing is revoked: the signer is not in this agent's ca.crt, or is another network's")
	case adds && after.Summary().Len > room:
		return invalid.Errorf("nothing is revoked: a fleet holds at most %d revocations, so replace the authority", register.MaxWritten)
	}
	if err := n.checkKeyFile(entries); err != nil {
		return err
	}
	for signer := range signers {
		if !slices.Contains(inCharge, signer) {
			return invalid.Errorf("nothing is revoked: this authority has been replaced, so use the new one")
		}
		if !n.needsRollCall(signer, entries, held.Revocations, after) {
			continue
		}
		if recorder.CutOff(n.Status()) {
			return errOutsideFleet
		}
		if err := n.callRoll(context.Background(), signer, entries, adds); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) needsRollCall(signer credential.Signer, entries []register.Entry, before, after register.Table) bool {
	if !n.credentials.Trust.Changing() {
		// With the key file, even a gateway of another authority is in.
		unforced := after.Get(skipplus.ID(credential.FleetKey)).Version == credential.ForcedFleetKeyVersion-1
		return unforced && before.Summary().Len == 0 && len(n.Status().Neighbors) > 0
	}
	forced := after.Get(skipplus.ID(signer.Handover())).Version == credential.ForcedHandoverVersion
	return !forced && (!n.inUse(signer, before) || slices.ContainsFunc(entries, revokes(signer.Handover())))
}

// inUse reports whether a gateway that does not trust a signer is shut out already.
func (n *Node) inUse(signer credential.Signer, held register.Table) bool {
	for e := range held.All() {
		if n.credentials.Trust.SignerOf(e) == signer {
			return true
		}
	}
	return n.credentials.Issuer == signer
}

// callRoll comes before a signer's first revocations, and its handover. Only a renewal, which shuts nobody out, waits for all of the fleet to be listed.
func (n *Node) callRoll(ctx context.Context, signer credential.Signer, entries []register.Entry, urgent bool) error {
	known := n.Status().RosterIDs
	limit := min(rollCallTakes+time.Duration(known)*rollCallTakesEach, rollCallTakesAtMost)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	roll := n.survey(ctx, skipplus.WholeLine, !urgent, func(int) {})
	if id, found := n.objector(roll.Distrusting(signer.Tag()), entries); found {
		return invalid.Errorf("nothing is revoked: %v does not trust this authority, and would be shut out with any others like it. "+
			"Give every gateway its ca.crt first, or add --force", id)
	}
	if len(roll.Unlisted) > 0 && !urgent {
		const reason = "nothing has changed: not every gateway could be asked whether it trusts this authority. Try again, or add --force"
		return &directory.RetryError{Reason: reason, After: directory.RetryAfter}
	}
	if roll.Answered < quorumOf(known) && !urgent {
		reason := fmt.Sprintf("nothing has changed: this agent reaches only %d of %d gateways, and the others may hold further revocations. "+
			"Try again once they are back, or add --force", roll.Answered, known)
		return &directory.RetryError{Reason: reason, After: directory.RetryAfter}
	}
	return nil
}

// quorumOf leaves so few that they know themselves cut off. Any more could have confirmed a revocation that would never be renewed.
func quorumOf(fleet int) int {
	const countedWell = 64
	if fleet <= countedWell {
		return fleet - fleet*2/5
	}
	return fleet - fleet/3
}

// objector returns one of some gateways that runs, and that some revocations are not about.
func (n *Node) objector(ids []skipplus.ID, entries []register.Entry) (skipplus.ID, bool) {
	answers, began := make(chan search.Answer, 1), time.Now()
	for _, id := range ids {
		if time.Since(began) > objectorsTake {
			return id, true
		}
		n.Lookup(search.LookupRequest{ID: id, Timeout: gateway.DefaultTimeout}, func(a search.Answer) { answers <- a })
		answer, number := <-answers, credential.FleetKey
		n.turn(func() { number = n.core.CertificateAt(answer.Gateway) })
		if answer.Outcome != search.NotFound && (number == credential.FleetKey || !slices.ContainsFunc(entries, revokes(number))) {
			return id, true
		}
	}
	return 0, false
}
