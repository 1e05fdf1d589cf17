package diameter

import (
	"encoding/binary"
	"iter"
	"net/netip"
)

// Code names a kind of AVP: its Vendor-Id times Vendor, plus its AVP Code. The IETF's Vendor-Id is zero.
type Code uint64

// Vendor is what a Vendor-Id of one adds to a Code.
const Vendor Code = 1 << 32

const (
	vendorFlag, mandatoryFlag = 0x80, 0x40

	shortHeaderBytes, vendorHeaderBytes = 8, 12
	numberBytes                         = 4
)

// AVP is one attribute with its value.
type AVP struct {
	Code      Code
	Mandatory bool // A receiver that does not know it must refuse the request.
	Data      []byte
}

// Text makes a mandatory OctetString, UTF8String or DiameterIdentity.
func Text(code Code, text string) AVP { return AVP{code, true, []byte(text)} }

// Number makes a mandatory Unsigned32 or Enumerated.
func Number(code Code, n uint32) AVP { return AVP{code, true, binary.BigEndian.AppendUint32(nil, n)} }

// Group makes a mandatory Grouped AVP.
func Group(code Code, members ...AVP) AVP { return AVP{code, true, AVPs{}.With(members...)} }

// Address makes a mandatory Address.
func Address(code Code, a netip.Addr) AVP {
	family := []byte{0, 1}
	if a.Is6() {
		family = []byte{0, 2}
	}
	return AVP{code, true, append(family, a.AsSlice()...)}
}

// Number reads an Unsigned32 or Enumerated.
func (a AVP) Number() (n uint32, ok bool) {
	if len(a.Data) != numberBytes {
		return 0, false
	}
	return binary.BigEndian.Uint32(a.Data), true
}

// Members reads a Grouped AVP.
func (a AVP) Members() AVPs { return a.Data }

// AVPs is the body of a message or of a group, as it is sent. What is read from it shares its memory,
// and ends where it is damaged.
type AVPs []byte

func padding(length int) int { return -length & 3 }

// With appends AVPs, as append does.
func (list AVPs) With(more ...AVP) AVPs {
	for _, a := range more {
		flags, headerBytes := 0, shortHeaderBytes
		if a.Code >= Vendor {
			flags, headerBytes = vendorFlag, vendorHeaderBytes
		}
		if a.Mandatory {
			flags |= mandatoryFlag
		}
		header := []uint32{uint32(a.Code), uint32(flags)<<24 | uint32(headerBytes+len(a.Data)), uint32(a.Code / Vendor)}
		for _, word := range header[:headerBytes/4] {
			list = binary.BigEndian.AppendUint32(list, word)
		}
		list = append(append(list, a.Data...), make([]byte, padding(len(a.Data)))...)
	}
	return list
}

// cut takes off the first AVP. If that is not whole, it has no data, and what its header lacks reads as zeros.
func (list AVPs) cut() (a AVP, rest AVPs, whole bool) {
	var header [vendorHeaderBytes]byte
	copy(header[:], list)
	flags, length, headerBytes := header[4], int(binary.BigEndian.Uint32(header[4:])&low24), shortHeaderBytes
	a = AVP{Code: Code(binary.BigEndian.Uint32(header[:])), Mandatory: flags&mandatoryFlag != 0}
	if flags&vendorFlag != 0 {
		a.Code += Code(binary.BigEndian.Uint32(header[shortHeaderBytes:])) * Vendor
		headerBytes = vendorHeaderBytes
	}
	if length < headerBytes || length > len(list) {
		return a, nil, false
	}
	a.Data = list[headerBytes:length:length]
	return a, list[min(length+padding(length), len(list)):], true // A group may leave out its last member's padding.
}

// Each yields the AVPs that have a code.
func (list AVPs) Each(code Code) iter.Seq[AVP] {
	return func(yield func(AVP) bool) {
		for a, rest, whole := list.cut(); whole; a, rest, whole = rest.cut() {
			if a.Code == code && !yield(a) {
				return
			}
		}
	}
}

// First finds an AVP.
func (list AVPs) First(code Code) (_ AVP, given bool) {
	for a := range list.Each(code) {
		return a, true
	}
	return AVP{}, false
}

// Text is the value of an AVP, or empty if there is none.
func (list AVPs) Text(code Code) string {
	a, _ := list.First(code)
	return string(a.Data)
}

// Number is the value of an Unsigned32 or Enumerated.
func (list AVPs) Number(code Code) (n uint32, given bool) {
	a, _ := list.First(code)
	return a.Number()
}

// Says reports whether some AVP has this code and this number.
func (list AVPs) Says(code Code, value uint32) bool {
	for a := range list.Each(code) {
		if n, ok := a.Number(); ok && n == value {
			return true
		}
	}
	return false
}
