package inflow

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
)

// serveWeb adds an HTTP port to the fixture's meter. upload sends the first bytes of a body, and its
// channel gets the outcome of ReadJSON.
func (f *fixture) serveWeb(t *testing.T) (upload func(sent, length int) <-chan error) {
	listener, outcomes := bufconn.Listen(1<<16), make(chan chan error, 1)
	web := &http.Server{ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return auth.With(ctx, auth.Anyone) }}
	web.Handler = f.Guard(web)(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		outcome := <-outcomes
		_, err := ReadJSON(w, r, kestrelv1.Ownership_Put_FullMethodName)
		outcome <- err
	}))
	go func() { _ = web.Serve(listener) }()
	t.Cleanup(func() {
		web.Close()
		// The server lingers on a connection whose body it has refused.
		time.Sleep(time.Second)
	})
	return func(sent, length int) <-chan error {
		conn, err := listener.Dial()
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		outcome := make(chan error, 1)
		outcomes <- outcome
		go fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", length, bytes.Repeat([]byte(" "), sent))
		synctest.Wait()
		return outcome
	}
}

func TestStalledGRPCSendersTakeTheRoomOfHTTP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 7 << 20
		f, resume := serveWith(t, 0), make(chan struct{})
		defer close(resume)
		upload := f.serveWeb(t)
		require.NoError(t, <-upload(size, size))
		for range leastBytes / size {
			stalled := f.dial(t, func(total int) {
				if total > size {
					<-resume
				}
			})
			go stalled.Put(t.Context(), &kestrelv1.PutRequest{Value: make([]byte, size+1<<20)}) //nolint:errcheck // It never ends.
		}
		synctest.Wait()
		assert.Equal(t, errFull, <-upload(size, size))
		defer f.fill(t)()
		assert.NoError(t, <-upload(32<<10, 32<<10))
	})
}

func TestStalledUploadsTakeTheRoomOfGRPC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 7 << 20
		f := serveWith(t, 0)
		upload, api := f.serveWeb(t), f.dial(t, func(int) {})
		large := &kestrelv1.PutRequest{Value: make([]byte, size)}
		_, err := api.Put(t.Context(), large)
		require.NoError(t, err)
		var stalled []<-chan error
		for range leastBytes / size {
			stalled = append(stalled, upload(size, size+1))
		}
		_, err = api.Put(t.Context(), large)
		require.Equal(t, kestrelv1.Failure_REFUSED, reason(err))

		defer f.fill(t)()
		_, err = api.Put(t.Context(), &kestrelv1.PutRequest{Value: make([]byte, 32<<10)})
		require.NoError(t, err)
		synctest.Wait()
		var displaced []error
		for _, outcome := range stalled {
			if len(outcome) > 0 {
				displaced = append(displaced, <-outcome)
			}
		}
		require.Equal(t, []error{errFull}, displaced, "an upload that waits for its client is woken and refused")
	})
}
