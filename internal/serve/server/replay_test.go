package server

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	v1 "headroom/api/headroomv1"
)

// A gRPC library sends a call again if a proxy resets it as refused before any headers have come.
func TestACallThatMayModifyHasItsHeadersBeforeItsAnswer(t *testing.T) {
	f := start(t, Config{})
	conn := must(grpc.NewClient(strings.TrimPrefix(f.url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	f.node.stall()
	defer f.node.resume()

	modify := &v1.ModifyRequest{Id: "r1", Kbps: new(uint32(2000))}
	batch := &v1.BatchRequest{Operations: []*v1.Operation{{Call: &v1.Operation_Modify{Modify: modify}}}}
	for method, request := range map[string]any{
		v1.AdmissionService_Modify_FullMethodName:      modify,
		v1.AdmissionService_Batch_FullMethodName:       batch,
		v1.AdmissionService_BatchStream_FullMethodName: batch,
	} {
		call := must(conn.NewStream(t.Context(), &grpc.StreamDesc{}, method))
		if err := call.SendMsg(request); err != nil {
			t.Fatal(err)
		}
		if headers, err := call.Header(); headers == nil {
			t.Errorf("%s ended without headers: %v", method, err)
		}
	}
}
