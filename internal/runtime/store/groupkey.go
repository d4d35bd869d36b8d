package store

import (
	"fmt"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
)

// The group key's file is one line: the number of the certificate that it was given to, the key's name, and the key. Its id is its checksum.
const (
	groupKeyName   = "group.key"
	groupKeyFormat = "fernmoor group 1 %x %x %d %d %x %x\n"
)

// LoadGroupKey returns none if the file is missing or was another certificate's. The gateway then asks for the key again.
func (f *Folder) LoadGroupKey(holder credential.Number) (key keyring.Key) {
	content, _ := f.read(groupKeyName)
	var number uint64
	var secret []byte
	_, err := fmt.Sscanf(content, groupKeyFormat, &number, &key.Set, &key.Count, &key.Rank, &key.ID, &secret)
	if err != nil || number != uint64(holder) || copy(key.Secret[:], secret) != len(key.Secret) {
		return keyring.Key{}
	}
	return key
}

// SaveGroupKey replaces the saved key, atomically and durably.
func (f *Folder) SaveGroupKey(holder credential.Number, key keyring.Key) error {
	return f.replace(groupKeyName, fmt.Appendf(nil, groupKeyFormat, uint64(holder), key.Set, key.Count, key.Rank, key.ID, key.Secret))
}
