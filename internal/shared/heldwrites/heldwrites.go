// Package heldwrites tells `kestrel hold` of its program's writes. Those that cannot reach the node would otherwise be known to nobody.
// In return hold says which node serves its session, so that the writes can follow.
package heldwrites

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
)

const (
	// holderVariable has the name of hold's socket and, after a space, a secret, since any user can write to that.
	holderVariable = "KESTREL_HOLDER"
	// noticePatience is the most that a holder who does not read may delay a write.
	noticePatience = 20 * time.Millisecond
	// answerPatience is the same for a question, which a busy holder must have time to answer.
	answerPatience = 200 * time.Millisecond
	maxNoticeBytes = 4 << 10

	writeSent, writeAnswered = "sent", "answered"
	// fixedWriteSent is from a writer that asks for no stand-in, as Python's HTTP client.
	fixedWriteSent = "sent-fixed"
	// standInQuestion begins a message that goes on with the secret and an address.
	standInQuestion = "stand-in "
)

// Listener is the holder's end. Its socket is abstract, so that a holder that is killed leaves no file.
// Only Linux has those: elsewhere conn is nil.
type Listener struct {
	// StandIn, if set, names the node that the holder uses in place of the given one, or none.
	StandIn func(addr string) string

	conn   net.PacketConn
	secret string
}

// Listen returns a listener, which hears nothing if the system has no such sockets.
func Listen() Listener {
	if runtime.GOOS != "linux" {
		return Listener{}
	}
	// A sandbox that allows no such socket must not keep the program from running.
	conn, _ := net.ListenPacket("unixgram", "@kestrel-hold-"+rand.Text())
	return Listener{conn: conn, secret: rand.Text()}
}

// Setting belongs in the program's environment.
func (n Listener) Setting() string {
	if n.conn == nil {
		return holderVariable + "="
	}
	return fmt.Sprint(holderVariable, "=", n.conn.LocalAddr(), " ", n.secret)
}

// Close ends Forward.
func (n Listener) Close() {
	if n.conn != nil {
		n.conn.Close()
	}
}

// Forward calls note for each write under a fence, and what that returns for an answer, until the socket is closed.
// For a write that does not follow the holder to other nodes, it calls noteFixed.
func (n Listener) Forward(key string, fence uint64, note, noteFixed func(bytes int) (answered func())) {
	for answered, buffer := func() {}, make([]byte, maxNoticeBytes); n.conn != nil; {
		size, from, err := n.conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		if addr, asked := strings.CutPrefix(string(buffer[:size]), standInQuestion+n.secret); asked && from != nil && n.StandIn != nil {
			_ = n.conn.SetWriteDeadline(time.Now().Add(noticePatience))
			// The line's end keeps the datagram from being empty. A program that misses it asks again.
			_, _ = n.conn.WriteTo([]byte(n.StandIn(addr)+"\n"), from)
			continue
		}
		count, _, _ := strings.Cut(string(buffer[:size]), " ")
		bytes, _ := strconv.Atoi(count)
		switch string(buffer[:size]) {
		case notice(n.secret, writeSent, key, fence, bytes):
			answered = note(bytes)
		case notice(n.secret, fixedWriteSent, key, fence, bytes):
			answered = noteFixed(bytes)
		case notice(n.secret, writeAnswered, key, fence, bytes):
			answered()
		}
	}
}

func notice(secret, event, key string, fence uint64, bytes int) string {
	return fmt.Sprintln(bytes, secret, event, key, fence)
}

// Held reports whether this process runs under a hold that listens.
func Held() bool { return os.Getenv(holderVariable) != "" }

// Tell announces a write, if this process runs under hold. The write does not depend on it.
func Tell(key string, fence uint64, bytes int) (answered func()) {
	tellHolder(writeSent, key, fence, bytes)
	return func() { tellHolder(writeAnswered, key, fence, bytes) }
}

// StandIn returns the node that hold uses in place of the given one. It is empty if there is none, or no hold has said so in time.
func StandIn(addr string) string {
	name, secret, held := strings.Cut(os.Getenv(holderVariable), " ")
	if !held {
		return ""
	}
	conn, err := net.DialUnix("unixgram", &net.UnixAddr{Name: "@kestrel-held-" + rand.Text()}, &net.UnixAddr{Name: name})
	if err != nil {
		return ""
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(answerPatience))
	_, _ = conn.Write([]byte(standInQuestion + secret + addr))
	answer := make([]byte, maxNoticeBytes)
	size, _ := conn.Read(answer)
	return strings.TrimSpace(string(answer[:size]))
}

func tellHolder(event, key string, fence uint64, bytes int) {
	name, secret, held := strings.Cut(os.Getenv(holderVariable), " ")
	if !held {
		return
	}
	conn, err := net.Dial("unixgram", name)
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.SetWriteDeadline(time.Now().Add(noticePatience))
	_, _ = conn.Write([]byte(notice(secret, event, key, fence, bytes)))
}
