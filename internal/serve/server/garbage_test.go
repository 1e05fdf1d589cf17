package server

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

const garbageRounds = 200

// garbageOf sends requests that were made beforehand, and counts what the whole process allocates for each once it is warm.
func garbageOf(t *testing.T, request func(n int) []byte, awaitAnswer func(*bufio.Reader)) float64 {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector has pools drop what they are given")
	}
	f := start(t, Config{}).withTenants()
	f.node.addTokens()
	f.post("Get", `{"id":"r"}`, "Authorization", "Bearer secret-admin")
	answer := &call.Answer{Outcome: call.OK}
	f.node.locked(func() {
		f.node.instead = func(requests []call.Request, to Answerer) {
			for i := range requests {
				answer.Reservation = call.Reservation{ID: requests[i].ID, Owner: requests[i].Owner, Path: requests[i].Path}
				to.Answer(i, answer)
			}
		}
	})
	var requests [][]byte
	for n := range 2*garbageRounds + 2 {
		requests = append(requests, request(n))
	}
	conn := f.dial()
	answers := bufio.NewReaderSize(conn, 32<<10)
	round := func() {
		must(conn.Write(requests[0]))
		requests = requests[1:]
		awaitAnswer(answers)
	}
	testing.AllocsPerRun(garbageRounds, round)
	return testing.AllocsPerRun(garbageRounds, round)
}

// frames makes the bytes of an HTTP/2 client that has room for any answer.
type frames struct {
	*http2.Framer
	out, block bytes.Buffer
	fields     *hpack.Encoder
}

func newFrames() *frames {
	f := new(frames)
	f.Framer, f.fields = http2.NewFramer(&f.out, nil), hpack.NewEncoder(&f.block)
	f.out.WriteString(http2.ClientPreface)
	_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}) // A buffer takes all that is written.
	_ = f.WriteWindowUpdate(0, 1<<30)
	return f
}

func (f *frames) open(id uint32, path, contentType string) {
	f.block.Reset()
	for field := range slices.Chunk([]string{":method", "POST", ":scheme", "http", ":path", path, "content-type", contentType, "authorization", "Bearer secret-admin"}, 2) {
		_ = f.fields.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: f.block.Bytes(), EndHeaders: true})
}

func (f *frames) send(id uint32, last bool, data []byte) []byte {
	for left := len(data); left > 0; data = data[len(data)-left:] {
		left = max(0, left-16<<10)
		_ = f.WriteData(id, last && left == 0, data[:len(data)-left])
	}
	return bytes.Clone(f.out.Next(f.out.Len()))
}

// awaitAdmit reads frames until a response that is not an error has ended with a short one.
func awaitAdmit(t *testing.T) func(*bufio.Reader) {
	return func(in *bufio.Reader) {
		for {
			head := must(in.Peek(9))
			size, kind := int(binary.BigEndian.Uint32(head)>>8), http2.FrameType(head[3])
			frame := must(in.Peek(9 + size))
			if kind == http2.FrameData && size > 100 && !bytes.Contains(frame, []byte("home-")) {
				t.Fatalf("the answer is %q", frame)
			}
			if must(in.Discard(len(frame))); kind == http2.FrameData && size < 16<<10 {
				return
			}
		}
	}
}

func freshReserve(n int) *v1.ReserveRequest {
	r := reserveOf(fmt.Sprintf("%036d", n))
	r.Owner, r.Wait, r.Path, r.Links = fmt.Sprint("home-", n), durationpb.New(time.Second), "", []string{"access", "core"}
	return r
}

func freshJSON(n int) string {
	return fmt.Sprintf(`{"id":"%036d","owner":"home-%[1]d","path":"iptv","kbps":8000,"ttl":"3600s"}`, n)
}

func TestAStreamMakesNoGarbage(t *testing.T) {
	for _, pairs := range []int{1, api.MaxBatch / 2} {
		out := newFrames()
		out.open(1, v1.AdmissionService_BatchStream_FullMethodName, grpcType)
		each := garbageOf(t, func(n int) []byte {
			batch := &v1.BatchRequest{Tag: new(uint32(n))}
			for i := range pairs {
				r := freshReserve(n*pairs + i)
				batch.Operations = append(batch.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}}, releaseOp(r.Id))
			}
			return out.send(1, false, grpcBody(batch))
		}, awaitAdmit(t))
		if each > 0 {
			t.Errorf("a batch of %d pairs makes %v allocations", pairs, each)
		}
	}
}

func TestACallOverHTTP2MakesOnlyTheFramersGarbage(t *testing.T) {
	for contentType, body := range map[string]func(int) []byte{
		grpcType: func(n int) []byte { return grpcBody(freshReserve(n)) },
		jsonType: func(n int) []byte { return []byte(freshJSON(n)) },
	} {
		out := newFrames()
		each := garbageOf(t, func(n int) []byte {
			out.open(uint32(2*n+1), v1.AdmissionService_Reserve_FullMethodName, contentType)
			return out.send(uint32(2*n+1), true, body(n))
		}, awaitAdmit(t))
		if each > 1 { // It allocates for each HEADERS frame.
			t.Errorf("a call in %s makes %v allocations", contentType, each)
		}
	}
}

func TestACallOverHTTP1MakesOnlyTheLibrarysGarbage(t *testing.T) {
	const head = "POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer secret-admin\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
	each := garbageOf(t, func(n int) []byte {
		return fmt.Appendf(nil, head, v1.AdmissionService_Reserve_FullMethodName, len(freshJSON(n)), freshJSON(n))
	}, func(in *bufio.Reader) {
		if text := must(in.ReadSlice('}')); !bytes.Contains(text, []byte("home-")) {
			t.Fatalf("the answer is %q", text)
		}
		must(in.ReadSlice('}'))
	})
	if each > 1 { // fasthttp allocates for each body.
		t.Errorf("a call makes %v allocations", each)
	}
}
