package pki

import (
	"fmt"
	"io"
	"os"
)

// maxFileBytes is far more than any credential, key or chain of certificates takes.
const maxFileBytes = 1 << 20

// readSmall reads a file that a user has named, which may be quite another one by mistake.
func readSmall(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxFileBytes+1))
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s is larger than %d MiB, so it is no credential, certificate or key", path, maxFileBytes>>20)
	}
	return text, err
}
