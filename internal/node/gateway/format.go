package gateway

import (
	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/node/failure"
)

func (g *Server) hasFormat8() bool {
	return g.config.Format == nil || g.config.Format() >= replica.Format080
}

// needsFormat8 refuses what a replica of release 0.7.0 would misread, while the fleet may have one.
func (g *Server) needsFormat8(what string) error {
	if g.hasFormat8() {
		return nil
	}
	return failure.New(kestrelv1.Failure_REFUSED, "%s needs format 8: run `kestrel admin finish-upgrade`", what)
}
