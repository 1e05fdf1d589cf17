package server

import (
	"context"
	"net/http"
	"sync"

	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/directory"
	"headroom/internal/serve/operator"
	"headroom/internal/serve/rpc"
)

// edges is DirectoryService. It encodes each directory once, since that takes milliseconds in a large fleet and any tenant may ask.
type edges struct {
	service directory.Service
	readers *readers

	mu      sync.Mutex
	latest  *v1.Directory
	encoded *response
}

func (r routes) directory(s *rpc.Server, node Backend, o *operator.Service, readers *readers) {
	v1.RegisterDirectoryServiceServer(s, v1.UnimplementedDirectoryServiceServer{}) // This is for reflection.
	e := &edges{service: directory.Service{Plan: node.Plan, Pause: readers.pause}, readers: readers}
	serveReaders(s, r, v1.DirectoryService_GetDirectory_FullMethodName, directoryReads, e.answer)
	serveLong(s, r, v1.DirectoryService_GetLosses_FullMethodName, clusterReads, o.GetLosses)
}

func (e *edges) answer(ctx context.Context, m *v1.GetDirectoryRequest, header http.Header) (*rpc.Encoded, error) {
	answer, err := e.service.GetDirectory(ctx, m)
	if err != nil {
		return nil, err
	}
	return e.responseOf(answer).encodedFor(header)
}

func (e *edges) responseOf(answer *v1.GetDirectoryResponse) *response {
	fresh := &response{
		json:   sync.OnceValues(func() ([]byte, error) { return e.readers.json(answer) }),
		binary: sync.OnceValues(func() ([]byte, error) { return proto.Marshal(answer) }),
	}
	if answer.Directory == nil {
		return fresh
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.latest != answer.Directory {
		e.latest, e.encoded = answer.Directory, fresh
	}
	return e.encoded
}
