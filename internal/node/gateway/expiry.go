package gateway

import (
	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
)

// checkExpiry is for a mutation that has one. A cell takes it in an entry of any format, so none may be sent while a voter could be of 0.7.0.
func (g *Server) checkExpiry(m *kestrelv1.Mutation) error {
	if m.Delete {
		return failure.Invalid("%s: a delete sets no expiry", m.Key)
	}
	if maps := g.config.Maps; maps != nil && maps.Atlas().Format() < replica.Format080 {
		return failure.Invalid("%s: an expiry needs the format of 0.8.0: run 'kestrel admin finish-upgrade' first", m.Key)
	}
	return failure.OfInput(limits.Expiry(m.Expiry.UnownedSeconds, m.Expiry.UnwrittenSeconds))
}
