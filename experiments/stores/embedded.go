package main

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"go.etcd.io/bbolt"

	"headroom/internal/core/book"
)

// Neither store keeps an index by expiry, which favours them.

type pebbleStore struct {
	db    *pebble.DB
	batch *pebble.Batch
}

type silent struct{ pebble.Logger }

func (silent) Infof(string, ...any) {}

func openPebble(dir string) store {
	o := &pebble.Options{CacheSize: 32 << 20, Logger: silent{pebble.DefaultLogger}}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir, o)
	check(err)
	return &pebbleStore{db, db.NewIndexedBatch()}
}

func (s *pebbleStore) has(id string) bool {
	_, value, err := s.batch.Get([]byte(id))
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	check(err)
	check(value.Close())
	return true
}

func (s *pebbleStore) put(id string, e book.Entry) {
	check(s.batch.Set([]byte(id), book.AppendPut(nil, "", e), nil))
}

func (s *pebbleStore) drop(id string) { check(s.batch.Delete([]byte(id), nil)) }

func (s *pebbleStore) sync() {
	check(s.batch.Commit(pebble.Sync))
	check(s.batch.Close())
	s.batch = s.db.NewIndexedBatch()
}

type boltStore struct {
	db     *bbolt.DB
	bucket *bbolt.Bucket
}

func openBolt(dir string) store {
	db, err := bbolt.Open(filepath.Join(dir, "db"), 0o600, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	check(err)
	s := &boltStore{db: db}
	s.begin()
	return s
}

func (s *boltStore) begin() {
	tx, err := s.db.Begin(true)
	check(err)
	s.bucket, err = tx.CreateBucketIfNotExists([]byte("live"))
	check(err)
}

func (s *boltStore) has(id string) bool { return s.bucket.Get([]byte(id)) != nil }
func (s *boltStore) drop(id string)     { check(s.bucket.Delete([]byte(id))) }

func (s *boltStore) put(id string, e book.Entry) {
	check(s.bucket.Put([]byte(id), book.AppendPut(nil, "", e)))
}

func (s *boltStore) sync() {
	check(s.bucket.Tx().Commit())
	s.begin()
}
