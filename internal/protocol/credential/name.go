// Package credential says whom a certificate names, and what its holder has signed. It reads no file and no clock:
// a gateway's clock may be years off, so dates are ignored, and only a revocation ends a certificate.
package credential

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"math/big"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The common names. They are so particular that a CA with other work issues none by accident.
const (
	gatewayPrefix = "fernmoor gateway "
	revokerName   = "fernmoor revoker"
)

// GatewayName is the subject of a gateway's certificate.
func GatewayName(network string, id skipplus.ID) pkix.Name {
	return pkix.Name{CommonName: gatewayPrefix + id.String(), OrganizationalUnit: []string{network}}
}

// RevokerName is the subject of a certificate whose key may revoke, and do nothing else.
func RevokerName(network string) pkix.Name {
	return pkix.Name{CommonName: revokerName, OrganizationalUnit: []string{network}}
}

// ParseName is the inverse of [GatewayName].
func ParseName(name pkix.Name) (network string, id skipplus.ID, err error) {
	id, err = skipplus.ParseID(strings.TrimPrefix(name.CommonName, gatewayPrefix))
	if err != nil || name.CommonName != gatewayPrefix+id.String() || len(name.OrganizationalUnit) != 1 {
		return "", 0, fmt.Errorf("its subject is %.120q: want CN=%sID, with 16 hex digits in lower case, and one OU=NETWORK", name, gatewayPrefix)
	}
	return name.OrganizationalUnit[0], id, nil
}

// Number stands for one certificate.
type Number uint64

// FleetKey is the number of no certificate. Its revocation ends the key of a fleet that has moved to certificates.
const FleetKey Number = 0

// NumberOf needs no more than a CA's records have.
func NumberOf(id skipplus.ID, serial *big.Int) Number {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(id)), serial.Bytes()...))
	return max(Number(binary.BigEndian.Uint64(sum[:])), FleetKey+1)
}

func (n Number) String() string { return skipplus.ID(n).String() }

// NameOf returns what operators call an authority.
func NameOf(authority pkix.Name) string { return cmp.Or(authority.CommonName, authority.String()) }
