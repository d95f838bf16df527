package server

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
)

const (
	// The health port's connections have a limit of their own, so that strangers there push out no client.
	probeConnections = 32
	probeHeaderBytes = 4 << 10
)

// serveProbes answers callers that have no certificate, such as a kubelet. It gives no reasons, which name sites and cells.
func (n *Node) serveProbes(listener net.Listener) {
	probes := http.NewServeMux()
	probes.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	probes.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if n.readiness() != nil {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	web := &http.Server{
		Handler:        probes,
		ReadTimeout:    handshakeTimeout,
		MaxHeaderBytes: probeHeaderBytes,
		ErrorLog:       slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug),
	}
	web.SetKeepAlivesEnabled(false)
	go func() {
		if err := web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.Fail(err)
		}
	}()
	n.OnStop(func() { web.Close() })
}
