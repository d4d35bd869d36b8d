package store

import "os"

// replaceFile is not atomic on Windows. The format survives a torn file.
func replaceFile(path string, write func(*os.File) error) error {
	return writeFile(path, os.O_CREATE|os.O_TRUNC, write)
}

// syncPath leaves the timing to Windows, as replaceFile does.
func syncPath(string) error { return nil }
