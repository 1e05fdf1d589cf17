package wire

// Hearsay tells an edge's backups of the promises that it has witnessed lately, so that they can bear witness if its disk goes back.
type Hearsay struct {
	Commits []Commit `pb:"1"`
}

// Commit is an entry that a steward has committed.
type Commit struct {
	Group Group   `pb:"1"`
	Entry EntryID `pb:"2"`
}

func init() { register[Hearsay]() }

func (*Hearsay) kind() kind { return 103 }

// Class implements Message.
func (*Hearsay) Class() Class { return ClassBackup }
