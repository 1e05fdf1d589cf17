package codec

import (
	"encoding/binary"
	"math"
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
)

func (l *Layout) append(b []byte, v reflect.Value) []byte {
	for _, f := range l.Fields {
		switch value := v.Field(f.index); f.Count {
		case One:
			b = f.appendUnlessZero(b, value)
		case Optional:
			if !value.IsNil() {
				b = f.appendValue(binary.AppendUvarint(b, f.tag), value.Elem())
			}
		case Repeated:
			b = f.appendList(b, value, value.Len())
		case Fixed:
			n := value.Len()
			for n > 0 && value.Index(n-1).IsZero() {
				n--
			}
			b = f.appendList(b, value, n)
		}
	}
	return b
}

func (f *Field) appendUnlessZero(b []byte, v reflect.Value) []byte {
	switch f.Kind {
	case Bool, Unsigned, Signed:
		if n := f.varint(v); n != 0 {
			return binary.AppendUvarint(binary.AppendUvarint(b, f.tag), n)
		}
	case Struct:
		opened := openLength(binary.AppendUvarint(b, f.tag))
		filled := f.Layout.append(opened, v)
		if len(filled) == len(opened) {
			return filled[:len(b)]
		}
		return closeLength(filled, len(opened))
	default:
		if empty := v.IsZero() || f.Kind == Bytes && v.Len() == 0; !empty {
			return f.appendValue(binary.AppendUvarint(b, f.tag), v)
		}
	}
	return b
}

// appendList encodes the first n of a list.
func (f *Field) appendList(b []byte, list reflect.Value, n int) []byte {
	if f.Kind.packs() && n > 0 {
		b = openLength(binary.AppendUvarint(b, f.tag))
		start := len(b)
		for i := range n {
			b = f.appendValue(b, reflect.Indirect(list.Index(i)))
		}
		return closeLength(b, start)
	}
	for i := range n {
		b = f.appendValue(binary.AppendUvarint(b, f.tag), reflect.Indirect(list.Index(i)))
	}
	return b
}

func (f *Field) appendValue(b []byte, v reflect.Value) []byte {
	switch f.Kind {
	case Bool, Unsigned, Signed:
		return binary.AppendUvarint(b, f.varint(v))
	case Float:
		return protowire.AppendFixed64(b, math.Float64bits(v.Float()))
	case String:
		return protowire.AppendString(b, v.String())
	case Bytes, ByteArray:
		return protowire.AppendBytes(b, v.Bytes())
	default:
		b = openLength(b)
		return closeLength(f.Layout.append(b, v), len(b))
	}
}

func (f *Field) varint(v reflect.Value) uint64 {
	switch f.Kind {
	case Bool:
		return protowire.EncodeBool(v.Bool())
	case Signed:
		return protowire.EncodeZigZag(v.Int())
	default:
		return v.Uint()
	}
}

// openLength leaves one byte for a length, which is nearly always enough. That saves a pass to measure sizes.
func openLength(b []byte) []byte { return append(b, 0) }

// closeLength writes the length of b[start:] before it, and makes more room if it needs that.
func closeLength(b []byte, start int) []byte {
	size := uint64(len(b) - start)
	if more := protowire.SizeVarint(size) - 1; more > 0 {
		b = append(b, make([]byte, more)...)
		copy(b[start+more:], b[start:])
	}
	binary.PutUvarint(b[start-1:], size)
	return b
}
