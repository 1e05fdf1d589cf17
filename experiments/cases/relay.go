//go:build ignore

// relay FILE N carries the peer connections of N nodes from 127.0.0.1:7100+i to 7300+i, in order and late.
// FILE holds three 32-bit numbers for each direction a*100+b, which may be rewritten at any time:
// the delay and the most jitter in microseconds, and a rate in kbps or zero. A caller a has the address 127.0.1.(a+1).
package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func carry(from, to net.Conn, line []byte) {
	type piece struct {
		due  time.Time
		data []byte
	}
	queue := make(chan piece, 1<<14)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
		to.Close()
	}()
	field := func(i int) time.Duration { return time.Duration(binary.LittleEndian.Uint32(line[4*i:])) }
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		if kbps := field(2); kbps > 0 {
			time.Sleep(time.Duration(n) * 8 * time.Millisecond / kbps)
		}
		queue <- piece{time.Now().Add((field(0) + rand.N(field(1)+1)) * time.Microsecond), append([]byte{}, buffer[:n]...)}
		if err != nil {
			close(queue)
			return
		}
	}
}

func main() {
	lines := must(syscall.Mmap(int(must(os.Open(os.Args[1])).Fd()), 0, 120000, syscall.PROT_READ, syscall.MAP_SHARED))
	for b := range must(strconv.Atoi(os.Args[2])) {
		l := must(net.Listen("tcp", fmt.Sprint("127.0.0.1:", 7100+b)))
		go func() {
			for {
				near := must(l.Accept())
				far, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", 7300+b))
				if err != nil {
					near.Close()
					continue
				}
				a := b
				if ip := near.RemoteAddr().(*net.TCPAddr).IP.To4(); ip[2] == 1 {
					a = int(ip[3]) - 1
				}
				go carry(near, far, lines[12*(a*100+b):])
				go carry(far, near, lines[12*(b*100+a):])
			}
		}()
	}
	fmt.Println("ready")
	select {}
}
