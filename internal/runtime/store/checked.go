package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/proof"
)

// Only a control center with certificates has this file. Package proof has its format.
const checkedName = "checked"

// LoadChecked returns the signatures that an earlier run has checked. A missing file is no error, and any other but the gateway's own gives nothing.
func (f *Folder) LoadChecked(own *credential.Credentials) (checked proof.Checked, err error) {
	stored, err := f.readUpTo(checkedName, proof.MaxCheckedBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return checked, nil
	}
	if err == nil {
		checked, err = proof.DecodeChecked(own, stored)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", filepath.Join(f.dir, checkedName), err)
	}
	return checked, err
}

// SaveChecked replaces those, atomically and durably.
func (f *Folder) SaveChecked(own *credential.Credentials, checked proof.Checked) error {
	return f.replace(checkedName, checked.Encode(own))
}
