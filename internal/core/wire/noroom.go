package wire

import "headroom/internal/core/unit"

// NoRoom is a backup's word that its disk is too full to go on with its copy. Discard lets it begin the copy again.
type NoRoom struct {
	Has  unit.Mark // The copy ends here, and takes no more.
	Room int       // A new copy could have this many bytes.
}

func init() { register[NoRoom]() }

func (*NoRoom) kind() kind { return 117 }

// Class implements Message.
func (*NoRoom) Class() Class { return ClassBackup }
