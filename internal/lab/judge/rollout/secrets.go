package rollout

import (
	"crypto/rand"
	"errors"

	"fernmoor.example/fernmoor/internal/lab/run/instance"
)

// writeSecrets gives a site a token and a self-signed certificate.
func (s *site) writeSecrets() error {
	certificate, key, err := instance.SelfSigned(s.ip)
	return errors.Join(err, s.write("api.token", rand.Text()), s.write("api.crt", string(certificate)), s.write("api.key", string(key)))
}
