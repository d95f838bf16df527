package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/node/budget"
	"example.com/kestrel/internal/shared/sleep"
)

// certificateInterval is how often the node looks for rotated and revoked certificates.
const certificateInterval = 2 * time.Second

// openPeers loads the node's identity and binds its peer port.
func (n *Node) openPeers() error {
	keyring, err := pki.OpenKeyring(n.Config.TLS, n.Site.Name)
	if err != nil {
		return err
	}
	n.gate = pki.NewGate(keyring)
	n.transport, err = transport.Listen(transport.Options{
		Site:       n.Site.Name,
		Addr:       bindAddr(n.Config.Listen.PeerAddr, n.Site.PeerAddr),
		Keyring:    keyring,
		QueueBytes: int(budget.Bytes(budget.Transport)),
		Membership: n.membership,
		Topology:   n.Topology,
		Log:        n.Log,
	})
	if err != nil {
		return bindError(err)
	}
	n.Network = n.transport
	n.OnStop(func() { n.transport.Close() })
	if !transport.HasBBR() {
		n.Log.Warn("the kernel offers this process no BBR: links that lose packets will be slow")
	}
	n.Metrics.MustRegister(n.transport, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_certificate_expiry_timestamp_seconds",
		Help: "When the node's certificate expires.",
	}, func() float64 { return float64(keyring.Expires().Unix()) }))
	n.Go("certificates", func(ctx context.Context) error {
		n.watchCertificates(ctx, keyring)
		return nil
	})
	return nil
}

func (n *Node) watchCertificates(ctx context.Context, keyring *pki.Keyring) {
	var reported string
	for sleep.For(ctx, sleep.ToBeat(certificateInterval)) {
		changed, err := keyring.Reload()
		if changed {
			n.transport.Recheck()
		}
		switch {
		case err != nil && err.Error() != reported:
			reported = err.Error()
			n.Log.Error("cannot load the changed certificate files", "error", err)
		case err == nil && changed:
			reported = ""
			n.Log.Info("certificates reloaded", "expires", keyring.Expires())
		}
		for _, caller := range n.gate.Sweep(time.Now()) {
			n.Log.Warn("cut a client whose certificate is revoked or expired", "identity", caller)
		}
	}
}
