package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// DiskOf inspects the disk under a folder.
func DiskOf(dir string) (Disk, error) {
	var file unix.Stat_t
	var system unix.Statfs_t
	if err := errors.Join(unix.Stat(dir, &file), unix.Statfs(dir, &system)); err != nil {
		return Disk{}, fmt.Errorf("%s: %w", dir, err)
	}
	device, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(file.Dev), unix.Minor(file.Dev)))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return Disk{Distrust: "the data is not on a block device that this process can see"}, nil
	} else if err != nil {
		return Disk{}, err
	}
	name := map[uint32]string{unix.EXT4_SUPER_MAGIC: "ext4", unix.XFS_SUPER_MAGIC: "xfs"}[uint32(system.Type)]
	return inspect(os.DirFS("/"), name, strings.TrimPrefix(device, "/"))
}
