//go:build linux

package main

import (
	"bufio"
	"cmp"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// activity is what a core was doing.
type activity string

const (
	computing activity = "computing" // outside the kernel
	network   activity = "network"
	disk      activity = "disk"
	switching activity = "switching" // the rest of the kernel, which is mostly sleeping, waking and polling
)

// contextMarks and the values above it are no addresses. They say whose frames follow.
const contextMarks = 1<<64 - 4095

var (
	networkSymbol = regexp.MustCompile(`^_*(sock_(read_iter|write_iter|sendmsg|recvmsg)|sys_(send|recv)|tcp_(send|recv|v4_|write)|udp_|net_rx_|tun_|virtnet_)`)
	diskSymbol    = regexp.MustCompile(`^_*(vfs_fsync|ext4_|xfs_|jbd2_|kjournald|blk_|blkdev_|virtblk_|iomap_|loop_|submit_bio)`)
)

type symbol struct {
	address uint64
	name    string
}

// symbols are the kernel's, in order.
type symbols []symbol

// readSymbols reads /proc/kallsyms.
func readSymbols(list io.Reader) (all symbols, _ error) {
	lines := bufio.NewScanner(list)
	for lines.Scan() {
		fields := strings.Fields(lines.Text())
		address, err := strconv.ParseUint(fields[0], 16, 64)
		if err != nil {
			return nil, err
		}
		all = append(all, symbol{address, fields[2]})
	}
	slices.SortFunc(all, func(a, b symbol) int { return cmp.Compare(a.address, b.address) })
	return all, lines.Err()
}

// activityOf goes by the innermost frame that tells, so an interrupt counts as what it is for.
func (all symbols) activityOf(stack []uint64) activity {
	found := computing
	for _, address := range stack {
		at, exact := slices.BinarySearchFunc(all, address, func(s symbol, a uint64) int { return cmp.Compare(s.address, a) })
		if !exact {
			at--
		}
		switch {
		case address >= contextMarks || at < 0:
		case networkSymbol.MatchString(all[at].name):
			return network
		case diskSymbol.MatchString(all[at].name):
			return disk
		default:
			found = switching
		}
	}
	return found
}
