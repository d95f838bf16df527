package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/process/threads"
)

// openPeers loads the node's identity and binds its peer port.
func (n *Node) openPeers() (err error) {
	if err := n.openKeyring(); err != nil {
		return err
	}
	n.gate = pki.NewGate(n.keyring)
	n.transport, err = transport.Listen(transport.Options{
		Site:    n.Site.Name,
		Addr:    bindAddr(n.Config.Listen.PeerAddr, n.Site.PeerAddr),
		Keyring: n.keyring,
		// Search is shed first, and its stand-ins would be as slow as the members that they replace.
		Swamped:    func() bool { return threads.Strain().Swamped() },
		QueueBytes: int(budget.Bytes(budget.Transport)),
		Membership: n.membership,
		Formats:    n.formats,
		Outdated:   func(format uint32) { n.Fail(outdated(format)) },
		Topology:   n.Topology,
		Log:        n.Log,
		Busy:       func() bool { return threads.Strain().Crowding > 0 },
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
	}, func() float64 { return float64(n.keyring.Expires().Unix()) }), prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_certificates_revoked",
		Help: "How many certificates the node knows to be revoked. It should be the same at every site.",
	}, func() float64 { return float64(n.keyring.Revocations().Count()) }))
	return nil
}
