package wire

// AskCopy asks a former backup whether it still has a copy. It answers with a FormerCopy, even if it has none.
type AskCopy struct{}

func init() { register[AskCopy]() }

func (*AskCopy) kind() kind { return 26 }

// Class implements Message.
func (*AskCopy) Class() Class { return ClassBackup }
