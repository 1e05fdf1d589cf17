package wire

// Unreadable is a backup's word, or a former one's, that it has a copy which its disk has failed to read since it started.
// A Discard with the zero mark lets it give that up.
type Unreadable struct{}

func init() { register[Unreadable]() }

func (*Unreadable) kind() kind { return 110 }

// Class implements Message.
func (*Unreadable) Class() Class { return ClassBackup }
