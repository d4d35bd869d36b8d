package directory

// MaxRevocations is the most that one call takes or returns.
const MaxRevocations = 1024

// FirstOfCutoffs is where the numbers begin that stand for no single certificate.
// Each two of them end all that were issued for an id before some time.
const FirstOfCutoffs ID = 0xffff << 48

// Revocation is an authority's signed word that a certificate no longer counts. 'fernmoor revoke' makes them.
type Revocation struct {
	// Number stands for the certificate. It is written like an id, and is none.
	Number ID `json:"number"`
	// Version rises each time that it is signed anew.
	Version   uint64 `json:"version"`
	Signature []byte `json:"signature"`
}

// Revocations is a page of them, in order.
type Revocations struct {
	Revocations []Revocation `json:"revocations"`
	// Next, unless nil, is where the next page starts.
	Next *ID `json:"next,omitempty"`
}
