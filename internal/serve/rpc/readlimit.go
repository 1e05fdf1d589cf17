package rpc

import (
	"compress/gzip"
	"errors"
	"io"

	"connectrpc.com/connect"
)

var errUnpackedEnough = errors.New("the rest was not decompressed")

// ReadLimit bounds the messages of a Connect handler. By itself, Connect would decompress all of a longer one to tell its size.
func ReadLimit(bytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(bytes), connect.WithCompression("gzip",
		func() connect.Decompressor { return &limitedUnzipper{limit: bytes} },
		func() connect.Compressor { return gzip.NewWriter(io.Discard) }))
}

// limitedUnzipper fails once it has passed its limit.
type limitedUnzipper struct {
	gzip.Reader
	limit, unpacked int
}

func (u *limitedUnzipper) Reset(from io.Reader) error {
	u.unpacked = 0
	return u.Reader.Reset(from)
}

func (u *limitedUnzipper) Read(b []byte) (int, error) {
	if u.unpacked > u.limit {
		return 0, errUnpackedEnough
	}
	n, err := u.Reader.Read(b)
	u.unpacked += n
	return n, err
}
