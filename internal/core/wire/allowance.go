package wire

// Allowance is a backup's word on how much of a tight disk its copy can count on. It goes ahead of each Receipt while the disk is tight.
type Allowance struct {
	Bytes int
}

func init() { register[Allowance]() }

func (*Allowance) kind() kind { return 118 }

// Class implements Message.
func (*Allowance) Class() Class { return ClassBackup }
