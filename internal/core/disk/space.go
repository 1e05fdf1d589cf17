package disk

// Space is what a log has of its disk, beyond the frames that are synced.
type Space struct {
	Spare   int // So many more bytes can be written. Those beyond the log's Frame.Reserve may yet go to other files.
	Claimed int // So many of those are set aside for the copies that the node keeps.
	Blocked int // So many more are free, but an error keeps the log from them just now.
	Lacking int // So many of the bytes that are to stay free for the plan and the stewards are not.
}

// Unused is how many bytes no log has written to or has a claim on.
func (s Space) Unused() int { return s.Spare - s.Claimed + s.Blocked }
