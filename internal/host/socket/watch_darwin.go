package socket

// Watcher reads many connections. Here each simply gets a goroutine.
type Watcher struct{}

// NewWatcher returns a watcher.
func NewWatcher(*Foreground, int) (*Watcher, error) { return &Watcher{}, nil }

// Watch calls read, which must go on until it gets an error. Only it may read c from now on.
func (*Watcher) Watch(_ *Conn, read func()) error {
	go read()
	return nil
}

// Close does nothing.
func (*Watcher) Close() error { return nil }
