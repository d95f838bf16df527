package inflow

import (
	"bufio"
	"encoding/binary"
	"errors"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"

	"example.com/kestrel/internal/net/auth"
)

const (
	frameHeaderBytes = 9
	// maxFrameBytes is the largest frame that either port takes.
	maxFrameBytes = 16 << 10
	// frameBytes is what gRPC needs to keep a frame, besides its content.
	frameBytes = 96
	readBytes  = 8 << 10
)

var errSecondRequest = errors.New("the client sent more than its call's one request")

// conn is a connection to the gRPC port, above its TLS. gRPC buffers what comes for a call and what
// waits to leave, and says nothing of either. So conn follows the headers of the frames.
type conn struct {
	net.Conn
	share  *Share
	reader *bufio.Reader
	// A read ends with its frame, so that gRPC is always at work on the stream of the latest.
	latest uint32
	toRead int
	// toWrite is what is left of the frame that is being written, and header the start of the next.
	toWrite int
	header  []byte

	mu sync.Mutex
	// streams is nil once the connection is closed.
	streams map[uint32]*call
}

// meteredCredentials puts a conn on each connection.
type meteredCredentials struct {
	credentials.TransportCredentials
	meter *Meter
}

func (m meteredCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := m.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	Identify(secured, auth.Proved(info).InCrowd)
	return &conn{
		Conn: secured, share: m.meter.connect(raw.Close), reader: bufio.NewReaderSize(secured, readBytes),
		toRead: len(http2.ClientPreface), streams: map[uint32]*call{},
	}, info, nil
}

func (m meteredCredentials) Clone() credentials.TransportCredentials {
	return meteredCredentials{m.TransportCredentials.Clone(), m.meter}
}

// localAddr is how a call finds its connection: gRPC hands on nothing else of it.
type localAddr struct {
	net.Addr
	conn *conn
}

// Close lets a call end its whole connection.
func (a localAddr) Close() error { return a.conn.share.hangUp() }

func (c *conn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

// parseFrame reads a header in place. The library's reader would allocate for each.
func parseFrame(header []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(header) >> 8, Type: http2.FrameType(header[3]), Flags: http2.Flags(header[4]),
		StreamID: binary.BigEndian.Uint32(header[5:]) &^ (1 << 31),
	}
}

func (c *conn) Read(buffer []byte) (n int, err error) {
	if c.toRead == 0 {
		err = c.nextFrame()
	}
	if err == nil {
		n, err = c.reader.Read(buffer[:min(len(buffer), c.toRead)])
		c.toRead -= n
	}
	return n, err
}

// nextFrame charges a frame before gRPC has seen its header.
func (c *conn) nextFrame() error {
	header, err := c.reader.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	frame := parseFrame(header)
	length := int64(min(frame.Length, maxFrameBytes))
	if frame.Type == http2.FrameRSTStream {
		c.closeStream(frame.StreamID)
	} else if call := c.stream(frame.StreamID); call != nil && frame.Type == http2.FrameData && length > 0 {
		content := length
		if frame.Flags.Has(http2.FlagDataPadded) {
			if header, err = c.reader.Peek(frameHeaderBytes + 1); err != nil {
				return err
			}
			content -= 1 + int64(header[frameHeaderBytes])
		}
		if content > 0 && !call.arrive(content, length+frameBytes) {
			return errSecondRequest
		}
	}
	c.latest, c.toRead = frame.StreamID, frameHeaderBytes+int(frame.Length)
	return nil
}

func (c *conn) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n := min(len(rest), c.toWrite)
		rest, c.toWrite = rest[n:], c.toWrite-n
		n = min(len(rest), frameHeaderBytes-len(c.header))
		if c.header, rest = append(c.header, rest[:n]...), rest[n:]; len(c.header) == frameHeaderBytes {
			c.leaves(parseFrame(c.header))
		}
	}
	return c.Conn.Write(data)
}

func (c *conn) leaves(frame http2.FrameHeader) {
	c.header, c.toWrite = c.header[:0], int(frame.Length)
	if frame.Type == http2.FrameRSTStream || frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream) {
		c.closeStream(frame.StreamID)
	} else if call := c.stream(frame.StreamID); call != nil && frame.Type == http2.FrameData {
		call.depart(int64(frame.Length))
	}
}

// admit opens the call whose headers gRPC has just read.
func (c *conn) admit(bytes int64, streams bool) (admitted *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams != nil {
		if admitted = c.share.admit(bytes, streams); admitted != nil {
			c.streams[c.latest] = admitted
		}
	}
	return admitted
}

func (c *conn) stream(id uint32) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.streams[id]
}

func (c *conn) closeStream(id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.streams[id]; call != nil {
		delete(c.streams, id)
		call.close()
	}
}

func (c *conn) Close() error {
	err := c.Conn.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.streams {
		call.close()
	}
	c.streams = nil
	return err
}
