package rx

import "strings"

// direction is one of a session's two reservations.
type direction int

const (
	up direction = iota // from the subscriber
	down
	directions
)

var suffixes = [directions]string{"/up", "/down"}

const (
	keyPrefix = "rx/"
	// longestText is the API's limit on an id and on a group.
	longestText = 128
)

// key names a session in the whole fleet, and begins the ids of its reservations. It spells out the peer and the
// Session-Id, so that peers cannot clash, and so that any gateway can abort a session that it has only listed.
//
// It is rx/PEER;REST for the usual Session-Id of PEER;REST, and otherwise rx/PEER/SESSION-ID.
type key string

func keyOf(peer identity, sessionID string) key {
	if strings.HasPrefix(sessionID, string(peer)+";") {
		return key(keyPrefix + sessionID)
	}
	return key(keyPrefix + string(peer) + "/" + sessionID)
}

// keyIn reads a reservation's id. Most are not those of a session.
func keyIn(id string) (k key, d direction, ok bool) {
	if !strings.HasPrefix(id, keyPrefix) {
		return "", 0, false
	}
	for d := range directions {
		if stem, found := strings.CutSuffix(id, suffixes[d]); found {
			return key(stem), d, keyOf(key(stem).split()) == key(stem)
		}
	}
	return "", 0, false
}

func (k key) split() (peer identity, sessionID string) {
	rest := strings.TrimPrefix(string(k), keyPrefix)
	switch i := strings.IndexAny(rest, ";/"); {
	case i < 0:
		return "", ""
	case rest[i] == ';':
		return identity(rest[:i]), rest
	default:
		return identity(rest[:i]), rest[i+1:]
	}
}

func (k key) id(d direction) string { return string(k) + suffixes[d] }
