package disk

// Space is what a log has of its disk, beyond the frames that are synced.
type Space struct {
	Spare   int // So many more bytes can be written. Those beyond the log's Frame.Reserve may yet go to other files.
	Claimed int // So many of those are set aside for the copies that the node keeps.
}
