package disk

// Space is what a log has of its disk, beyond the frames that are synced.
type Space struct {
	Spare   int // So many more bytes can be written. Those beyond the log's Frame.Reserve may yet go to other files.
	Claimed int // The node's other logs are likely to need so many of those.

	Starved bool // Frames wait, and the disk has no room for them.
	Held    int  // The log could hold this many bytes in the space that it has, if it began again.

	Allowance int // The other logs' claims leave this one so many bytes in all. It is zero if that is far more than it could soon need.
}
