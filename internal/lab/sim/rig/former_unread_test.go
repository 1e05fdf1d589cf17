package rig_test

import (
	"testing"
)

func TestRestoredReservationsAreNotKeptWhileAFormerBackupIsUnread(t *testing.T) {
	t.Skip("not ported yet")
}
