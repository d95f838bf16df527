package cli

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/client"
)

const (
	// holderVariable has the name of hold's socket and, after a space, a secret, since any user can write to that.
	holderVariable = "KESTREL_HOLDER"
	// noticePatience is the most that a holder who does not read may delay a write.
	noticePatience = 20 * time.Millisecond
	maxNoticeBytes = 4 << 10

	writeSent, writeAnswered = "sent", "answered"
)

// writeNotices is where put tells hold of its program's writes. Those that cannot reach the node would otherwise be known to nobody.
// The socket is abstract, so that a holder that is killed leaves no file. Only Linux has those: elsewhere conn is nil.
type writeNotices struct {
	conn   net.PacketConn
	secret string
}

func listenForWrites() writeNotices {
	if runtime.GOOS != "linux" {
		return writeNotices{}
	}
	// A sandbox that allows no such socket must not keep the program from running.
	conn, _ := net.ListenPacket("unixgram", "@kestrel-hold-"+rand.Text())
	return writeNotices{conn, rand.Text()}
}

func (n writeNotices) setting() string {
	if n.conn == nil {
		return holderVariable + "="
	}
	return fmt.Sprint(holderVariable, "=", n.conn.LocalAddr(), " ", n.secret)
}

func (n writeNotices) close() {
	if n.conn != nil {
		n.conn.Close()
	}
}

// forward calls note for each write under a fence, and what that returns for an answer, until the socket is closed.
func (n writeNotices) forward(key string, fence client.Fence, note func(bytes int) (answered func())) {
	for answered, buffer := func() {}, make([]byte, maxNoticeBytes); n.conn != nil; {
		size, _, err := n.conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		count, _, _ := strings.Cut(string(buffer[:size]), " ")
		bytes, _ := strconv.Atoi(count)
		switch string(buffer[:size]) {
		case notice(n.secret, writeSent, key, fence, bytes):
			answered = note(bytes)
		case notice(n.secret, writeAnswered, key, fence, bytes):
			answered()
		}
	}
}

func notice(secret, event, key string, fence client.Fence, bytes int) string {
	return fmt.Sprintln(bytes, secret, event, key, fence)
}

// tellHolder passes on an event of a write, if this process runs under hold. The write does not depend on it.
func tellHolder(event, key string, fence client.Fence, bytes int) {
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
