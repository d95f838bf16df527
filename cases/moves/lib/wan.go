//go:build ignore

// A wide area: one TUN device for each NAME=10.9.REGION.SITE, and packets between regions delayed.
// Region 0 is next to all. A line "FROM TO MS" on the input sets the delay from one address to another.
// Usage: wan DELAY_MS NAME=ADDRESS...
package main

import (
	"bufio"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type packet struct {
	due  time.Time
	data []byte
}

type path struct {
	delay atomic.Int64
	queue chan packet
}

func tun(name string) *os.File {
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK, 0)
	if err != nil {
		panic(err)
	}
	var request struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}
	copy(request.name[:], name)
	request.flags = syscall.IFF_TUN | syscall.IFF_NO_PI
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		panic(errno)
	}
	return os.NewFile(uintptr(fd), name)
}

func main() {
	usual, _ := strconv.Atoi(os.Args[1])
	devices, paths := map[[4]byte]*os.File{}, map[[2][4]byte]*path{}
	for _, argument := range os.Args[2:] {
		name, address, _ := strings.Cut(argument, "=")
		devices[netip.MustParseAddr(address).As4()] = tun(name)
	}
	for from := range devices {
		for to, device := range devices {
			p := &path{queue: make(chan packet, 1<<13)}
			if paths[[2][4]byte{from, to}] = p; from[2] != to[2] && from[2] != 0 && to[2] != 0 {
				p.delay.Store(int64(usual))
			}
			go func() {
				for next := range p.queue {
					time.Sleep(time.Until(next.due))
					_, _ = device.Write(next.data)
				}
			}()
		}
	}
	for from, device := range devices {
		go func() {
			for buffer := make([]byte, 1<<16); ; {
				n, err := device.Read(buffer)
				if err != nil || n < 20 || buffer[0]>>4 != 4 {
					continue
				}
				if p := paths[[2][4]byte{from, [4]byte(buffer[16:20])}]; p != nil {
					select {
					case p.queue <- packet{time.Now().Add(time.Duration(p.delay.Load()) * time.Millisecond), append([]byte(nil), buffer[:n]...)}:
					default:
					}
				}
			}
		}()
	}
	fmt.Println("ready")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var from, to string
		var delay int64
		_, _ = fmt.Sscan(lines.Text(), &from, &to, &delay)
		paths[[2][4]byte{netip.MustParseAddr(from).As4(), netip.MustParseAddr(to).As4()}].delay.Store(delay)
	}
}
