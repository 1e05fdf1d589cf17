// Package diameter is the framing of RFC 6733: headers, AVPs, and checking those against a dictionary.
//
// go-diameter's own would cost every start of the binary 50 ms, since importing it parses its dictionaries.
// journal/diameter-rx.md has the figures.
package diameter

import "encoding/binary"

// HeaderBytes is the length of a message with no AVPs.
const HeaderBytes = 20

// Version is the only one that there is.
const Version = 1

const low24 = 1<<24 - 1

// Flags are those of a message.
type Flags uint8

// The flags R, P, E and T.
const (
	Request Flags = 0x80 >> iota
	Proxiable
	ProtocolError
	Retransmitted
)

// Has reports whether a flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// Command is the code that a request shares with its answer.
type Command uint32

// The commands of a server that authorizes sessions.
const (
	CapabilitiesExchange Command = 257
	ReAuth               Command = 258
	AA                   Command = 265
	AbortSession         Command = 274
	SessionTermination   Command = 275
	DeviceWatchdog       Command = 280
	DisconnectPeer       Command = 282
)

// Result is a Result-Code, or a vendor's Experimental-Result-Code.
type Result uint32

// Results of RFC 6733, section 7.1.
const (
	Success                Result = 2001
	CommandUnsupported     Result = 3001
	TooBusy                Result = 3004
	ApplicationUnsupported Result = 3007
	InvalidHeaderBits      Result = 3008
	UnknownPeer            Result = 3010
	AVPUnsupported         Result = 5001
	UnknownSessionID       Result = 5002
	AuthorizationRejected  Result = 5003
	InvalidAVPValue        Result = 5004
	MissingAVP             Result = 5005
	AVPOccursTooManyTimes  Result = 5009
	NoCommonApplication    Result = 5010
	UnsupportedVersion     Result = 5011
	UnableToComply         Result = 5012
	InvalidAVPLength       Result = 5014
	InvalidMessageLength   Result = 5015
	NoCommonSecurity       Result = 5017
)

// IsProtocolError reports whether an answer with this result has the E flag.
func (r Result) IsProtocolError() bool { return r/1000 == 3 }

// IsTransient reports whether the same request may succeed later.
func (r Result) IsTransient() bool { return r/1000 == 4 }

// Header is the start of a message, less its version and length.
type Header struct {
	Flags              Flags
	Command            Command
	Application        uint32
	HopByHop, EndToEnd uint32
}

// ReadHeader judges nothing. The length is that of the whole message.
func ReadHeader(b [HeaderBytes]byte) (h Header, version uint8, length int) {
	word := func(i int) uint32 { return binary.BigEndian.Uint32(b[4*i:]) }
	return Header{Flags(b[4]), Command(word(1) & low24), word(2), word(3), word(4)}, b[0], int(word(0) & low24)
}

// Message is a request or an answer.
type Message struct {
	Header
	Body AVPs
}

// AppendTo encodes the message.
func (m Message) AppendTo(b []byte) []byte {
	length := uint32(HeaderBytes + len(m.Body))
	for _, word := range [...]uint32{Version<<24 | length, uint32(m.Flags)<<24 | uint32(m.Command), m.Application, m.HopByHop, m.EndToEnd} {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return append(b, m.Body...)
}
