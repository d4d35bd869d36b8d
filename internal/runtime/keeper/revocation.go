package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

var (
	errNoCertificate = invalid.Errorf("this agent has no certificate, so it knows no revocations: rotate the fleet key, or move the fleet to certificates")
	errLeafRevokes   = invalid.Errorf("this agent is a leaf, so it knows no revocations: ask a gateway that is not one")
	errAmongRevoked  = errors.New("it is among the revoked, so nobody answers it")
)

// revocation carries some revocations through its stages: the check of the key file, a roll call for each signer that needs one,
// the save, and the confirmation. Any may end it. One that ends before the save has changed nothing.
type revocation struct {
	asker
	revocationPlan
	done func(error)
	// timer is that of the present stage.
	timer timer
	taken bool
	// outsiders are the witnesses of a gateway whose neighbors all run in its process.
	outsiders []gateway.Witness
}

// revocationPlan is what follows from the signatures, which take too long to check for a turn.
type revocationPlan struct {
	// others are the entries that leave this gateway's certificate in force.
	entries, others []register.Entry
	// adds: they revoke a certificate that is not revoked yet.
	adds    bool
	signers []signerPlan
}

type signerPlan struct {
	credential.Signer
	replaced, needsRollCall bool
}

// Keyring returns the one that the gateway holds. It is called outside a turn.
func (k *Keeper) Keyring() (held gateway.Keyring, _ error) {
	if k.Credentials() == nil {
		return held, errNoCertificate
	}
	isLeaf := false
	k.driver.Hold(func() {
		held = k.driver.Core().Keyring()
		_, isLeaf = k.driver.Role().(*gateway.Leaf)
	})
	if isLeaf {
		return held, errLeafRevokes
	}
	return held, nil
}

// Revoke checks revocations, stores them and spreads them. It is called outside a turn.
//
// Done is called once, perhaps under the driver's mutex, and with nil once other gateways have stored them too.
// After an invalid error nothing has changed. After any other they may yet take effect.
func (k *Keeper) Revoke(entries []register.Entry, done func(error)) {
	plan, err := k.planRevocations(entries)
	if err != nil {
		done(err)
		return
	}
	r := &revocation{asker: asker{k: k}, revocationPlan: plan, done: done}
	begin := func() {
		k.requests = append(k.requests, r)
		if k.closing {
			r.stop()
		} else {
			r.checkKeyFile()
		}
	}
	if !k.driver.Turn(begin) {
		done(ErrStopping)
	}
}

func (k *Keeper) planRevocations(entries []register.Entry) (plan revocationPlan, _ error) {
	held, err := k.Keyring()
	if err != nil {
		return plan, err
	}
	own, signers := k.Credentials(), map[credential.Signer]bool{}
	for _, e := range entries {
		signers[own.Trust.SignerOf(e)] = true
	}
	after, _ := held.Revocations.With(slices.Values(entries))
	inCharge, handedOver := own.Trust.InCharge(after.Get)
	room := register.MaxWritten
	if handedOver && own.Trust.Changing() {
		room = register.MaxEntries - directory.MaxRevocations // The old authority's are about to lapse.
	}
	plan.adds = slices.ContainsFunc(entries, func(e register.Entry) bool {
		return held.Revocations.Get(e.Key).Version == 0 && e.Version < credential.HandoverVersion
	})
	switch {
	case signers[""]:
		return plan, invalid.Errorf("nothing is revoked: the signer is not in this agent's ca.crt, or is another network's")
	case plan.adds && after.Summary().Len > room:
		return plan, invalid.Errorf("nothing is revoked: a fleet holds at most %d revocations, so replace the authority", register.MaxWritten)
	}
	plan.entries, plan.others = entries, sparing(own, entries)
	for _, signer := range slices.Sorted(maps.Keys(signers)) {
		plan.signers = append(plan.signers, signerPlan{
			Signer: signer, replaced: !slices.Contains(inCharge, signer),
			needsRollCall: needsRollCall(own, signer, entries, held.Revocations, after),
		})
	}
	return plan, nil
}

// sparing returns those of some revocations that leave a certificate in force.
func sparing(own *credential.Credentials, entries []register.Entry) []register.Entry {
	others := slices.Clone(entries)
	for {
		table, _ := register.Table{}.With(slices.Values(others))
		ending := gateway.Keyring{Revocations: table}.Ending(own.Holder)
		if len(ending) == 0 {
			return others
		}
		others = slices.DeleteFunc(others, revokes(credential.Number(ending[0].Key)))
	}
}

func revokes(number credential.Number) func(register.Entry) bool {
	return func(e register.Entry) bool { return credential.Number(e.Key) == number }
}

// wait has the revocation go on at a time, in place of what its timer was set for.
func (r *revocation) wait(until base.Time, then func()) {
	r.timer.ring = then
	r.k.setTimer(&r.timer, until)
}

// take leaves the gateway's own revocation for last, since from then on nobody can fetch the others from it.
func (r *revocation) take() {
	r.taken = true
	takeOwn := func(err error) {
		if len(r.others) == len(r.entries) {
			r.finish(err)
			return
		}
		r.store(r.entries, func(err error) { r.finish(cmp.Or(err, errAmongRevoked)) })
	}
	r.store(r.others, func(err error) {
		onlyOwn := len(r.others) == 0 && len(r.entries) > 0
		if err != nil || onlyOwn {
			takeOwn(err)
		} else {
			r.seekOutsiders(func() { r.confirm(takeOwn) })
		}
	})
}

func (r *revocation) store(entries []register.Entry, then func(error)) {
	k, waiting := r.k, true
	stored := func(err error) {
		if waiting && !r.ended {
			waiting = false
			then(err)
		}
	}
	k.driver.Drive(func(now base.Time, core *gateway.Gateway) { core.Revoke(now, entries...) })
	r.wait(k.driver.Clock()+k.config.HungAfter, func() { stored(ErrHung) })
	k.write(k.Folder.saveKeyring, stored)
}

// seekOutsiders looks up gateways of other machines, if no neighbor is one.
func (r *revocation) seekOutsiders(then func()) {
	ids := r.k.driver.Core().Outsiders()
	if len(ids) == 0 {
		then()
		return
	}
	r.k.stopTimer(&r.timer)
	waiting := len(ids)
	for _, id := range ids {
		r.Lookup(search.LookupRequest{ID: id, Timeout: recorder.WitnessAnswers}, func(a search.Answer) {
			if a.Outcome == search.Found && a.Gateway.Address.IsValid() {
				r.outsiders = append(r.outsiders, gateway.Witness{Pointer: a.Gateway})
			}
			if waiting--; waiting == 0 {
				then()
			}
		})
	}
}

// confirm goes on with nil once the gateway has reached its fleet, and others have stored all revocations that it holds.
func (r *revocation) confirm(then func(error)) {
	k, subject := r.k, recorder.Subject{Revocations: true}
	c := recorder.NewConfirmation(k.driver.Clock(), subject)
	var advance func()
	advance = func() {
		now := k.driver.Clock()
		around := subject.Surroundings(now, k.driver.Core())
		if len(r.outsiders) > 0 {
			around.Witnesses = r.outsiders
		}
		c.Step(now, around)
		ready := c.Ready()
		if ready.Done {
			r.cancel()
			then(ready.Err)
			return
		}
		r.wait(ready.WakeAt, advance)
		r.askWitnesses(subject, ready.Ask, func(a recorder.Answered) {
			c.Step(k.driver.Clock(), a)
			advance()
		})
	}
	advance()
}

func (r *revocation) stop() { r.finish(ErrStopping) }

func (r *revocation) finish(err error) {
	r.end()
	r.k.stopTimer(&r.timer)
	r.k.dropRequest(r)
	if err != nil && r.taken {
		err = retry("this gateway has taken the revocations, but cannot confirm that the fleet has them: %v. Repeat this through another", err)
	}
	r.done(err)
}

func retry(format string, values ...any) error {
	return &directory.RetryError{Reason: fmt.Sprintf(format, values...), After: directory.RetryAfter}
}
