package directorytest

import "fernmoor.example/fernmoor"

// Revocations returns what Revoke was given.
func (f *Fake) Revocations(fernmoor.ID) (fernmoor.Revocations, error) {
	return fernmoor.Revocations{Revocations: append([]fernmoor.Revocation{}, f.Revoked...)}, nil
}

// Revoke checks nothing.
func (f *Fake) Revoke(revocations ...fernmoor.Revocation) error {
	f.Revoked = append(f.Revoked, revocations...)
	return nil
}
