package store

import "os"

// replaceFile is not atomic on Windows. The format survives a torn file.
func replaceFile(path string, content []byte) error { return os.WriteFile(path, content, 0o600) }

// syncPath leaves the timing to Windows, as replaceFile does.
func syncPath(string) error { return nil }
