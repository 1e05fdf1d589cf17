package disk

// Space is what a log has of its disk, beyond the frames that are synced.
type Space struct {
	Spare int  // So many more bytes can be written, whatever else fills the disk.
	Full  bool // The log has tried to get more, and failed.
}
