//go:build generated

// Command schemas compares encodings for the messages that nodes send and store. See journal/schema.md.
//
//	go generate ./generated
//	go run -tags generated .
//
// The tag keeps these files out of a build that lacks the generated code.
package main

import (
	"bytes"
	"fmt"
	"log"
	"reflect"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/codec"
)

// A candidate encodes one sample into a buffer that it is given, and decodes it into a new value.
type candidate struct {
	name   string
	encode func([]byte) []byte
	decode func([]byte) any
}

func main() {
	runtime.GOMAXPROCS(1)
	fmt.Println("| Sample | Encoding | Bytes | Encode, µs | Decode, µs | Slowest round of both, µs | Allocations |\n| --- | --- | --: | --: | --: | --: | --: |")
	compare("Report, 2 lines", report(2), toReport, fromReport)
	compare("Report, 40 lines", report(40), toReport, fromReport)
	compare("Statement, 2 lines", statement(2), toStatement, fromStatement)
	compare("Raft, 1 entry", raft(), toRaft, fromRaft)
	compare("Ship, 4 frames", ship(), toShip, fromShip)
	compare("8 ledger operations", entry(), toEntry, fromEntry)
	compare("Plan, 10,000 edges", fleetPlan(), toPlan, fromPlan)
}

type generatedMessage[G any] interface {
	*G
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

func compare[T, G any, P generatedMessage[G]](name string, v *T, to func(*T) P, from func(P) T) {
	for _, c := range []candidate{
		viaCBOR("CBOR arrays", v, retag(reflect.TypeFor[T](), "")),
		viaCBOR("CBOR, integer keys", v, retag(reflect.TypeFor[T](), `cbor:"%s,keyasint,omitempty"`)),
		{"vtprotobuf and conversion", func(b []byte) []byte {
			m := to(v)
			size := m.SizeVT()
			b = slices.Grow(b, size)[:size]
			_, err := m.MarshalToSizedBufferVT(b)
			check(err)
			return b
		}, func(b []byte) any {
			m := P(new(G))
			check(m.UnmarshalVT(b))
			return new(from(m))
		}},
		{"protobuf from tags", func(b []byte) []byte { return codec.Append(b, v) }, func(b []byte) any {
			out := new(T)
			check(codec.Unmarshal(b, out))
			return out
		}},
	} {
		encoded, buffer := c.encode(nil), c.encode(nil)
		if !reflect.DeepEqual(c.decode(encoded), v) {
			c.name += " (does not give back its input)"
		}
		encode, decode := func() { buffer = c.encode(buffer[:0]) }, func() { c.decode(encoded) }
		n := max(2, 4_000_000/len(encoded))
		e, d := rounds(n, encode), rounds(n, decode)
		fmt.Printf("| %s | %s | %d | %.2f | %.2f | %.2f | %.0f |\n", name, c.name, len(encoded), e[2], d[2], e[4]+d[4],
			testing.AllocsPerRun(2, encode)+testing.AllocsPerRun(2, decode))
	}
}

// viaCBOR views the sample as a type with the same layout in memory and other tags.
func viaCBOR[T any](name string, v *T, as reflect.Type) candidate {
	view := func(p *T) any { return reflect.NewAt(as, reflect.ValueOf(p).UnsafePointer()).Interface() }
	return candidate{name, func(b []byte) []byte {
		buffer := bytes.NewBuffer(b)
		check(cbor.MarshalToBuffer(view(v), buffer))
		return buffer.Bytes()
	}, func(b []byte) any {
		out := new(T)
		check(cbor.Unmarshal(b, view(out)))
		return out
	}}
}

// retag puts each field's number into a tag of this format. With none, it makes each struct a CBOR array.
func retag(t reflect.Type, format string) reflect.Type {
	switch t.Kind() {
	case reflect.Pointer:
		return reflect.PointerTo(retag(t.Elem(), format))
	case reflect.Slice:
		return reflect.SliceOf(retag(t.Elem(), format))
	case reflect.Struct:
		var fields []reflect.StructField
		if format == "" {
			fields = append(fields, reflect.StructField{Name: "_", PkgPath: "main", Type: reflect.TypeFor[struct{}](), Tag: `cbor:",toarray"`})
		}
		for f := range t.Fields() {
			f.Type = retag(f.Type, format)
			if format != "" {
				f.Tag = reflect.StructTag(fmt.Sprintf(format, f.Tag.Get("pb")))
			}
			fields = append(fields, f)
		}
		return reflect.StructOf(fields)
	default:
		return t
	}
}

// rounds returns the CPU microseconds of one call, the collector's included, in each of five rounds of n, sorted.
func rounds(n int, f func()) (micros [5]float64) {
	for i := range micros {
		start := cpu()
		for range n {
			f()
		}
		micros[i] = float64(cpu()-start) / float64(time.Microsecond) / float64(n)
	}
	slices.Sort(micros[:])
	return micros
}

func cpu() time.Duration {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
