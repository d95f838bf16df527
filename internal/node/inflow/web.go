package inflow

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/kestrel/internal/net/auth"
)

const (
	// webCallBytes is callBytes for an HTTP request.
	webCallBytes = 2 * callBytes
	// maxRefusing is how many refusals may wait to leave on a connection. Further calls are reset.
	maxRefusing = 4
	// webWindowBytes is what an HTTP/2 connection may send that no handler has read. It is the least that Go allows.
	webWindowBytes = 64 << 10
	// bodyPatience is how long a client may be silent within a request.
	bodyPatience = time.Minute
)

type shareKey struct{}

// Guard meters an HTTP server, which must have a ConnContext. It returns what to put around the
// handler, inside whatever names the caller. A POST that finds no room goes on, and [ReadJSON] refuses it.
func (m *Meter) Guard(server *http.Server) (wrap func(http.Handler) http.Handler) {
	server.MaxHeaderBytes = MaxHeaderBytes
	server.HTTP2 = &http.HTTP2Config{MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerConnection: webWindowBytes, MaxReceiveBufferPerStream: webWindowBytes}
	inner := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(inner(ctx, conn), shareKey{}, m.connect(conn.Close))
	}
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { m.serveHTTP(next, w, r) })
	}
}

func (m *Meter) serveHTTP(next http.Handler, w http.ResponseWriter, r *http.Request) {
	share := r.Context().Value(shareKey{}).(*Share)
	m.mu.Lock()
	if share.identity == "" {
		share.identity = auth.From(r.Context()).String()
	}
	m.mu.Unlock()
	if c := share.admit(webCallBytes+weighHeaders(r.Header)+int64(len(r.RequestURI)), false); c != nil {
		defer c.close()
		_ = c.start(nil)
		defer c.finish()
		r = r.WithContext(context.WithValue(r.Context(), callKey{}, c))
	} else {
		defer share.countRefusals(-1)
		if share.countRefusals(1) > maxRefusing {
			panic(http.ErrAbortHandler)
		}
		if r.Method != http.MethodPost {
			next = http.HandlerFunc(TooBusy)
		}
	}
	// HTTP/2 would otherwise wait for a client that takes no answers once the call is no longer charged.
	if next.ServeHTTP(w, r); r.ProtoMajor > 1 {
		_ = http.NewResponseController(w).Flush()
	}
}

// TooBusy refuses a request outside the API for lack of room.
func TooBusy(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, noMemory, http.StatusTooManyRequests)
}

func (s *Share) countRefusals(change int) int {
	s.meter.mu.Lock()
	defer s.meter.mu.Unlock()
	s.refusing += change
	return s.refusing
}

// ReadJSON returns the body of a call to a method, once the caller's role allows that and what the body
// decodes to is charged. A refusal is a gRPC status, and any other error is the body's.
func ReadJSON(w http.ResponseWriter, r *http.Request, method string) ([]byte, error) {
	c, control := callOf(r.Context()), http.NewResponseController(w)
	err := Allow(r.Context(), method)
	if err == nil && c == nil {
		err = errFull
	}
	if err != nil {
		// Such a client reads no answer until it has sent everything.
		if r.ProtoMajor == 1 {
			_ = control.SetReadDeadline(time.Now().Add(bodyPatience))
			_, _ = io.Copy(io.Discard, r.Body)
		}
		return nil, err
	}
	body := &meteredBody{body: r.Body, call: c, control: control}
	c.meter.mu.Lock()
	c.interrupt = func() { body.setDeadline(time.Now(), true) }
	c.meter.mu.Unlock()
	data, err := io.ReadAll(body)
	if fields := bytes.Count(data, []byte(",")); err == nil && fields > MaxFields {
		err = ErrTooManyFields
	} else if err == nil {
		err = c.accept(r.Context(), int64(len(data)), int64(len(data)+fields*fieldBytes+bytes.Count(data, []byte("{"))*messageBytes))
	}
	if err == nil {
		body.setDeadline(time.Time{}, true)
		return data, nil
	}
	// The server must not wait for the rest of the body.
	if body.setDeadline(time.Now(), true); r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close")
	}
	if body.refused() {
		err = errFull
	}
	return nil, err
}

type meteredBody struct {
	body    io.Reader
	call    *call
	control *http.ResponseController

	mu sync.Mutex
	// settled says that the deadline must stay, since the handler may have returned.
	settled bool
}

func (b *meteredBody) setDeadline(deadline time.Time, last bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.settled {
		b.settled = last
		_ = b.control.SetReadDeadline(deadline)
	}
}

func (b *meteredBody) refused() bool {
	b.call.meter.mu.Lock()
	defer b.call.meter.mu.Unlock()
	return b.call.refused
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	if b.refused() {
		return 0, errFull
	}
	b.setDeadline(time.Now().Add(bodyPatience), false)
	n, err := b.body.Read(buffer)
	b.call.arrive(int64(n), int64(n))
	return n, err
}
