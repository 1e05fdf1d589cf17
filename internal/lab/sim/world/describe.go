package world

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/disk"
	"headroom/internal/core/wire"
)

// maxDescription keeps a message that carries a log or a snapshot to one readable line.
const maxDescription = 600

var (
	punctuation = strings.NewReplacer(`"`, "", ",", " ")
	emptyFields = regexp.MustCompile(` \w+:(false|null|\[\])`)
)

// describe goes by way of JSON, since fmt would print the addresses of a message's pointers.
func describe(m wire.Message) string {
	s := strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire.")
	if raft, ok := m.(*wire.Raft); ok {
		s += raftpb.MessageType(raft.Type).String()
	}
	fields, _ := json.Marshal(m) // what CBOR can encode, JSON can
	s += emptyFields.ReplaceAllString(punctuation.Replace(string(fields)), "")
	if len(s) > maxDescription {
		s = s[:maxDescription] + "..."
	}
	return s
}

// LogName is how a trace speaks of a log.
func LogName(id disk.LogID) string {
	switch id.Kind {
	case disk.Edge:
		return "its edge log"
	case disk.Plan:
		return "its plan log"
	case disk.Volume:
		return fmt.Sprint("its volume ", id.N)
	case disk.Hosting:
		return "its hosting log"
	case disk.SecondBackup:
		return fmt.Sprintf("its second backup of n%d", id.N)
	case disk.Replica:
		return fmt.Sprintf("its replica of s%d", id.N)
	default:
		return fmt.Sprintf("its backup of n%d", id.N)
	}
}
