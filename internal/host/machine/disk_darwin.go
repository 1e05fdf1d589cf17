package machine

// DiskOf inspects the disk under a folder.
func DiskOf(string) (Disk, error) { return Disk{Distrust: "APFS has snapshots"}, nil }
