package codec

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

type decoder struct {
	skim, borrow bool
}

var (
	errWireType = errors.New("it is of another type")
	errRange    = errors.New("its value does not fit")
)

func (d decoder) unmarshal(b []byte, v any) error {
	value := reflect.ValueOf(v).Elem()
	value.SetZero()
	return d.fields(b, LayoutOf(value.Type()), value)
}

func (d decoder) fields(b []byte, l *Layout, v reflect.Value) error {
	for len(b) > 0 {
		number, wireType, n := protowire.ConsumeTag(b)
		if n < 0 {
			return fmt.Errorf("%v: %w", l.Type, protowire.ParseError(n))
		}
		b = b[n:]
		var err error
		switch f := l.field(number); {
		case f != nil:
			n, err = d.field(b, wireType, f, f.In(v))
		case d.skim:
			n = protowire.ConsumeFieldValue(number, wireType, b)
			err = protowire.ParseError(n)
		default:
			err = ErrUnknown
		}
		if err != nil {
			return fmt.Errorf("field %d of %v: %w", number, l.Type, err)
		}
		b = b[n:]
	}
	return nil
}

// field reads what follows one tag, and returns its size.
func (d decoder) field(b []byte, wireType protowire.Type, f *Field, v reflect.Value) (int, error) {
	switch {
	case protowire.EncodeTag(f.Number, wireType) != f.tag:
		return 0, errWireType
	case f.Count == One:
		return d.value(b, f, v)
	case f.Count == Optional:
		v.Set(reflect.New(f.Type))
		return d.value(b, f, v.Elem())
	case f.Count == Fixed:
		return d.array(b, f, v)
	case f.Kind.packs():
		return d.packed(b, f, v)
	}
	if v.Len() == v.Cap() {
		v.Grow(countRun(b, f.tag))
	}
	return d.value(b, f, f.extend(v))
}

func (d decoder) packed(b []byte, f *Field, list reflect.Value) (int, error) {
	b, size := protowire.ConsumeBytes(b)
	list.Grow(countPacked(b, f.Kind))
	for len(b) > 0 {
		n, err := d.value(b, f, f.extend(list))
		if err != nil {
			return 0, err
		}
		b = b[n:]
	}
	return size, protowire.ParseError(size)
}

func (d decoder) array(b []byte, f *Field, array reflect.Value) (int, error) {
	b, size := protowire.ConsumeBytes(b)
	for i := 0; i < array.Len() && len(b) > 0; i++ {
		n, err := d.value(b, f, array.Index(i))
		if err != nil {
			return 0, err
		}
		b = b[n:]
	}
	if len(b) > 0 && !d.skim {
		return 0, ErrUnknown
	}
	return size, protowire.ParseError(size)
}

func (d decoder) value(b []byte, f *Field, v reflect.Value) (int, error) {
	switch f.Kind {
	case Bool, Unsigned, Signed:
		x, n := protowire.ConsumeVarint(b)
		if n < 0 {
			return 0, protowire.ParseError(n)
		}
		return n, setVarint(x, f.Kind, v)
	case Float:
		x, n := protowire.ConsumeFixed64(b)
		v.SetFloat(math.Float64frombits(x))
		return n, protowire.ParseError(n)
	default:
		data, n := protowire.ConsumeBytes(b)
		if n < 0 {
			return 0, protowire.ParseError(n)
		}
		return n, d.setBytes(data, f, v)
	}
}

func setVarint(x uint64, kind Kind, v reflect.Value) error {
	switch signed := protowire.DecodeZigZag(x); {
	case kind == Signed && !v.OverflowInt(signed):
		v.SetInt(signed)
	case kind == Unsigned && !v.OverflowUint(x):
		v.SetUint(x)
	case kind == Bool && x <= 1:
		v.SetBool(x == 1)
	default:
		return errRange
	}
	return nil
}

func (d decoder) setBytes(data []byte, f *Field, v reflect.Value) error {
	switch f.Kind {
	case String:
		v.SetString(string(data))
	case Bytes:
		if !d.borrow {
			data = bytes.Clone(data)
		}
		v.SetBytes(slices.Clip(data))
	case ByteArray:
		if len(data) != v.Len() {
			return errRange
		}
		copy(v.Bytes(), data)
	default:
		return d.fields(data, f.Layout, v)
	}
	return nil
}

// extend adds an element to a slice, and returns it.
func (f *Field) extend(list reflect.Value) reflect.Value {
	n := list.Len()
	list.Grow(1)
	list.SetLen(n + 1)
	if f.indirect {
		list.Index(n).Set(reflect.New(f.Type))
	}
	return reflect.Indirect(list.Index(n))
}

// countRun counts the value with which b begins and those that follow it under the same tag, so that a list is allocated once.
func countRun(b []byte, tag uint64) int {
	for count := 1; ; count++ {
		_, size := protowire.ConsumeBytes(b)
		if size < 0 {
			return count
		}
		next, n := protowire.ConsumeVarint(b[size:])
		if n < 0 || next != tag {
			return count
		}
		b = b[size+n:]
	}
}

func countPacked(b []byte, kind Kind) (count int) {
	if kind == Float {
		return len(b) / protowire.SizeFixed64()
	}
	for _, c := range b {
		if c < 0x80 { // A varint ends here.
			count++
		}
	}
	return count
}
