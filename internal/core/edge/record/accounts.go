package record

import (
	"cmp"
	"slices"

	"headroom/internal/core/disk"
)

// Account is one part of the edge's accounts with its stewards, under the key and in the form that the boot mark has it.
// Only the log of a trusted disk has any, and only those of the run that is writing.
type Account struct {
	Kind  disk.Kind `pb:"1" since:"8"`
	N     uint32    `pb:"2" since:"8"`
	Value []byte    `pb:"3" since:"8"`
}

// Accounts has the latest value of each part.
type Accounts map[disk.LogID][]byte

// Take replaces a part, and reports whether that changes it.
func (all *Accounts) Take(a Account) (news bool) {
	if *all == nil {
		*all = Accounts{}
	}
	key := disk.LogID{Kind: a.Kind, N: a.N}
	news, (*all)[key] = !slices.Equal((*all)[key], a.Value), a.Value
	return news
}

// Sorted lists the parts by their keys.
func (all *Accounts) Sorted() (parts []Account) {
	for key, value := range *all {
		parts = append(parts, Account{key.Kind, key.N, value})
	}
	slices.SortFunc(parts, func(a, b Account) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.N, b.N)) })
	return parts
}
