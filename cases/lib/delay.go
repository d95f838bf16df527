//go:build ignore

// delay makes TUN devices, and gives back later the packets that are routed into them.
//
// Each argument is a device, as NAME or NAME=ADDRESS. A packet comes out of the device that has its target's address,
// or else out of the one that has none. Each line of the input sets a delay:
//
//	path SOURCE TARGET MS   from the zone of one address to the zone of another
//	link NETWORK MS         more for all that comes from a network, or goes to it
//
// The packets of a path stay in order when its delay changes.
package main

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var (
	zoneBits = flag.Int("zone-bits", 16, "addresses that agree in so many leading bits are one zone")
	queue    = flag.Int("queue", 1<<15, "a path holds so many packets, and drops more")
)

type packet struct {
	due  time.Time
	body []byte
	exit *os.File
}

type path struct{ from, to netip.Prefix }

type lane struct {
	path
	added time.Duration
}

var (
	devices = map[netip.Addr]*os.File{}

	mu     sync.Mutex
	delays = map[path]time.Duration{}
	links  = map[netip.Prefix]time.Duration{}
	lanes  = map[lane]chan packet{}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func tun(name string) *os.File {
	fd := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0))
	request := must(unix.NewIfreq(name))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		panic(err)
	}
	return os.NewFile(uintptr(fd), name)
}

func between(source, target netip.Addr) path {
	return path{must(source.Prefix(*zoneBits)), must(target.Prefix(*zoneBits))}
}

func set(words []string) {
	mu.Lock()
	defer mu.Unlock()
	delay := time.Duration(must(strconv.ParseFloat(words[len(words)-1], 64))) * time.Millisecond
	if words[0] == "link" {
		links[netip.MustParsePrefix(words[1])] = delay
	} else {
		delays[between(netip.MustParseAddr(words[1]), netip.MustParseAddr(words[2]))] = delay
	}
}

func deliver(packets <-chan packet) {
	for p := range packets {
		time.Sleep(time.Until(p.due))
		_, _ = p.exit.Write(p.body)
	}
}

func admit(body []byte) {
	source, target := netip.AddrFrom4([4]byte(body[12:])), netip.AddrFrom4([4]byte(body[16:]))
	exit := devices[target]
	if exit == nil {
		exit = devices[netip.Addr{}]
	}
	if exit == nil {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	way := lane{path: between(source, target)}
	for network, delay := range links {
		if network.Contains(source) || network.Contains(target) {
			way.added += delay
		}
	}
	if lanes[way] == nil {
		lanes[way] = make(chan packet, *queue)
		go deliver(lanes[way])
	}
	select {
	case lanes[way] <- packet{time.Now().Add(delays[way.path] + way.added), body, exit}:
	default:
	}
}

func listen(device *os.File) {
	for buffer := make([]byte, 1<<16); ; {
		n, err := device.Read(buffer)
		if err == nil && n >= 20 && buffer[0]>>4 == 4 {
			admit(bytes.Clone(buffer[:n]))
		}
	}
}

func main() {
	flag.Parse()
	for _, argument := range flag.Args() {
		var address netip.Addr
		name, text, found := strings.Cut(argument, "=")
		if found {
			address = netip.MustParseAddr(text)
		}
		devices[address] = tun(name)
	}
	for _, device := range devices {
		go listen(device)
	}
	fmt.Println("ready")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		set(strings.Fields(lines.Text()))
	}
}
