package wal

import (
	"errors"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"

	"headroom/internal/core/disk"
)

// cachedFS has real files, which take no memory of the heap, and does not wait for the disk.
type cachedFS struct{ osFileSystem }

type cachedFile struct{ file }

func (fs cachedFS) Create(path string) (file, error) {
	f, err := fs.osFileSystem.Create(path)
	return cachedFile{f}, err
}

func (fs cachedFS) Open(path string) (file, error) {
	f, err := fs.osFileSystem.Open(path)
	return cachedFile{f}, err
}

func (f cachedFile) Save(a, b span) error     { return errors.Join(f.Put(a), f.Put(b)) }
func (f cachedFile) SaveEach(a, b span) error { return f.Save(a, b) }

// What the files' own handling allocates comes with each checkpoint, and does not grow with the log.
func TestABusyLogMakesNoGarbageOfItsBytes(t *testing.T) {
	const frameBytes, framesPerTrim, warmUp, measured = 6000, 200, 3000, 3000
	for _, twice := range []bool{false, true} {
		saved := make(chan struct{}, 1)
		s, _, err := open(Config{
			Dir: t.TempDir(), Log: quiet,
			Saved: func(disk.LogID, int) { saved <- struct{}{} }, Committed: func([]Saved) { saved <- struct{}{} },
		}, cachedFS{})
		if err != nil {
			t.Fatal(err)
		}
		s.UseJournal()
		data := make([]byte, frameBytes)
		write := func(frames int) (allocated uint64) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for i := range frames {
				s.Write(edgeLog, disk.Frame{Data: data, Twice: twice, Base: i%framesPerTrim == 0, Trim: i%framesPerTrim == 0})
				s.Commit()
				<-saved
			}
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		for write(warmUp); !s.committer.ready.Load(); {
			write(framesPerTrim)
		}
		if each := write(measured) / measured; each > frameBytes/2 { // Under the race detector, a sync.Pool drops a quarter of what it is given.
			t.Errorf("a frame of %d bytes allocates %d (written twice: %t)", frameBytes, each, twice)
		}
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	}
}

func TestAReadOutlastsTheFramesThatWereLent(t *testing.T) {
	for _, log := range []disk.LogID{edgeLog, volumeID(0)} {
		synctest.Test(t, func(t *testing.T) {
			fs, loaded := newMemFS(1), make(chan disk.Contents, 1)
			s, _, err := open(Config{Dir: "logs", Log: quiet, Saved: func(disk.LogID, int) {}, Loaded: func(_ disk.LogID, c disk.Contents) { loaded <- c }}, fs)
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			synctest.Wait()
			fs.fault = func(int, string) error { return syscall.EIO } // So the frame is read from memory.
			data := []byte("frame")
			s.Write(log, disk.Frame{Data: data, Lent: true})
			s.Read(log)
			c := <-loaded
			synctest.Wait()
			if clear(data); len(c.Frames) != 1 || string(c.Frames[0].Data) != "frame" || c.Frames[0].Lent {
				t.Errorf("the read has %+v", c)
			}
		})
	}
}
